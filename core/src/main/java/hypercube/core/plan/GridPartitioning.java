package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.BucketMap;
import hypercube.core.route.RoutingAxis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Shares made concrete for the data: each dimension's buckets or bands, and the load that they really give. */
final class GridPartitioning {
    private static final double HEAVY_PART_OF_BUCKET = 0.25;
    private static final double[] EMPHASIS_STEPS = {0.2, 0.1, 0.05, 0.025, 0.0125};
    /** The forecast must be this far above the load before anything is tried. */
    private static final double SURPRISE = 1.05;
    /** A forecast is good to a percent or two, so a smaller gain is not believed. */
    private static final double GAIN = 0.98;

    /** An atom group's use of a dimension of keys, which is one side of the blocks that its heavy slots get. */
    record Side(int atomGroup, GridScheme.DimensionUse use) {}

    private final ShareAssignment shares;
    private final GridScheme scheme;
    private final RelationStatistics statistics;
    private final OptimizerFeatures features;
    private final List<HeavyPairDetector.SplitRequirement> demands;
    /** Heavy slots are assigned as if they had this many times their rows. */
    private final double emphasis;

    private final Map<Integer, BucketMap> buckets = new HashMap<>();
    private final Map<Integer, double[]> bandCuts = new HashMap<>();
    /** By dimension, how many times heavier it makes the busiest cell than the shares alone say. */
    private final double[] inflation;

    private double unsplitPair;

    static GridPartitioning of(ShareAssignment shares, OptimizerFeatures features) {
        HeavyPairDetector.Found pairs = features.skew() ? HeavyPairDetector.in(shares) : HeavyPairDetector.Found.NONE;
        var whole = new GridPartitioning(shares, features, List.of(), 1);
        if (pairs.demands().isEmpty()) {
            return whole;
        }
        whole.unsplitPair = pairs.rows();
        var split = new GridPartitioning(shares, features, pairs.demands(), 1);
        boolean met =
                pairs.demands().stream().allMatch(demand -> split.spreads(new Side(demand.atomGroup(), demand.use())));
        return met && split.load() < whole.load() ? split : whole;
    }

    static boolean isHeavy(double slotFraction, int share) {
        return slotFraction * share > HEAVY_PART_OF_BUCKET;
    }

    private GridPartitioning(
            ShareAssignment shares,
            OptimizerFeatures features,
            List<HeavyPairDetector.SplitRequirement> demands,
            double emphasis) {
        this.shares = shares;
        this.scheme = shares.scheme();
        this.statistics = shares.statistics();
        this.features = features;
        this.demands = demands;
        this.emphasis = emphasis;
        this.inflation = new double[scheme.dimensions().size()];
        for (int index = 0; index < inflation.length; index++) {
            GridDimension dimension = scheme.dimensions().get(index);
            double excess = dimension instanceof GridDimension.Keys
                    ? balance(index)
                    : dimension instanceof GridDimension.Bands bands ? cut(index, bands) : 0;
            inflation[index] = 1 + excess / shares.load();
        }
    }

    ShareAssignment shares() {
        return shares;
    }

    double load() {
        return Arrays.stream(inflation).reduce(shares.load(), (load, factor) -> load * factor) + unsplitPair;
    }

    /**
     * This partitioning, or one that gives heavy slots' buckets more or fewer light keys, if
     * {@link CorrelatedSkewEstimator} forecasts a lighter busiest cell for that. Its {@link #load} is of the emphasised
     * rows, so choose among shares first.
     */
    GridPartitioning tuned() {
        if (!features.skew() || !CorrelatedSkewEstimator.existIn(shares)) {
            return this;
        }
        double busiest = CorrelatedSkewEstimator.busiestCell(this);
        if (busiest < SURPRISE * load()) {
            return this;
        }
        GridPartitioning best = this;
        double least = busiest;
        for (double step : EMPHASIS_STEPS) {
            for (double nearby : new double[] {best.emphasis - step, best.emphasis + step}) {
                var candidate = new GridPartitioning(shares, features, demands, nearby);
                double forecast = CorrelatedSkewEstimator.busiestCell(candidate);
                if (forecast < least) {
                    best = candidate;
                    least = forecast;
                }
            }
        }
        return least < GAIN * busiest ? best : this;
    }

    /** The dimension whose skew costs the most, if that is worth trying a smaller share for. */
    Optional<Integer> mostInflated() {
        return IntStream.range(0, inflation.length)
                .filter(dimension -> inflation[dimension] > 1.05 && shares.shares()[dimension] > 1)
                .boxed()
                .max((left, right) -> Double.compare(inflation[left], inflation[right]));
    }

    /** The share, which for bands may have come out smaller than asked. */
    int share(int dimension) {
        return bandCuts.containsKey(dimension) ? bandCuts.get(dimension).length + 1 : shares.shares()[dimension];
    }

    RoutingAxis axis(int atomGroup, GridScheme.DimensionUse use, int refinement) {
        GridDimension dimension = scheme.dimensions().get(use.dimension());
        if (dimension instanceof GridDimension.Keys) {
            int side = sides(use.dimension()).indexOf(new Side(atomGroup, use));
            return new RoutingAxis.Hashed(use.column(), buckets.get(use.dimension()), side, refinement);
        }
        return dimension instanceof GridDimension.Bands bands
                ? new RoutingAxis.Banded(bands.band(), bandCuts.get(use.dimension()))
                : new RoutingAxis.Scattered(share(use.dimension()));
    }

    Optional<BucketMap> buckets(int dimension) {
        return Optional.ofNullable(buckets.get(dimension));
    }

    List<Side> sides(int dimension) {
        List<Side> sides = new ArrayList<>();
        shares.atomGroups()
                .forEach(atomGroup -> scheme.atomGroups().get(atomGroup).uses().stream()
                        .filter(use -> use.dimension() == dimension)
                        .forEach(use -> sides.add(new Side(atomGroup, use))));
        return sides;
    }

    private double balance(int dimension) {
        int share = shares.shares()[dimension];
        if (share == 1 || !features.skew()) {
            buckets.put(dimension, BucketMap.plain(share));
            return 0;
        }
        List<Side> sides = sides(dimension);
        double[][] weights = new double[sides.size()][];
        boolean[] spreads = new boolean[sides.size()];
        for (int index = 0; index < weights.length; index++) {
            Side side = sides.get(index);
            double scale = shares.load(side.atomGroup) * share;
            double[] fractions = statistics.slotFractions(shares.atoms(side.atomGroup), side.use.column());
            weights[index] = Arrays.stream(fractions)
                    .map(fraction -> fraction * scale * (isHeavy(fraction, share) ? emphasis : 1))
                    .toArray();
            spreads[index] = spreads(side);
        }
        Map<Integer, int[]> leastSides = new HashMap<>();
        for (HeavyPairDetector.SplitRequirement demand : demands) {
            int side = sides.indexOf(new Side(demand.atomGroup(), demand.use()));
            if (side >= 0 && spreads[side]) {
                int[] least = leastSides.computeIfAbsent(
                        demand.slot(), slot -> sides.stream().mapToInt(any -> 1).toArray());
                int others = IntStream.of(least).reduce(1, Math::multiplyExact) / least[side];
                least[side] = Math.max(least[side], Math.min(demand.pieces(), share / others));
            }
        }
        var balancer = new BucketBalancer(share, weights, spreads, leastSides);
        BucketBalancer.Balanced balanced = features.eager() ? balancer.eager() : balancer.best();
        buckets.put(dimension, balanced.buckets());
        return balanced.excess();
    }

    /**
     * A side may spread only if, at each of the dimension's variables, exactly one atom stands on it. Two atoms on one
     * side would miss each other, and a side without an atom would find every tuple once for each place along it.
     */
    private boolean spreads(Side side) {
        long covered = IntStream.of(JoinQuery.members(shares.atoms(side.atomGroup)))
                .map(atom -> scheme.coordinate(atom, side.use))
                .distinct()
                .count();
        int width = scheme.width(side.use.dimension());
        return covered == width && Long.bitCount(shares.atoms(side.atomGroup)) == width;
    }

    private double cut(int dimension, GridDimension.Bands bands) {
        int[] holders = sides(dimension).stream().mapToInt(Side::atomGroup).toArray();
        int share = shares.shares()[dimension];
        if (share == 1) {
            bandCuts.put(dimension, new double[0]);
            return 0;
        }
        List<BandIntervalSample> reaches = IntStream.of(holders)
                .mapToObj(atomGroup -> statistics.reaches(shares.atoms(atomGroup), bands.band()))
                .toList();
        double[] unbanded = IntStream.of(holders)
                .mapToDouble(atomGroup -> shares.load(atomGroup)
                        / ShareAssignment.fraction(statistics, scheme, atomGroup, dimension, share))
                .toArray();
        BandIntervalSample all = BandIntervalSample.blend(reaches, unbanded);
        bandCuts.put(dimension, all.cuts(share));
        return all.fraction(bandCuts.get(dimension)) * Arrays.stream(unbanded).sum()
                - IntStream.of(holders).mapToDouble(shares::load).sum();
    }
}
