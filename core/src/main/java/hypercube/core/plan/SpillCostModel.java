package hypercube.core.plan;

import hypercube.core.join.PartRange;
import hypercube.core.join.TrieIndex;
import hypercube.core.shuffle.Slice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * What it costs to join cells that are too large for memory. Sifting is cheap where a key has few rows in a region.
 * Where it has many, a cell is better refined into pieces first, although each row is then in several.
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

    /** Of the memory, beside the packed blocks and with some to spare. */
    private static final double ROOM = 0.6;

    private static final int MAX_PIECES = 4096;

    private final SelectivityEstimator odds;
    private final ClusterCapacity capacity;
    private final double roomBytes;
    private final double[] rowBytes;

    SpillCostModel(RelationStatistics facts, SelectivityEstimator odds, ClusterCapacity capacity) {
        this.odds = odds;
        this.capacity = capacity;
        this.roomBytes = ROOM * capacity.memoryBytes() / capacity.cores();
        this.rowBytes = IntStream.range(0, facts.query().size())
                .mapToDouble(atom -> facts.rowBytes(1L << atom)
                        + wideBytes(facts, 1L << atom)
                        + TrieIndex.rowBytes(facts.query(), 1L << atom))
                .toArray();
    }

    /**
     * @param atoms in the order in which the join comes to them
     * @param forRecovery a cell is refined in one way only, so pieces must be at least as fine as this
     */
    SpillStrategy cheapest(ShareAssignment shares, int[] atoms, int[] forRecovery) {
        double fewest = BucketRefinement.parts(shares.layout(), forRecovery);
        return BucketRefinement.steps(shares, MAX_PIECES)
                .filter(refinement -> {
                    double pieces = BucketRefinement.parts(shares.layout(), refinement);
                    return pieces == 1 || pieces >= fewest;
                })
                .map(refinement -> way(shares, refinement, atoms))
                .min(Comparator.comparingDouble(SpillStrategy::nanos))
                .orElseThrow();
    }

    private static double wideBytes(RelationStatistics facts, long atoms) {
        return Math.max(0, facts.rowBytes(atoms) - NARROW_BYTES);
    }

    /** Follows one region through the loops over batches, with rows dealt to keys at random. */
    private SpillStrategy way(ShareAssignment shares, int[] refinement, int[] atoms) {
        double[] cuts = shares.byVariable(refinement);
        double[] keys = new double[cuts.length];
        Arrays.setAll(keys, variable -> Math.max(1, odds.values(variable) / cuts[variable]));
        double[] present = new double[keys.length];
        Arrays.fill(present, 1);
        double regions = shares.points() * BucketRefinement.parts(shares.layout(), refinement);
        double idleCores = capacity.cores() / Math.max(1, regions / capacity.machines());
        double nanos = 0, turns = 1, slices = 1, firstRows = 0, left = roomBytes;
        for (int depth = 0; depth < atoms.length; depth++) {
            int atom = atoms[depth];
            int party = shares.layout().partyOf(atom);
            double tile = shares.tileRows(party) / BucketRefinement.parts(shares.layout(), party, refinement);
            double taken = tile * odds.rows(atom) / Math.max(1, shares.facts().rows(shares.atoms(party)));
            for (int variable : odds.variables[atom]) {
                taken *= present[variable];
            }
            double allowance = left * Slice.shareOfRoom(atoms.length - depth);
            double batches = Math.ceil(Math.max(depth == 0 ? idleCores : 1, taken * rowBytes[atom] / allowance));
            double wide = WIDE_BYTE_NANOS * wideBytes(shares.facts(), shares.atoms(party));
            nanos += turns * ((STREAM_NANOS + wide) * tile + (TAKE_NANOS + wide) * taken);
            turns *= batches;
            left -= taken / batches * rowBytes[atom];
            for (int variable : odds.variables[atom]) {
                present[variable] *= -Math.expm1(-taken / batches / Math.max(1, keys[variable] * present[variable]));
            }
            slices = depth == 0 ? batches : slices;
            firstRows = depth == 0 ? taken : firstRows;
        }
        nanos += REVISIT_NANOS * firstRows * turns / slices;
        return new SpillStrategy(refinement, (int) Math.min(PartRange.COUNT, slices), regions * nanos);
    }
}
