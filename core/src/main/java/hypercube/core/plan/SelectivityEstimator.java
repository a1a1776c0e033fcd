package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Estimates from the statistics how likely rows of two atoms are to match, on keys and on bounds. */
final class SelectivityEstimator {
    private static final int TRIED_PAIRS = 512;
    /** A slot with this many times the usual rows has a heavy value. */
    private static final double HEAVY = 2;

    final JoinQuery query;
    /** By variable. */
    final long[] holders;
    /** By atom. */
    final int[][] variables;
    /** The atoms that a condition or a bound reads. */
    final long tested;

    private final RelationStatistics statistics;
    private final double[][] distinct;
    private final Slots[][] slots;
    private final Map<List<Integer>, Double> skews = new HashMap<>();
    /** By atom and each of its measures: the fraction of pairs that its bounds with each other atom let through. */
    private final List<Map<Measure, double[]>> passing = new ArrayList<>();

    private record Slots(long[] counts, double total, int[] heavy) {
        static Slots of(long[] counts) {
            double total = Math.max(1, Arrays.stream(counts).sum());
            return new Slots(
                    counts,
                    total,
                    IntStream.range(0, counts.length)
                            .filter(slot -> counts[slot] > HEAVY * total / counts.length + 16)
                            .toArray());
        }

        /** The fraction of all rows that a slot has beyond an even share. */
        double excess(int slot) {
            return Math.max(0, counts[slot] / total - 1.0 / counts.length);
        }
    }

    SelectivityEstimator(RelationStatistics statistics) {
        this.statistics = statistics;
        this.query = statistics.query();
        this.holders = IntStream.range(0, query.variables().size())
                .mapToLong(query::holders)
                .toArray();
        this.variables = query.atoms().stream()
                .map(atom -> atom.keys().stream().mapToInt(Atom.Key::variable).toArray())
                .toArray(int[][]::new);
        this.distinct = new double[query.size()][holders.length];
        this.slots = new Slots[query.size()][holders.length];
        for (int atom = 0; atom < query.size(); atom++) {
            passing.add(new LinkedHashMap<>());
            for (int position = 0; position < variables[atom].length; position++) {
                distinct[atom][variables[atom][position]] =
                        statistics.profile(atom).distinct(position);
                slots[atom][variables[atom][position]] = Slots.of(
                        statistics.profile(atom).histograms().get(position).slots());
            }
        }
        long atoms = query.conditions().stream()
                .mapToLong(JoinQuery.Condition::atoms)
                .reduce(0, (a, b) -> a | b);
        this.tested = query.bounds().stream().mapToLong(InequalityBound::atoms).reduce(atoms, (a, b) -> a | b);
        measureBounds();
    }

    double distinct(int atom, int variable) {
        return distinct[atom][variable];
    }

    /** The distinct values of a variable, taken as the most that any atom has. */
    double values(int variable) {
        return Arrays.stream(distinct)
                .mapToDouble(byVariable -> byVariable[variable])
                .max()
                .orElse(1);
    }

    int slots(int atom, int variable) {
        return slots[atom][variable].counts.length;
    }

    /** The slots of a variable that have this fraction of an atom's rows beyond an even share. */
    IntStream slotsAbove(int atom, int variable, double fraction) {
        return IntStream.range(0, slots(atom, variable)).filter(slot -> slots[atom][variable].excess(slot) > fraction);
    }

    /** The largest fraction of its pairs with another atom that one row of this atom is in, because of a heavy value. */
    double stragglerShare(int atom) {
        double stragglerShare = 0;
        for (int variable : variables[atom]) {
            double usual = rows(atom) / distinct[atom][variable];
            for (int other : JoinQuery.members(holders[variable] & ~(1L << atom))) {
                Slots theirs = slots[other][variable];
                for (int slot : theirs.heavy) {
                    stragglerShare = Math.max(stragglerShare, theirs.excess(slot) / Math.max(1, usual));
                }
            }
        }
        return stragglerShare;
    }

    /** How many times more pairs of two atoms agree on a variable than averages say, because busy values are busy in both. */
    double skew(int atom, int other, int variable) {
        return skews.computeIfAbsent(List.of(Math.min(atom, other), Math.max(atom, other), variable), key -> {
            Slots left = slots[atom][variable];
            Slots right = slots[other][variable];
            int[] heavy = IntStream.concat(IntStream.of(left.heavy), IntStream.of(right.heavy))
                    .distinct()
                    .toArray();
            double hubs = IntStream.of(heavy)
                    .mapToDouble(slot -> left.excess(slot) * right.excess(slot))
                    .sum();
            double values = Math.max(distinct[atom][variable], distinct[other][variable]);
            return Math.max(1, agreeing(left, right, heavy) * values) + hubs * values;
        });
    }

    /**
     * At least what fraction of pairs agree, outside the skipped slots. Values fall into slots at random, so the
     * covariance of two histograms measures the size of their join.
     */
    private static double agreeing(Slots left, Slots right, int[] skipped) {
        var isSkipped = new BitSet();
        IntStream.of(skipped).forEach(isSkipped::set);
        double count = 0, x = 0, y = 0, xx = 0, yy = 0, xy = 0;
        for (int slot = isSkipped.nextClearBit(0); slot < left.counts.length; slot = isSkipped.nextClearBit(slot + 1)) {
            double own = left.counts[slot] / left.total;
            double theirs = right.counts[slot] / right.total;
            count++;
            x += own;
            y += theirs;
            xx += own * own;
            yy += theirs * theirs;
            xy += own * theirs;
        }
        double noise = Math.sqrt(Math.max(0, (xx - x * x / count) * (yy - y * y / count) / count));
        return xy - x * y / count - 2 * noise;
    }

    /** What bounds with some scanned atoms leave of an atom's rows: all of them, and those on the best measure to seek by. */
    record Confinement(double passing, Measure seek, double sought) {}

    Confinement confinement(int atom, long scanned) {
        var best = new Confinement(1, null, 1);
        for (var entry : passing.get(atom).entrySet()) {
            double tightest = 1;
            for (int other : JoinQuery.members(scanned)) {
                tightest = Math.min(tightest, entry.getValue()[other]);
            }
            best = tightest < best.sought
                    ? new Confinement(best.passing * tightest, entry.getKey(), tightest)
                    : new Confinement(best.passing * tightest, best.seek, best.sought);
        }
        return best;
    }

    private void measureBounds() {
        Map<Measure, double[]> values = new HashMap<>();
        Map<List<Measure>, BitSet> failing = new LinkedHashMap<>();
        for (InequalityBound bound : query.bounds()) {
            double[] lows = values.computeIfAbsent(bound.low(), this::values);
            double[] highs = values.computeIfAbsent(bound.high(), this::values);
            for (var pair : List.of(List.of(bound.low(), bound.high()), List.of(bound.high(), bound.low()))) {
                BitSet failed = failing.computeIfAbsent(pair, key -> new BitSet());
                for (int i = 0; i < TRIED_PAIRS; i++) {
                    failed.set(i, failed.get(i) || lows[i] > bound.ceiling(highs[i]));
                }
            }
        }
        failing.forEach((pair, failed) -> {
            double[] byAtom = passing.get(pair.get(0).atom()).computeIfAbsent(pair.get(0), own -> {
                double[] all = new double[query.size()];
                Arrays.fill(all, 1);
                return all;
            });
            double passed = (TRIED_PAIRS - failed.cardinality() + 0.5) / (TRIED_PAIRS + 0.5);
            byAtom[pair.get(1).atom()] = Math.min(byAtom[pair.get(1).atom()], passed);
        });
    }

    private double[] values(Measure measure) {
        long[] words = statistics.profile(measure.atom()).sample().column(measure.column());
        return new SplittableRandom(measure.atom())
                .ints(TRIED_PAIRS, 0, words.length)
                .mapToDouble(entry -> measure.value(words[entry]))
                .toArray();
    }

    double rows(int atom) {
        return statistics.profile(atom).rows();
    }
}
