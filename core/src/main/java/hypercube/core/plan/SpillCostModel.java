package hypercube.core.plan;

import hypercube.core.join.IndexSchema;
import hypercube.core.join.PartRange;
import hypercube.core.query.JoinQuery;
import hypercube.core.shuffle.Slice;
import hypercube.core.tile.WordColumnBuilder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The memory that cells take, and what it costs to join those that are too large. Where one region's indexes fit, all
 * cores join one region after another. The out-of-core join is cheap where a key has few rows in a region. Otherwise a
 * cell is better refined into pieces first, although each row is then in several.
 */
final class SpillCostModel {
    /**
     * @param refinement by dimension
     * @param slices of each piece, one for each batch of the first atom, or fewer that each sift for many
     * @param sifts whether each slice picks its own rows, and does not share a whole region's indexes with the others
     * @param nanos of all cells, without their loops
     */
    record SpillStrategy(int[] refinement, int slices, boolean sifts, double nanos) {}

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

    /** A cell may have somewhat more rows than planned, and wider ones than were sampled. */
    private static final double SPARE = 1.2;

    /** Enough for the cores to finish a region at about the same time. */
    private static final int SLICES_PER_CORE = 4;
    /** To be given a slice, and to wait for the other cores at the end of a region. */
    private static final double SLICE_NANOS = 500_000;

    private final SelectivityEstimator selectivity;
    private final ClusterCapacity capacity;
    private final double roomBytes;
    /** By atom: for a row in a tile. */
    private final double[] packedBytes;

    /** The same in a batch of the out-of-core join. */
    private final double[] rowBytes;

    SpillCostModel(RelationStatistics statistics, SelectivityEstimator selectivity, ClusterCapacity capacity) {
        this.selectivity = selectivity;
        this.capacity = capacity;
        this.roomBytes = ROOM * capacity.memoryBytes() / capacity.cores();
        int atoms = statistics.query().size();
        this.packedBytes = new double[atoms];
        this.rowBytes = new double[atoms];
        for (int atom = 0; atom < atoms; atom++) {
            int keys = statistics.query().atom(atom).keys().size();
            packedBytes[atom] = statistics.profile(atom).packedRowBytes();
            rowBytes[atom] = Slice.pickedRowBytes(packedBytes[atom], keys);
        }
    }

    /** What the busiest cell takes with its packed tiles, if no two atoms share an index. */
    double cellBytes(ShareAssignment shares) {
        return SPARE
                * shares.atomGroups()
                        .mapToDouble(group -> shares.load(group)
                                * (packedBytes(shares.atoms(group)) + indexBytes(shares.atoms(group))))
                        .sum();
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
                .flatMap(refinement -> Stream.concat(
                        regionByRegion(shares, refinement).stream(),
                        IntStream.iterate(1, finer -> finer <= Slice.FINEST_SIFTING, finer -> 2 * finer)
                                .mapToObj(finer -> strategy(shares, refinement, atoms, finer))))
                .min(Comparator.comparingDouble(SpillStrategy::nanos))
                .orElseThrow();
    }

    /** Empty if a region's indexes do not fit. Its tiles may be on disk, and each index reads them twice. */
    private Optional<SpillStrategy> regionByRegion(ShareAssignment shares, int[] refinement) {
        double bytes = 0;
        double nanos = 0;
        for (int group : shares.atomGroups().toArray()) {
            long atoms = shares.atoms(group);
            double rows = shares.tileRows(group) / BucketRefinement.parts(shares.scheme(), group, refinement);
            double streamNanos = STREAM_NANOS + WIDE_BYTE_NANOS * wideBytes(shares.statistics(), atoms);
            bytes += SPARE * rows * indexBytes(atoms);
            nanos += rows
                    * (2 * streamNanos * Long.bitCount(atoms)
                            + (JoinOrderCost.INDEX_NANOS + JoinOrderCost.VISIT_NANOS) * shares.atomsPerRow(group));
        }
        double regions = shares.points() * BucketRefinement.parts(shares.scheme(), refinement);
        int slices = Math.min(PartRange.COUNT, SLICES_PER_CORE * capacity.cores());
        return bytes <= capacity.memoryBytes() && fitsArrays(shares, refinement)
                ? Optional.of(new SpillStrategy(refinement, slices, false, regions * (nanos + slices * SLICE_NANOS)))
                : Optional.empty();
    }

    /** Whether the records of each index fit one array. */
    boolean fitsArrays(ShareAssignment shares, int[] refinement) {
        return shares.atomGroups()
                .allMatch(group -> SPARE * shares.tileRows(group) * packedBytes(shares.atoms(group))
                        <= WordColumnBuilder.MAX_HEAP_BYTES
                                * BucketRefinement.parts(shares.scheme(), group, refinement));
    }

    private double packedBytes(long atoms) {
        return IntStream.of(JoinQuery.members(atoms))
                .mapToDouble(atom -> packedBytes[atom])
                .max()
                .orElseThrow();
    }

    private double indexBytes(long atoms) {
        return IntStream.of(JoinQuery.members(atoms))
                .mapToDouble(atom -> packedBytes[atom] + IndexSchema.OVERHEAD_BYTES)
                .sum();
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
        return new SpillStrategy(refinement, (int) Math.min(PartRange.COUNT, slices), slices > 1, regions * nanos);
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
