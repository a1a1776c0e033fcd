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

    /** A party's hold on a dimension of keys, which is one side of the blocks that its heavy slots get. */
    record Side(int party, GridScheme.DimensionUse hold) {}

    private final ShareAssignment shares;
    private final GridScheme layout;
    private final RelationStatistics facts;
    private final OptimizerFeatures means;
    private final List<HeavyPairDetector.SplitRequirement> demands;
    /** Heavy slots are dealt as if they had this many times their rows. */
    private final double emphasis;

    private final Map<Integer, BucketMap> buckets = new HashMap<>();
    private final Map<Integer, double[]> bandCuts = new HashMap<>();
    /** By dimension, how many times heavier it makes the busiest cell than the shares alone say. */
    private final double[] inflation;

    private double unsplitPair;

    static GridPartitioning of(ShareAssignment shares, OptimizerFeatures means) {
        HeavyPairDetector.Found pairs = means.skew() ? HeavyPairDetector.in(shares) : HeavyPairDetector.Found.NONE;
        var whole = new GridPartitioning(shares, means, List.of(), 1);
        if (pairs.demands().isEmpty()) {
            return whole;
        }
        whole.unsplitPair = pairs.rows();
        var split = new GridPartitioning(shares, means, pairs.demands(), 1);
        boolean met =
                pairs.demands().stream().allMatch(demand -> split.spreads(new Side(demand.party(), demand.hold())));
        return met && split.load() < whole.load() ? split : whole;
    }

    static boolean isHeavy(double slotFraction, int share) {
        return slotFraction * share > HEAVY_PART_OF_BUCKET;
    }

    private GridPartitioning(
            ShareAssignment shares,
            OptimizerFeatures means,
            List<HeavyPairDetector.SplitRequirement> demands,
            double emphasis) {
        this.shares = shares;
        this.layout = shares.layout();
        this.facts = shares.facts();
        this.means = means;
        this.demands = demands;
        this.emphasis = emphasis;
        this.inflation = new double[layout.dimensions().size()];
        for (int index = 0; index < inflation.length; index++) {
            GridDimension dimension = layout.dimensions().get(index);
            double excess = dimension instanceof GridDimension.Keys
                    ? deal(index)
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
     * These cuts, or ones that give heavy slots' buckets more or fewer light keys, if {@link CorrelatedSkewEstimator} forecasts a
     * lighter busiest cell for that. Their {@link #load} is of the emphasised rows, so choose among shares first.
     */
    GridPartitioning tuned() {
        if (!means.skew() || !CorrelatedSkewEstimator.existIn(shares)) {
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
                var cuts = new GridPartitioning(shares, means, demands, nearby);
                double forecast = CorrelatedSkewEstimator.busiestCell(cuts);
                if (forecast < least) {
                    best = cuts;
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

    RoutingAxis axis(int party, GridScheme.DimensionUse hold, int refinement) {
        GridDimension dimension = layout.dimensions().get(hold.dimension());
        if (dimension instanceof GridDimension.Keys) {
            int side = sides(hold.dimension()).indexOf(new Side(party, hold));
            return new RoutingAxis.Hashed(hold.column(), buckets.get(hold.dimension()), side, refinement);
        }
        return dimension instanceof GridDimension.Bands bands
                ? new RoutingAxis.Banded(bands.band(), bandCuts.get(hold.dimension()))
                : new RoutingAxis.Scattered(share(hold.dimension()));
    }

    Optional<BucketMap> buckets(int dimension) {
        return Optional.ofNullable(buckets.get(dimension));
    }

    List<Side> sides(int dimension) {
        List<Side> sides = new ArrayList<>();
        shares.parties()
                .forEach(party -> layout.parties().get(party).holds().stream()
                        .filter(hold -> hold.dimension() == dimension)
                        .forEach(hold -> sides.add(new Side(party, hold))));
        return sides;
    }

    private double deal(int dimension) {
        int share = shares.shares()[dimension];
        if (share == 1 || !means.skew()) {
            buckets.put(dimension, BucketMap.plain(share));
            return 0;
        }
        List<Side> sides = sides(dimension);
        double[][] weights = new double[sides.size()][];
        boolean[] spreads = new boolean[sides.size()];
        for (int index = 0; index < weights.length; index++) {
            Side side = sides.get(index);
            double scale = shares.load(side.party) * share;
            double[] fractions = facts.slotFractions(shares.atoms(side.party), side.hold.column());
            weights[index] = Arrays.stream(fractions)
                    .map(fraction -> fraction * scale * (isHeavy(fraction, share) ? emphasis : 1))
                    .toArray();
            spreads[index] = spreads(side);
        }
        Map<Integer, int[]> leastSides = new HashMap<>();
        for (HeavyPairDetector.SplitRequirement demand : demands) {
            int side = sides.indexOf(new Side(demand.party(), demand.hold()));
            if (side >= 0 && spreads[side]) {
                int[] least = leastSides.computeIfAbsent(
                        demand.slot(), slot -> sides.stream().mapToInt(any -> 1).toArray());
                int others = IntStream.of(least).reduce(1, Math::multiplyExact) / least[side];
                least[side] = Math.max(least[side], Math.min(demand.pieces(), share / others));
            }
        }
        var balance = new BucketBalancer(share, weights, spreads, leastSides);
        BucketBalancer.Balanced dealt = means.eager() ? balance.eager() : balance.best();
        buckets.put(dimension, dealt.buckets());
        return dealt.excess();
    }

    /**
     * A side may spread only if, at each of the dimension's variables, exactly one atom stands on it. Two atoms on one
     * side would miss each other, and a side without an atom would find every tuple once for each place along it.
     */
    private boolean spreads(Side side) {
        long covered = IntStream.of(JoinQuery.members(shares.atoms(side.party)))
                .map(atom -> layout.coordinate(atom, side.hold))
                .distinct()
                .count();
        int width = layout.width(side.hold.dimension());
        return covered == width && Long.bitCount(shares.atoms(side.party)) == width;
    }

    private double cut(int dimension, GridDimension.Bands bands) {
        int[] holders = sides(dimension).stream().mapToInt(Side::party).toArray();
        int share = shares.shares()[dimension];
        if (share == 1) {
            bandCuts.put(dimension, new double[0]);
            return 0;
        }
        List<BandIntervalSample> reaches = IntStream.of(holders)
                .mapToObj(party -> facts.reaches(shares.atoms(party), bands.band()))
                .toList();
        double[] unbanded = IntStream.of(holders)
                .mapToDouble(
                        party -> shares.load(party) / ShareAssignment.fraction(facts, layout, party, dimension, share))
                .toArray();
        BandIntervalSample all = BandIntervalSample.blend(reaches, unbanded);
        bandCuts.put(dimension, all.cuts(share));
        return all.fraction(bandCuts.get(dimension)) * Arrays.stream(unbanded).sum()
                - IntStream.of(holders).mapToDouble(shares::load).sum();
    }
}
