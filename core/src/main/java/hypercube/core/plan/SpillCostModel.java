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
     * @param slices of each piece, one for each batch of the first atom, or fewer that each sift for many
     * @param nanos of all cells, without their loops
     */
    record SpillStrategy(int[] refinement, int slices, double nanos) {}

    private static final double STREAM_NANOS = 6;
    /** To set a row aside, unpack it and index it. */
    private static final double TAKE_NANOS = 70;
    /** To set a row aside and write it to disk again. */
    private static final double REWRITE_NANOS = 30;
    /** An outer row is looked at again for each inner batch. */
    private static final double REVISIT_NANOS = 30;

    /** Those figures are for a few words. A wider row is read whole from disk each time, and copied as it is taken. */
    private static final double NARROW_BYTES = 40;

    private static final double WIDE_BYTE_NANOS = 0.5;

    /** The fraction of the memory that may be used, leaving room for the packed blocks and some to spare. */
    private static final double ROOM = 0.6;

    /** A slice that has at least so many batches is sure to sift for them beforehand. */
    private static final int WORTH_A_TREE = 3;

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
                .flatMap(refinement -> IntStream.iterate(1, finer -> finer <= Slice.FINEST_SIFTING, finer -> 2 * finer)
                        .mapToObj(finer -> strategy(shares, refinement, atoms, finer)))
                .min(Comparator.comparingDouble(SpillStrategy::nanos))
                .orElseThrow();
    }

    private static double wideBytes(RelationStatistics statistics, long atoms) {
        return Math.max(0, statistics.rowBytes(atoms) - NARROW_BYTES);
    }

    /**
     * Follows one region through the loops over batches, with rows assigned to keys at random.
     *
     * @param finer how many times smaller than need be a tree may make the first atom's batches
     */
    private SpillStrategy strategy(ShareAssignment shares, int[] refinement, int[] atoms, int finer) {
        var region = new Region(shares, refinement, atoms);
        double regions = shares.points() * BucketRefinement.parts(shares.scheme(), refinement);
        double idleCores = Math.ceil(capacity.cores() / Math.max(1, regions / capacity.machines()));
        double firstBatches = Math.max(idleCores, batches(region.rows[0], atoms, 0, roomBytes));
        double slices = Math.min(PartRange.COUNT, Math.max(idleCores, Slice.SIFTING_FAN_OUT));
        if (firstBatches >= WORTH_A_TREE * slices) {
            firstBatches *= finer;
        } else {
            slices = firstBatches;
        }

        double nanos = 0;
        for (double nodes = slices; firstBatches > nodes; nodes *= Slice.SIFTING_FAN_OUT) {
            nanos += nodes * region.sift(1 / nodes);
        }
        double[] present = region.allPresent();
        double turns = 1, left = roomBytes;
        for (int depth = 0; depth < atoms.length; depth++) {
            double taken = region.passing(depth, present);
            double batches = depth == 0 ? firstBatches : batches(taken, atoms, depth, left);
            nanos += (depth == 0 ? batches : turns) * region.streamNanos(depth)
                    + turns * (TAKE_NANOS + region.wideNanos[depth]) * taken;
            turns *= batches;
            left -= taken / batches * rowBytes[atoms[depth]];
            region.keep(depth, taken / batches, present);
        }
        nanos += REVISIT_NANOS * region.rows[0] * turns / firstBatches;
        return new SpillStrategy(refinement, (int) Math.min(PartRange.COUNT, slices), regions * nanos);
    }

    private double batches(double rows, int[] atoms, int depth, double leftBytes) {
        return Math.ceil(
                Math.max(1, rows * rowBytes[atoms[depth]] / (leftBytes * Slice.shareOfRoom(atoms.length - depth))));
    }

    /** The atoms of one region, in the order in which the join comes to them. */
    private final class Region {
        private final int[] atoms;
        /** By variable. */
        private final double[] keys;

        private final double[] rows;
        /** The rows that are read to find those of an atom. */
        private final double[] streamed;

        private final double[] wideNanos;

        Region(ShareAssignment shares, int[] refinement, int[] atoms) {
            this.atoms = atoms;
            double[] cuts = shares.byVariable(refinement);
            this.keys = new double[cuts.length];
            Arrays.setAll(keys, variable -> Math.max(1, selectivity.values(variable) / cuts[variable]));
            this.rows = new double[atoms.length];
            this.streamed = new double[atoms.length];
            this.wideNanos = new double[atoms.length];
            for (int depth = 0; depth < atoms.length; depth++) {
                int atomGroup = shares.scheme().groupOf(atoms[depth]);
                streamed[depth] =
                        shares.tileRows(atomGroup) / BucketRefinement.parts(shares.scheme(), atomGroup, refinement);
                rows[depth] = streamed[depth]
                        * selectivity.rows(atoms[depth])
                        / Math.max(1, shares.statistics().rows(shares.atoms(atomGroup)));
                wideNanos[depth] = WIDE_BYTE_NANOS * wideBytes(shares.statistics(), shares.atoms(atomGroup));
            }
        }

        /** By variable, the fraction of its keys that pass the filters. */
        double[] allPresent() {
            double[] present = new double[keys.length];
            Arrays.fill(present, 1);
            return present;
        }

        double passing(int depth, double[] present) {
            double passing = rows[depth];
            for (int variable : selectivity.variables[atoms[depth]]) {
                passing *= present[variable];
            }
            return passing;
        }

        /** Narrows the filters to the keys that so many rows of an atom have. */
        void keep(int depth, double kept, double[] present) {
            for (int variable : selectivity.variables[atoms[depth]]) {
                present[variable] *= -Math.expm1(-kept / Math.max(1, keys[variable] * present[variable]));
            }
        }

        double streamNanos(int depth) {
            return (STREAM_NANOS + wideNanos[depth]) * streamed[depth];
        }

        /** Sifts the region for a fraction of the first atom, and returns what that costs. */
        double sift(double fraction) {
            double[] present = allPresent();
            double nanos = 0;
            for (int depth = 0; depth < atoms.length; depth++) {
                double kept = passing(depth, present) * (depth == 0 ? fraction : 1);
                if (kept <= Slice.WORTH_SIFTING * streamed[depth]) {
                    nanos += streamNanos(depth) + (REWRITE_NANOS + wideNanos[depth]) * kept;
                    streamed[depth] = kept;
                    keep(depth, kept, present);
                }
            }
            return nanos;
        }
    }
}
