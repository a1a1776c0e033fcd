package hypercube.core.host;

import hypercube.core.query.Atom;
import hypercube.core.query.AtomColumn;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws a query and its data: hubs, equal rows, awkward numbers, self-joins with differing filters, and bands. */
public final class RandomProblem {
    private static final Predicate<Row> ALL = row -> true;
    private static final List<Predicate<Row>> FILTERS = List.of(
            ALL,
            row -> row.time() % 3 != 0,
            row -> row.first() % 2 == 0,
            row -> row.time() < 20,
            row -> row.note() != null);
    private static final double[] WILD_AMOUNTS = {Double.NaN, Double.NEGATIVE_INFINITY, 1e300};
    private static final double SLACK = 1e-14;

    private final Random random;
    private final List<int[]> shape;
    private final List<TreeSet<Integer>> columns = new ArrayList<>();
    private final List<JoinQuery.Condition> conditions = new ArrayList<>();
    private final List<Predicate<Problem.Tuple>> tests = new ArrayList<>();
    private final List<InequalityBound> bounds = new ArrayList<>();

    /** @param mostRows of any one table */
    public static Problem of(Graph graph, int mostRows, Random random) {
        return new RandomProblem(graph, random).draw(mostRows);
    }

    private RandomProblem(Graph graph, Random random) {
        this.random = random;
        this.shape = graph.atoms(random);
        shape.forEach(atom -> columns.add(new TreeSet<>()));
    }

    private Problem draw(int mostRows) {
        for (int column : List.of(Row.TIME, Row.AMOUNT)) {
            if (random.nextInt(5) < 2) {
                band(column);
            }
        }
        if (random.nextInt(4) == 0) {
            opaqueCondition();
        }
        int sources = random.nextInt(3) > 0 ? 1 : 1 + random.nextInt(3);
        boolean filtered = random.nextBoolean();
        List<Integer> shared = shape.stream()
                .flatMap(atom -> IntStream.of(atom).boxed())
                .distinct()
                .filter(variable -> variable >= 0 && holders(variable) > 1)
                .toList();
        var query = new JoinQuery(
                IntStream.range(0, shape.size())
                        .mapToObj(atom -> atom(atom, random.nextInt(sources), shared))
                        .toList(),
                shared.stream().map(variable -> "v" + variable).toList(),
                conditions,
                bounds);
        int keys = 2 + random.nextInt(mostRows / 4);
        return new Problem(
                query,
                Stream.generate(() -> table(1 + random.nextInt(mostRows), keys))
                        .limit(sources)
                        .toList(),
                shape.stream()
                        .map(atom -> filtered ? FILTERS.get(random.nextInt(FILTERS.size())) : ALL)
                        .toList(),
                tests);
    }

    private long holders(int variable) {
        return shape.stream()
                .filter(atom -> IntStream.of(atom).anyMatch(held -> held == variable))
                .count();
    }

    private Atom atom(int index, int source, List<Integer> shared) {
        int[] variables = shape.get(index);
        List<Atom.Key> keys = IntStream.range(0, variables.length)
                .filter(column -> shared.contains(variables[column]))
                .mapToObj(column -> new Atom.Key(shared.indexOf(variables[column]), column))
                .toList();
        keys.forEach(key -> columns.get(index).add(key.column()));
        boolean listed = random.nextInt(4) > 0;
        if (listed) {
            columns.get(index).addAll(List.of(Row.TIME, Row.NOTE));
        }
        return new Atom("t" + index, source, keys, List.copyOf(columns.get(index)), listed);
    }

    /** Each atom's measure is bounded by the next one's, and the last by the first; now and then a link is missing. */
    private void band(int column) {
        int size = random.nextInt(4) > 0 ? shape.size() : 2;
        for (int atom = 0; atom < size; atom++) {
            if (random.nextInt(12) > 0) {
                double factor = column == Row.TIME ? 1 : 0.8 + 0.1 * random.nextInt(8);
                bound(atom, (atom + 1) % size, column, factor, random.nextInt(30) - 3);
            }
        }
    }

    private void bound(int low, int high, int column, double factor, double offset) {
        Measure lower = measure(low, column);
        Measure higher = measure(high, column);
        bounds.add(new InequalityBound(lower, lower, 1, 0, SLACK)
                .through(new InequalityBound(lower, higher, factor, offset, SLACK)));
        conditions.add(JoinQuery.Condition.on(
                List.of(new AtomColumn(low, column), new AtomColumn(high, column)), random.nextBoolean()));
        // As in SQL, NaN is the largest number.
        tests.add(tuple -> {
            double most = factor * higher.value(tuple.word(high, column)) + offset;
            return Double.isNaN(most) || lower.value(tuple.word(low, column)) <= most;
        });
    }

    private Measure measure(int atom, int column) {
        columns.get(atom).add(column);
        return new Measure("t" + atom + "." + column, atom, column, column == Row.AMOUNT, false);
    }

    private void opaqueCondition() {
        int[] atoms = random.ints(0, shape.size()).distinct().limit(2).toArray();
        IntStream.of(atoms).forEach(atom -> columns.get(atom).add(Row.NOTE));
        conditions.add(JoinQuery.Condition.on(
                IntStream.of(atoms)
                        .mapToObj(atom -> new AtomColumn(atom, Row.NOTE))
                        .toList(),
                false));
        tests.add(tuple -> tuple.word(atoms[0], Row.NOTE) != tuple.word(atoms[1], Row.NOTE));
    }

    private List<Row> table(int size, int keys) {
        LongSupplier first = keys(keys);
        LongSupplier second = keys(keys);
        LongSupplier third = keys(keys);
        int equalPercent = List.of(0, 10, 60).get(random.nextInt(3));
        boolean wild = random.nextInt(8) == 0;
        List<Row> rows = new ArrayList<>();
        while (rows.size() < size) {
            double amount = wild && random.nextInt(20) == 0
                    ? WILD_AMOUNTS[random.nextInt(WILD_AMOUNTS.length)]
                    : (random.nextInt(200) - 40) / 2.0;
            String note = random.nextInt(6) == 0 ? null : "n".repeat(random.nextInt(3)) + rows.size();
            var fresh = new Row(
                    first.getAsLong(), second.getAsLong(), third.getAsLong(), random.nextInt(100) - 10, amount, note);
            boolean repeats = !rows.isEmpty() && random.nextInt(100) < equalPercent;
            rows.add(repeats ? rows.get(random.nextInt(rows.size())) : fresh);
        }
        return rows;
    }

    /** Uniform, with a hub, or with a long tail. The commonest keys are the words that are most easily mishandled. */
    private LongSupplier keys(int count) {
        LongSupplier rank = switch (random.nextInt(3)) {
            case 0 -> () -> random.nextInt(count);
            case 1 -> () -> random.nextInt(10) < 3 ? 0 : random.nextInt(count);
            default -> () -> (long) Math.pow(count + 1, random.nextDouble()) - 1;
        };
        long[] awkward = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE};
        return () -> {
            long drawn = rank.getAsLong();
            return drawn < awkward.length ? awkward[(int) drawn] : drawn;
        };
    }
}
