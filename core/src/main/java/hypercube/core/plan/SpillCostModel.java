package hypercube.core.plan;

import hypercube.core.join.PartRange;
import hypercube.core.join.TrieIndex;
import hypercube.core.shuffle.Slice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * What it costs to join cells that are too large for memory. The out-of-core join is cheap where a key has few rows in
 * a region. Where it has many, a cell is better refined into pieces first, although each row is then in several.
 */
final class SpillCostModel {
    /**
     * @param refinement by dimension
     * @param slices of each piece, so that the first atom's rows in one leave room for the others'
     * @param nanos of all cells, without their loops
     */
    record SpillStrategy(int[] refinement, int slices, double nanos) {}

    private static final double STREAM_NANOS = 6;
    /** To set a row aside, unpack it and index it. */
    private static final double TAKE_NANOS = 70;
    /** An outer row is looked at again for each inner batch. */
    private static final double REVISIT_NANOS = 30;

    /** Those figures are for a few words. A wider row is read whole from disk each time, and copied as it is taken. */
    private static final double NARROW_BYTES = 40;

    private static final double WIDE_BYTE_NANOS = 0.5;

    /** The fraction of the memory that may be used, leaving room for the packed blocks and some to spare. */
    private static final double ROOM = 0.6;

    private static final int MAX_PIECES = 4096;

    private final SelectivityEstimator selectivity;
    private final ClusterCapacity capacity;
    private final double roomBytes;
    private final double[] rowBytes;

    SpillCostModel(RelationStatistics statistics, SelectivityEstimator selectivity, ClusterCapacity capacity) {
        this.selectivity = selectivity;
        this.capacity = capacity;
        this.roomBytes = ROOM * capacity.memoryBytes() / capacity.cores();
        this.rowBytes = IntStream.range(0, statistics.query().size())
                .mapToDouble(atom -> statistics.rowBytes(1L << atom)
                        + wideBytes(statistics, 1L << atom)
                        + TrieIndex.rowBytes(statistics.query(), 1L << atom))
                .toArray();
    }

    /**
     * @param atoms in the order in which the join comes to them
     * @param forRecovery a cell is refined in one way only, so pieces must be at least as fine as this
     */
    SpillStrategy cheapest(ShareAssignment shares, int[] atoms, int[] forRecovery) {
        double fewest = BucketRefinement.parts(shares.scheme(), forRecovery);
        return BucketRefinement.steps(shares, MAX_PIECES)
                .filter(refinement -> {
                    double pieces = BucketRefinement.parts(shares.scheme(), refinement);
                    return pieces == 1 || pieces >= fewest;
                })
                .map(refinement -> strategy(shares, refinement, atoms))
                .min(Comparator.comparingDouble(SpillStrategy::nanos))
                .orElseThrow();
    }

    private static double wideBytes(RelationStatistics statistics, long atoms) {
        return Math.max(0, statistics.rowBytes(atoms) - NARROW_BYTES);
    }

    /** Follows one region through the loops over batches, with rows assigned to keys at random. */
    private SpillStrategy strategy(ShareAssignment shares, int[] refinement, int[] atoms) {
        double[] cuts = shares.byVariable(refinement);
        double[] keys = new double[cuts.length];
        Arrays.setAll(keys, variable -> Math.max(1, selectivity.values(variable) / cuts[variable]));
        double[] present = new double[keys.length];
        Arrays.fill(present, 1);
        double regions = shares.points() * BucketRefinement.parts(shares.scheme(), refinement);
        double idleCores = capacity.cores() / Math.max(1, regions / capacity.machines());
        double nanos = 0, turns = 1, slices = 1, firstRows = 0, left = roomBytes;
        for (int depth = 0; depth < atoms.length; depth++) {
            int atom = atoms[depth];
            int atomGroup = shares.scheme().groupOf(atom);
            double tile = shares.tileRows(atomGroup) / BucketRefinement.parts(shares.scheme(), atomGroup, refinement);
            double taken = tile
                    * selectivity.rows(atom)
                    / Math.max(1, shares.statistics().rows(shares.atoms(atomGroup)));
            for (int variable : selectivity.variables[atom]) {
                taken *= present[variable];
            }
            double allowance = left * Slice.shareOfRoom(atoms.length - depth);
            double batches = Math.ceil(Math.max(depth == 0 ? idleCores : 1, taken * rowBytes[atom] / allowance));
            double wide = WIDE_BYTE_NANOS * wideBytes(shares.statistics(), shares.atoms(atomGroup));
            nanos += turns * ((STREAM_NANOS + wide) * tile + (TAKE_NANOS + wide) * taken);
            turns *= batches;
            left -= taken / batches * rowBytes[atom];
            for (int variable : selectivity.variables[atom]) {
                present[variable] *= -Math.expm1(-taken / batches / Math.max(1, keys[variable] * present[variable]));
            }
            slices = depth == 0 ? batches : slices;
            firstRows = depth == 0 ? taken : firstRows;
        }
        nanos += REVISIT_NANOS * firstRows * turns / slices;
        return new SpillStrategy(refinement, (int) Math.min(PartRange.COUNT, slices), regions * nanos);
    }
}
