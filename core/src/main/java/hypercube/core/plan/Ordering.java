package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.Atom;
import hypercube.core.query.Bound;
import hypercube.core.query.Measure;
import hypercube.core.query.Query;
import hypercube.core.survey.Tally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Chooses the order in which a cell binds variables. From each likely first atom it keeps binding the variable that
 * leaves the fewest partial tuples, and takes the walk that makes the fewest steps. Its guesses cost time when wrong,
 * and never rows.
 */
final class Ordering {
    private static final int MAX_STARTS = 12;
    private static final int TRIED_PAIRS = 512;
    private static final double INDEX_STEPS = 1.5;
    private static final double HEAVIEST_GROUP = 0.01;

    private final Facts facts;
    private final Query query;
    private final long[] holders;
    private final double[][] distinct;
    /** By atom and each of its measures: the fraction of pairs that its bounds with each other atom let through. */
    private final List<Map<Measure, double[]>> passing = new ArrayList<>();

    private final long tested;
    private final Walk unshared;

    Ordering(Facts facts) {
        this.facts = facts;
        this.query = facts.query();
        this.holders = IntStream.range(0, query.variables().size())
                .mapToLong(query::holders)
                .toArray();
        this.distinct = new double[query.size()][holders.length];
        for (int atom = 0; atom < query.size(); atom++) {
            passing.add(new LinkedHashMap<>());
            List<Atom.Key> keys = query.atom(atom).keys();
            for (int position = 0; position < keys.size(); position++) {
                distinct[atom][keys.get(position).variable()] =
                        facts.profile(atom).distinct(position);
            }
        }
        long atoms =
                query.conditions().stream().mapToLong(Query.Condition::atoms).reduce(0, (a, b) -> a | b);
        this.tested = query.bounds().stream().mapToLong(Bound::atoms).reduce(atoms, (a, b) -> a | b);
        measureBounds();
        this.unshared = cheapest(Arrays.stream(holders).mapToDouble(any -> 1).toArray());
        unshared.cost +=
                IntStream.range(0, holders.length).mapToDouble(this::hubPairs).sum();
    }

    JoinOrder best(Shares shares) {
        double[] byVariable = new double[holders.length];
        Arrays.fill(byVariable, 1);
        List<Dimension> dimensions = shares.layout().dimensions();
        for (int dimension = 0; dimension < dimensions.size(); dimension++) {
            if (dimensions.get(dimension) instanceof Dimension.Keys keys) {
                for (int variable : keys.variables()) {
                    byVariable[variable] = shares.shares()[dimension];
                }
            }
        }
        List<JoinOrder.Step> steps = cheapest(byVariable).steps;
        var first = (JoinOrder.Scan) steps.get(0);
        List<Integer> evenest = first.binds().stream()
                .sorted(Comparator.comparingDouble(variable -> heaviest(first.atom(), variable) * byVariable[variable]))
                .toList();
        // Ordering the rows pays where an intersection follows, which can then keep one of its sides.
        boolean grouped = !evenest.isEmpty()
                && heaviest(first.atom(), evenest.get(0)) * byVariable[evenest.get(0)] < HEAVIEST_GROUP
                && steps.stream().anyMatch(JoinOrder.Intersect.class::isInstance);
        steps.set(0, grouped ? new JoinOrder.Scan(first.atom(), evenest, null) : first);
        return new JoinOrder(steps, grouped);
    }

    /** About the fraction of an atom's rows that have the commonest value of a variable. */
    private double heaviest(int atom, int variable) {
        long[] slots = facts.profile(atom)
                .tallies()
                .get(query.atom(atom).position(variable))
                .slots();
        return Arrays.stream(slots).max().orElse(0) / rows(atom) - 1.0 / slots.length;
    }

    /** The steps of the whole join, were it one cell. */
    double steps() {
        return unshared.cost;
    }

    double tuples() {
        return unshared.tuples;
    }

    /** The rows that joining pair by pair would shuffle: the inputs and the intermediates. */
    double pairwiseRows() {
        return unshared.shuffled;
    }

    private Walk cheapest(double[] shares) {
        return IntStream.range(0, query.size())
                .boxed()
                .sorted(Comparator.comparingDouble(this::rows))
                .limit(query.size() > 2 * MAX_STARTS ? 2 : MAX_STARTS)
                .map(first -> new Walk(first, shares).finish())
                .min(Comparator.comparingDouble(walk -> walk.cost))
                .orElseThrow();
    }

    /** The pairs that heavy values add, which averages miss. */
    private double hubPairs(int variable) {
        long[][] slots = IntStream.of(Query.members(holders[variable]))
                .limit(2)
                .mapToObj(atom ->
                        facts.profile(atom).tallies().get(query.atom(atom).position(variable)))
                .map(Tally::slots)
                .toArray(long[][]::new);
        double[] usual = Arrays.stream(slots)
                .mapToDouble(counts -> 2 * Arrays.stream(counts).average().orElse(0))
                .toArray();
        return IntStream.range(0, slots[0].length)
                .mapToDouble(slot -> Math.max(0, slots[0][slot] - usual[0]) * Math.max(0, slots[1][slot] - usual[1]))
                .sum();
    }

    private void measureBounds() {
        Map<Measure, double[]> values = new HashMap<>();
        Map<List<Measure>, BitSet> failing = new LinkedHashMap<>();
        for (Bound bound : query.bounds()) {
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
        long[] words = facts.profile(measure.atom()).sample().column(measure.column());
        return new SplittableRandom(measure.atom())
                .ints(TRIED_PAIRS, 0, words.length)
                .mapToDouble(entry -> measure.value(words[entry]))
                .toArray();
    }

    private double rows(int atom) {
        return facts.profile(atom).rows();
    }

    private final class Walk {
        private final List<JoinOrder.Step> steps = new ArrayList<>();
        private final BitSet bound = new BitSet();
        private final int first;
        private final double[] shares;
        private long scanned;
        private long touched;
        private double tuples = 1;
        private double cost;
        private double shuffled;

        Walk(int first, double[] shares) {
            this.first = first;
            this.shares = shares;
        }

        Walk finish() {
            for (int atom = 0; atom < query.size(); atom++) {
                cost += atom == first ? 0 : INDEX_STEPS * rows(atom) * repeats(atom);
                shuffled += rows(atom);
            }
            start(first);
            while (bound.cardinality() < holders.length) {
                IntStream.range(0, query.size())
                        .filter(atom -> Query.has(tested & touched & ~scanned, atom)
                                && unbound(atom).isEmpty())
                        .forEach(this::scan);
                IntStream.range(0, holders.length)
                        .filter(variable -> !bound.get(variable) && (holders[variable] & touched) != 0)
                        .boxed()
                        .min(Comparator.comparingDouble(this::growth))
                        .ifPresentOrElse(
                                this::bind, () -> start(Long.numberOfTrailingZeros(holders[bound.nextClearBit(0)])));
            }
            for (int atom : Query.members(query.allAtoms() & ~scanned)) {
                tuples *= query.atom(atom).keys().isEmpty() ? rows(atom) : 1;
                if (Query.has(tested, atom)) {
                    scan(atom);
                }
            }
            IntStream.of(Query.members(query.allAtoms() & ~scanned))
                    .filter(atom -> query.atom(atom).listed())
                    .forEach(this::scan);
            cost += tuples;
            return this;
        }

        private void start(int atom) {
            List<Integer> variables = unbound(atom);
            cost += tuples * rows(atom) * repeats(atom);
            tuples *= variables.isEmpty() ? rows(atom) : 1;
            steps.add(new JoinOrder.Scan(atom, variables, seek(atom)));
            scanned |= 1L << atom;
            variables.forEach(this::grow);
        }

        /** Where one atom alone can propose and has bounds to pass, its rows are tested before any lookup. */
        private void bind(int variable) {
            long open = holders[variable] & touched;
            int atom = Long.numberOfTrailingZeros(open);
            double proposals = IntStream.of(Query.members(open))
                    .mapToDouble(holder -> fanOut(holder, variable))
                    .min()
                    .orElseThrow();
            cost += tuples * (1 + proposals) * repeats(-1);
            shuffled += tuples;
            boolean testedFirst = Long.bitCount(open) == 1 && unbound(atom).size() == 1 && seek(atom) != null;
            grow(variable);
            if (testedFirst) {
                steps.add(new JoinOrder.Scan(atom, List.of(variable), seek(atom)));
                scanned |= 1L << atom;
            } else {
                steps.add(new JoinOrder.Intersect(variable));
            }
        }

        private void scan(int atom) {
            steps.add(new JoinOrder.Scan(atom, List.of(), seek(atom)));
            scanned |= 1L << atom;
        }

        private void grow(int variable) {
            tuples = Math.min(1e100, tuples * growth(variable));
            bound.set(variable);
            touched |= holders[variable];
        }

        /** By how much binding a variable multiplies the partial tuples, if columns are independent. */
        private double growth(int variable) {
            double growth = 1;
            double fewest = Double.POSITIVE_INFINITY;
            for (int atom : Query.members(holders[variable])) {
                growth *= fanOut(atom, variable) / distinct[atom][variable];
                fewest = Math.min(fewest, distinct[atom][variable]);
                if (unbound(atom).size() == 1) {
                    for (double[] byAtom : passing.get(atom).values()) {
                        growth *= tightest(byAtom);
                    }
                }
            }
            return growth * fewest;
        }

        private double fanOut(int atom, int variable) {
            double known = 1;
            for (Atom.Key key : query.atom(atom).keys()) {
                known *= bound.get(key.variable()) ? distinct[atom][key.variable()] : 1;
            }
            double all =
                    unbound(atom).size() == 1 ? rows(atom) : Math.min(rows(atom), known * distinct[atom][variable]);
            return all / Math.min(rows(atom), known);
        }

        /** The measure that the atoms scanned so far confine the most, or null. */
        private Measure seek(int atom) {
            return passing.get(atom).entrySet().stream()
                    .filter(entry -> tightest(entry.getValue()) < 1)
                    .min(Comparator.comparingDouble(entry -> tightest(entry.getValue())))
                    .map(Map.Entry::getKey)
                    .orElse(null);
        }

        private double tightest(double[] byAtom) {
            return IntStream.of(Query.members(scanned))
                    .mapToDouble(atom -> byAtom[atom])
                    .min()
                    .orElse(1);
        }

        /** Work is repeated at every coordinate of the variables that are neither bound nor the given atom's. */
        private double repeats(int atom) {
            double repeats = 1;
            for (int variable = 0; variable < holders.length; variable++) {
                boolean free = !bound.get(variable) && (atom < 0 || !Query.has(holders[variable], atom));
                repeats *= free ? shares[variable] : 1;
            }
            return repeats;
        }

        private List<Integer> unbound(int atom) {
            List<Integer> variables = new ArrayList<>();
            for (Atom.Key key : query.atom(atom).keys()) {
                if (!bound.get(key.variable())) {
                    variables.add(key.variable());
                }
            }
            return variables;
        }
    }
}
