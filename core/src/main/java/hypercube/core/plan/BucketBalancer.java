package hypercube.core.plan;

import hypercube.core.route.BucketMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Assigns one dimension's slots (small ranges of hashes) to its buckets, heaviest first and each to the lightest
 * bucket. That costs no copies. A slot that is too heavy for it is first cut into pieces, which does, so several sizes
 * of piece are tried.
 */
final class BucketBalancer {
    private static final double FINEST_PIECE = 0.25;
    private static final double COARSER = 1.12;
    /** Large pieces of two dimensions meet in some cell, so small ones are worth a few copies. */
    private static final double PIECE_PENALTY = 0.05;

    /** @param excess the rows by which the heaviest bucket is above the mean that there would be without copies */
    record Balanced(BucketMap buckets, double excess) {}

    private record Pieces(int slot, int[] sides, int count, double weight) {}

    private final int share;
    private final double[][] weights;
    private final boolean[] spreads;
    private final Map<Integer, int[]> leastSides;
    private final double[] totals;
    private final double mean;

    /**
     * @param weights by side and slot
     * @param spreads by side, whether it may be longer than 1
     * @param leastSides by slot, sides that it must have whatever it weighs
     */
    BucketBalancer(int share, double[][] weights, boolean[] spreads, Map<Integer, int[]> leastSides) {
        this.share = share;
        this.weights = weights;
        this.spreads = spreads;
        this.leastSides = leastSides;
        this.totals = new double[weights[0].length];
        for (double[] side : weights) {
            Arrays.setAll(totals, slot -> totals[slot] + side[slot]);
        }
        this.mean = Arrays.stream(totals).sum() / share;
    }

    Balanced best() {
        int[] heavy = slotsAbove(FINEST_PIECE * mean);
        double heaviest = Arrays.stream(totals).max().orElseThrow();
        double bestLimit = heaviest;
        double bestScore = Double.POSITIVE_INFINITY;
        double[] limits = DoubleStream.iterate(
                        FINEST_PIECE * mean,
                        limit -> limit < heaviest * COARSER && heavy.length > 0,
                        limit -> limit * COARSER)
                .toArray();
        // The coarsest first: fine pieces are slow to assign, and their copies alone often rule them out.
        for (int at = limits.length - 1; at >= 0; at--) {
            List<Pieces> pieces = cut(heavy, limits[at]);
            double copies = pieces.stream()
                    .mapToDouble(some -> some.count * some.weight - totals[some.slot])
                    .sum();
            double penalty = PIECE_PENALTY * pieces.get(0).weight;
            double least = mean + copies / share + penalty;
            double score = least > bestScore ? least : Math.max(least, balance(pieces).excess + mean + penalty);
            if (score <= bestScore) {
                bestScore = score;
                bestLimit = limits[at];
            }
        }
        return within(bestLimit);
    }

    /** Cuts far more than is wise, for tests. */
    Balanced eager() {
        return within(0.1 * mean);
    }

    private Balanced within(double limit) {
        return balance(cut(slotsAbove(0), limit));
    }

    private int[] slotsAbove(double weight) {
        return IntStream.range(0, totals.length)
                .filter(slot -> totals[slot] > weight || leastSides.containsKey(slot))
                .toArray();
    }

    private List<Pieces> cut(int[] slots, double limit) {
        return IntStream.of(slots)
                .mapToObj(slot -> cut(slot, limit))
                .sorted(Comparator.comparingDouble(pieces -> -pieces.weight))
                .toList();
    }

    /** Lengthens the side that lightens a piece the most, until a piece is light enough or the buckets run out. */
    private Pieces cut(int slot, double limit) {
        if (totals[slot] <= limit && !leastSides.containsKey(slot)) {
            return new Pieces(slot, null, 1, totals[slot]);
        }
        int[] sides = new int[weights.length];
        Arrays.setAll(sides, side -> leastSides.containsKey(slot) ? leastSides.get(slot)[side] : 1);
        int count = IntStream.of(sides).reduce(1, Math::multiplyExact);
        while (true) {
            double weight = 0;
            int chosen = -1;
            double bestGain = 0;
            for (int side = 0; side < sides.length; side++) {
                double part = weights[side][slot] / sides[side];
                weight += part;
                if (spreads[side] && part > bestGain && (long) count / sides[side] * (sides[side] + 1) <= share) {
                    chosen = side;
                    bestGain = part;
                }
            }
            if (weight <= limit || bestGain < weight / (4 * sides.length)) {
                return new Pieces(slot, sides, count, weight);
            }
            count = count / sides[chosen] * ++sides[chosen];
        }
    }

    private Balanced balance(List<Pieces> heaviestFirst) {
        double[] loads = new double[share];
        var lightest = new PriorityQueue<Integer>(share, (left, right) -> {
            int order = Double.compare(loads[left], loads[right]);
            return order != 0 ? order : left - right;
        });
        IntStream.range(0, share).forEach(lightest::add);
        int[] bySlot = new int[totals.length];
        List<BucketMap.HeavySlot> splits = new ArrayList<>();
        for (Pieces pieces : heaviestFirst) {
            int[] block = new int[pieces.count];
            Arrays.setAll(block, i -> lightest.remove());
            for (int bucket : block) {
                loads[bucket] += pieces.weight;
                lightest.add(bucket);
            }
            bySlot[pieces.slot] = block.length == 1 ? block[0] : ~splits.size();
            if (block.length > 1) {
                splits.add(new BucketMap.HeavySlot(pieces.slot, pieces.sides, block));
            }
        }
        return new Balanced(
                new BucketMap(share, bySlot, splits), Arrays.stream(loads).max().orElseThrow() - mean);
    }
}
