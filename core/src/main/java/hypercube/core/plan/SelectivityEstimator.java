package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Estimates from the statistics how likely rows of two atoms are to match, on keys and on bounds. */
final class SelectivityEstimator {
    /** A slot with this many times the usual rows has a heavy value. */
    private static final double HEAVY = 2;

    final JoinQuery query;
    /** By variable. */
    final long[] holders;
    /** By atom. */
    final int[][] variables;
    /** By atom, its variables, from that with the most values. */
    final int[][] finestFirst;
    /** The atoms that a condition reads. */
    final long tested;
    /** The atoms of each condition that is tested as soon as it can be. */
    final long[] earlyConditions;
    /**
     * The atoms that may be worth scanning before the last loops. Their rows can drop a tuple, or else are only read to
     * confirm a key and can then be forgotten.
     */
    final long scannedEarly;
    /** By atom, the others that a condition reads with it, unless that only confirms a key. */
    final long[] ties;

    private final RelationStatistics statistics;
    private final double[][] distinct;
    private final Slots[][] slots;
    /** By atom, the others that it has a bound with. */
    private final long[] bounded;
    /** By variable and two atoms, or 0 until it is asked for. */
    private final double[][][] skews;
    /** By atom and the atom that confines it, or null until it is asked for. */
    private final Confinement[][] confinements;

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
            for (int position = 0; position < variables[atom].length; position++) {
                distinct[atom][variables[atom][position]] =
                        statistics.profile(atom).distinct(position);
                slots[atom][variables[atom][position]] = Slots.of(
                        statistics.profile(atom).histograms().get(position).slots());
            }
        }
        this.bounded = new long[query.size()];
        query.bounds().forEach(bound -> connect(bounded, bound.atoms()));
        this.ties = new long[query.size()];
        for (JoinQuery.Condition condition : query.conditions()) {
            long atoms = condition.atoms();
            if (!condition.late()
                    || IntStream.of(JoinQuery.members(atoms)).anyMatch(atom -> (bounded[atom] & atoms) != 0)) {
                connect(ties, atoms);
            }
        }
        this.tested = query.conditions().stream()
                .mapToLong(JoinQuery.Condition::atoms)
                .reduce(0, (a, b) -> a | b);
        this.earlyConditions = query.conditions().stream()
                .filter(condition -> !condition.late())
                .mapToLong(JoinQuery.Condition::atoms)
                .toArray();
        this.scannedEarly = JoinQuery.setOf(IntStream.range(0, query.size())
                .filter(atom -> (bounded[atom] | ties[atom]) != 0
                        || JoinQuery.has(tested, atom) && !query.atom(atom).listed()));
        this.finestFirst = IntStream.range(0, query.size())
                .mapToObj(atom -> IntStream.of(variables[atom])
                        .boxed()
                        .sorted(Comparator.comparingDouble(variable -> -distinct[atom][variable]))
                        .mapToInt(Integer::intValue)
                        .toArray())
                .toArray(int[][]::new);
        this.confinements = new Confinement[query.size()][query.size()];
        this.skews = new double[holders.length][][];
    }

    private static void connect(long[] neighbours, long atoms) {
        for (int atom : JoinQuery.members(atoms)) {
            neighbours[atom] |= atoms & ~(1L << atom);
        }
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
        skews[variable] = skews[variable] == null ? new double[query.size()][query.size()] : skews[variable];
        double[][] known = skews[variable];
        if (known[atom][other] == 0) {
            Slots left = slots[atom][variable];
            Slots right = slots[other][variable];
            int[] heavy = IntStream.concat(IntStream.of(left.heavy), IntStream.of(right.heavy))
                    .distinct()
                    .toArray();
            double hubs = IntStream.of(heavy)
                    .mapToDouble(slot -> left.excess(slot) * right.excess(slot))
                    .sum();
            double values = Math.max(distinct[atom][variable], distinct[other][variable]);
            known[atom][other] =
                    known[other][atom] = Math.max(1, agreeing(left, right, heavy) * values) + hubs * values;
        }
        return known[atom][other];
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
    record Confinement(double passing, Measure seek, double sought) {
        static final Confinement NONE = new Confinement(1, null, 1);

        Confinement and(Confinement other) {
            Confinement narrower = other.sought < sought ? other : this;
            return new Confinement(Math.min(passing, other.passing), narrower.seek, narrower.sought);
        }
    }

    /** A bound that only follows from others adds nothing to them, so it counts only where there are none. */
    Confinement confinement(int atom, long scanned) {
        long others = bounded[atom] & scanned;
        var tightest = Confinement.NONE;
        for (long left = (others & ties[atom]) == 0 ? others : others & ties[atom]; left != 0; left &= left - 1) {
            tightest = tightest.and(between(atom, Long.numberOfTrailingZeros(left)));
        }
        return tightest;
    }

    private Confinement between(int atom, int other) {
        if (confinements[atom][other] == null) {
            long both = 1L << atom | 1L << other;
            var between = query.bounds().stream()
                    .filter(bound -> bound.atoms() == both)
                    .toList();
            var measured = BoundSelectivity.of(statistics, Math.min(atom, other), Math.max(atom, other), between);
            confinements[atom][other] = confinements[other][atom] = new Confinement(measured.all(), null, 1);
            measured.byMeasure().forEach((measure, passing) -> {
                int partner = atom + other - measure.atom();
                confinements[measure.atom()][partner] =
                        confinements[measure.atom()][partner].and(new Confinement(1, measure, passing));
            });
        }
        return confinements[atom][other];
    }

    double rows(int atom) {
        return statistics.profile(atom).rows();
    }
}
