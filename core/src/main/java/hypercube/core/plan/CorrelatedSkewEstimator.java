package hypercube.core.plan;

import hypercube.core.route.BucketMap;
import hypercube.core.route.RoutingAxis;
import hypercube.core.route.RoutingGroup;
import hypercube.core.stats.KeyHistogram;
import hypercube.core.stats.RowSample;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Forecasts the busiest cell where rows have heavy keys in several columns. Even buckets make even tiles only if the
 * columns are independent, and heavy keys that tend to occur together, or apart, are not.
 *
 * <p>A sample is too small to be counted tile by tile. So each heavy slot is a kind of key, and all light ones are one
 * more: the sample says only how often kinds occur together, and the exact histograms say where each kind goes.
 */
final class CorrelatedSkewEstimator {
    private static final int LIGHT = 0;

    /** @param byBucket a kind's rows in each bucket, over those of an even bucket and over the kind's part of the sample */
    private record Kinds(int[] byEntry, Map<Integer, double[]> byBucket) {}

    private CorrelatedSkewEstimator() {}

    /** Whether some group has heavy slots in two columns. Without that there is nothing to forecast. */
    static boolean existIn(ShareAssignment shares) {
        return shares.atomGroups().anyMatch(atomGroup -> {
            List<GridScheme.DimensionUse> uses = shares.scheme().atomGroups().get(atomGroup).uses().stream()
                    .filter(use -> use.column() >= 0 && shares.shares()[use.dimension()] > 1)
                    .toList();
            return uses.size() > 1
                    && uses.stream()
                                    .filter(use -> hasHeavySlot(shares, atomGroup, use))
                                    .count()
                            > 1;
        });
    }

    static double busiestCell(GridPartitioning partitioning) {
        ShareAssignment shares = partitioning.shares();
        var grid = new Grid(
                partitioning, IntStream.of(shares.shares()).map(share -> 1).toArray());
        Map<Integer, Double> tileRows = new HashMap<>();
        shares.atomGroups().forEach(atomGroup -> {
            RoutingGroup group = grid.routing().groups().get(atomGroup);
            double[] swelling = swelling(shares.statistics(), group);
            double even = shares.tileRows(atomGroup);
            for (int at = 0; at < swelling.length; at++) {
                tileRows.put(group.firstTile()[at], even * swelling[at]);
            }
        });
        return grid.cells().stream()
                .mapToDouble(cell ->
                        IntStream.of(cell.tiles()).mapToDouble(tileRows::get).sum())
                .max()
                .orElseThrow();
    }

    private static boolean hasHeavySlot(ShareAssignment shares, int atomGroup, GridScheme.DimensionUse use) {
        return Arrays.stream(shares.statistics().slotFractions(shares.atoms(atomGroup), use.column()))
                .anyMatch(fraction -> GridPartitioning.isHeavy(fraction, shares.shares()[use.dimension()]));
    }

    /** For each tile of a routing group, how many times the rows of an even one it has. */
    private static double[] swelling(RelationStatistics statistics, RoutingGroup group) {
        RowSample sample = statistics.profile(statistics.largest(group.atoms())).sample();
        List<Kinds> axes = group.axes().stream()
                .map(axis -> kinds(statistics, group, axis, sample))
                .toList();
        Map<List<double[]>, Integer> together = new LinkedHashMap<>();
        IntStream.range(0, sample.size())
                .mapToObj(entry -> axes.stream()
                        .map(kinds -> kinds.byBucket.get(kinds.byEntry[entry]))
                        .toList())
                .forEach(kinds -> together.merge(kinds, 1, Integer::sum));
        double[] swelling = new double[group.firstTile().length];
        together.forEach((kinds, entries) -> scatter((double) entries / sample.size(), kinds, 0, swelling));
        return swelling;
    }

    private static void scatter(double rows, List<double[]> kinds, int tile, double[] tiles) {
        if (kinds.isEmpty()) {
            tiles[tile] += rows;
            return;
        }
        double[] byBucket = kinds.get(0);
        for (int bucket = 0; bucket < byBucket.length; bucket++) {
            if (byBucket[bucket] > 0) {
                scatter(
                        rows * byBucket[bucket],
                        kinds.subList(1, kinds.size()),
                        tile * byBucket.length + bucket,
                        tiles);
            }
        }
    }

    private static Kinds kinds(RelationStatistics statistics, RoutingGroup group, RoutingAxis axis, RowSample sample) {
        if (!(axis instanceof RoutingAxis.Hashed hashed)) {
            double[] even = new double[axis.share()];
            Arrays.fill(even, 1);
            return new Kinds(new int[sample.size()], Map.of(LIGHT, even));
        }
        double[] fractions = statistics.slotFractions(group.atoms(), hashed.column());
        int[] kindOf = new int[fractions.length];
        Arrays.setAll(kindOf, slot -> GridPartitioning.isHeavy(fractions[slot], axis.share()) ? 1 + slot : LIGHT);
        int[] byEntry = Arrays.stream(sample.column(hashed.column()))
                .mapToInt(key -> kindOf[KeyHistogram.slot(key, kindOf.length)])
                .toArray();
        int[] sightings = new int[1 + kindOf.length];
        IntStream.of(byEntry).forEach(kind -> sightings[kind]++);

        Map<Integer, double[]> byBucket = new HashMap<>();
        for (int slot = 0; slot < kindOf.length; slot++) {
            double[] rows = byBucket.computeIfAbsent(kindOf[slot], kind -> new double[axis.share()]);
            double weight = fractions[slot] * axis.share() * sample.size() / Math.max(1, sightings[kindOf[slot]]);
            int bucket = hashed.buckets().bySlot()[slot];
            if (bucket >= 0) {
                rows[bucket] += weight;
            } else {
                BucketMap.HeavySlot split = hashed.buckets().splits().get(~bucket);
                IntStream.of(split.block()).forEach(each -> rows[each] += weight / split.sides()[hashed.side()]);
            }
        }
        return new Kinds(byEntry, byBucket);
    }
}
