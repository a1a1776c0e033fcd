package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import hypercube.core.stats.RowSample;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * What the bounds between two atoms let through, found by trying them on pairs of sampled rows.
 *
 * <p>The pairs agree on their keys, wherever the samples have enough of those. That matters after a reduction, which
 * keeps just the rows that have a partner within bounds: of random pairs one in a thousand may then pass, and of the
 * pairs that the join meets, nearly all.
 *
 * @param all the fraction that meets all the bounds
 * @param byMeasure the fraction that meets those on one measure
 */
record BoundSelectivity(double all, Map<Measure, Double> byMeasure) {
    private static final int TRIED_PAIRS = 512;
    private static final int MOST_MATCHED_ENTRIES = 4096;
    /** A fraction is not told from fewer passing pairs than this. */
    private static final int TELLING_PAIRS = 3;

    /** Entries of the samples of the two atoms, side by side. */
    private record Pairs(int[] lefts, int[] rights) {}

    /** @param bounds all between these two atoms */
    static BoundSelectivity of(RelationStatistics statistics, int left, int right, List<InequalityBound> bounds) {
        RowSample lefts = statistics.profile(left).sample();
        RowSample rights = statistics.profile(right).sample();
        var random = new Pairs(
                new SplittableRandom(left).ints(TRIED_PAIRS, 0, lefts.size()).toArray(),
                new SplittableRandom(right).ints(TRIED_PAIRS, 0, rights.size()).toArray());
        Pairs matched = matched(statistics, left, right);
        Map<Measure, BitSet> failingAtRandom = failing(random, left, lefts, rights, bounds);
        Map<Measure, BitSet> failingMatched = failing(matched, left, lefts, rights, bounds);

        Map<Measure, Double> byMeasure = new LinkedHashMap<>();
        double ifIndependent = 1;
        for (Measure measure : failingAtRandom.keySet()) {
            double passing = (TRIED_PAIRS - failingAtRandom.get(measure).cardinality() + 0.5) / (TRIED_PAIRS + 0.5);
            ifIndependent *= measure.atom() == left ? passing : 1;
            byMeasure.put(measure, revised(passing, matched, failingMatched.get(measure)));
        }
        double atRandom = revised(ifIndependent, random, union(failingAtRandom));
        return new BoundSelectivity(revised(atRandom, matched, union(failingMatched)), byMeasure);
    }

    /** The fraction of the pairs that pass, unless they are too few to contradict the guess. */
    private static double revised(double guess, Pairs pairs, BitSet failing) {
        int tried = pairs.lefts.length;
        int passed = tried - failing.cardinality();
        return Math.max(passed, guess * tried) < TELLING_PAIRS ? guess : (passed + 0.5) / (tried + 1);
    }

    private static BitSet union(Map<Measure, BitSet> failing) {
        var union = new BitSet();
        failing.values().forEach(union::or);
        return union;
    }

    private static Map<Measure, BitSet> failing(
            Pairs pairs, int left, RowSample lefts, RowSample rights, List<InequalityBound> bounds) {
        Map<Measure, double[]> values = new HashMap<>();
        Map<Measure, BitSet> failing = new LinkedHashMap<>();
        for (InequalityBound bound : bounds) {
            for (Measure measure : List.of(bound.low(), bound.high())) {
                values.computeIfAbsent(
                        measure,
                        key -> key.atom() == left
                                ? values(key, lefts, pairs.lefts)
                                : values(key, rights, pairs.rights));
            }
            double[] lows = values.get(bound.low());
            double[] highs = values.get(bound.high());
            var failed = new BitSet(lows.length);
            for (int pair = 0; pair < lows.length; pair++) {
                failed.set(pair, lows[pair] > bound.ceiling(highs[pair]));
            }
            failing.computeIfAbsent(bound.low(), key -> new BitSet()).or(failed);
            failing.computeIfAbsent(bound.high(), key -> new BitSet()).or(failed);
        }
        return failing;
    }

    private static double[] values(Measure measure, RowSample sample, int[] entries) {
        int place = sample.place(measure.column());
        double[] values = new double[entries.length];
        for (int pair = 0; pair < entries.length; pair++) {
            values[pair] = measure.value(sample.word(entries[pair], place));
        }
        return values;
    }

    /** Pairs that agree on the shared variable with the most values, evenly spaced among all that do. */
    private static Pairs matched(RelationStatistics statistics, int left, int right) {
        JoinQuery query = statistics.query();
        Atom.Key finest = null;
        double most = 0;
        for (int position = 0; position < query.atom(left).keys().size(); position++) {
            Atom.Key key = query.atom(left).keys().get(position);
            if (query.atom(right).holds(key.variable())
                    && statistics.profile(left).distinct(position) > most) {
                finest = key;
                most = statistics.profile(left).distinct(position);
            }
        }
        if (finest == null) {
            return new Pairs(new int[0], new int[0]);
        }
        long[] lefts = statistics.profile(left).sample().column(finest.column());
        long[] rights =
                statistics.profile(right).sample().column(query.atom(right).column(finest.variable()));
        // One sample may serve both atoms, and would then pair each row with itself far more often than the join does.
        int sides = query.atom(left).source() == query.atom(right).source() ? 2 : 1;
        int stride = sides * (1 + Math.max(lefts.length, rights.length) / sides / MOST_MATCHED_ENTRIES);
        Map<Long, List<Integer>> byKey = new HashMap<>();
        for (int entry = sides - 1; entry < rights.length; entry += stride) {
            byKey.computeIfAbsent(rights[entry], key -> new ArrayList<>()).add(entry);
        }
        long all = 0;
        for (int entry = 0; entry < lefts.length; entry += stride) {
            all += byKey.getOrDefault(lefts[entry], List.of()).size();
        }
        int count = (int) Math.min(all, TRIED_PAIRS);
        var pairs = new Pairs(new int[count], new int[count]);
        long before = 0;
        for (int entry = 0, pair = 0; pair < count; entry += stride) {
            List<Integer> partners = byKey.getOrDefault(lefts[entry], List.of());
            for (; pair < count && pair * all / count < before + partners.size(); pair++) {
                pairs.lefts[pair] = entry;
                pairs.rights[pair] = partners.get((int) (pair * all / count - before));
            }
            before += partners.size();
        }
        return pairs;
    }
}
