package hypercube.core.plan;

import hypercube.core.stats.KeyHistogram;
import hypercube.core.stats.RowSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Finds combinations of keys that swamp one tile, although each key alone fits its bucket. */
final class HeavyPairDetector {
    private static final double HEAVY = 0.08;
    private static final double PIECE = 0.03;
    private static final int LEAST_SIGHTINGS = 8;

    /** A group's rows in one slot of one dimension must be spread over this many buckets. */
    record SplitRequirement(int atomGroup, GridScheme.DimensionUse use, int slot, int pieces) {}

    /** @param rows those of the heaviest combination */
    record Found(List<SplitRequirement> demands, double rows) {
        static final Found NONE = new Found(List.of(), 0);
    }

    private HeavyPairDetector() {}

    static Found in(ShareAssignment shares) {
        List<SplitRequirement> demands = new ArrayList<>();
        double heaviest = 0;
        for (int atomGroup : shares.atomGroups().toArray()) {
            List<GridScheme.DimensionUse> uses = shares.scheme().atomGroups().get(atomGroup).uses().stream()
                    .filter(use -> use.column() >= 0 && shares.shares()[use.dimension()] > 1)
                    .sorted(Comparator.comparingInt(use -> -shares.shares()[use.dimension()]))
                    .toList();
            if (uses.size() > 1) {
                heaviest = Math.max(heaviest, find(shares, atomGroup, uses, demands));
            }
        }
        return new Found(demands, heaviest);
    }

    private static double find(
            ShareAssignment shares, int atomGroup, List<GridScheme.DimensionUse> uses, List<SplitRequirement> demands) {
        RelationStatistics statistics = shares.statistics();
        int atom = statistics.largest(shares.atoms(atomGroup));
        RowSample sample = statistics.profile(atom).sample();
        int slots = statistics.profile(atom).histograms().get(0).slots().length;
        long[] first = sample.column(uses.get(0).column());
        long[] second = sample.column(uses.get(1).column());
        long[] pairs = new long[sample.size()];
        Arrays.setAll(
                pairs, i -> (long) KeyHistogram.slot(first[i], slots) * slots + KeyHistogram.slot(second[i], slots));
        Arrays.sort(pairs);

        // The group's other dimensions, such as bands, thin a pair out as they do any rows.
        double thinning = shares.tileRows(atomGroup)
                / statistics.rows(shares.atoms(atomGroup))
                * shares.shares()[uses.get(0).dimension()]
                * shares.shares()[uses.get(1).dimension()];
        double load = shares.load();
        double heaviest = 0;
        for (int from = 0, to = 0; from < pairs.length; from = to) {
            while (to < pairs.length && pairs[to] == pairs[from]) {
                to++;
            }
            double rows = (to - from) * sample.rowsPerEntry() * thinning;
            if (to - from >= LEAST_SIGHTINGS && rows > HEAVY * load) {
                heaviest = Math.max(heaviest, rows);
                int wanted = (int) Math.ceil(rows / (PIECE * load));
                int along = Math.min(wanted, shares.shares()[uses.get(0).dimension()]);
                int across = Math.min(
                        (wanted - 1) / along + 1, shares.shares()[uses.get(1).dimension()]);
                demands.add(new SplitRequirement(atomGroup, uses.get(0), (int) (pairs[from] / slots), along));
                demands.add(new SplitRequirement(atomGroup, uses.get(1), (int) (pairs[from] % slots), across));
            }
        }
        return heaviest;
    }
}
