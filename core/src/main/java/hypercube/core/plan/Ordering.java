package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the order of a cell's loops, by a beam search over {@link Walk}s. Its guesses cost time when wrong, and never
 * rows.
 */
final class Ordering {
    /** The beam is this wide over the square of the atoms, so that the search takes about as long for any query. */
    private static final int EFFORT = 1024;

    private static final double STEP_NANOS = 30;
    private static final double HEAVIEST_GROUP = 0.01;

    private final Odds odds;
    private final Walk unshared;

    Ordering(Facts facts) {
        this.odds = new Odds(facts);
        this.unshared =
                cheapest(Arrays.stream(odds.holders).mapToDouble(any -> 1).toArray());
    }

    JoinOrder best(Shares shares) {
        double[] byVariable = byVariable(shares);
        Walk walk = cheapest(byVariable);
        List<JoinOrder.Step> steps = new ArrayList<>(walk.steps());
        var first = (JoinOrder.Scan) steps.get(0);
        List<Integer> even = first.binds().stream()
                .filter(variable -> isEven(first.atom(), variable, byVariable[variable], steps))
                .sorted(Comparator.comparingInt(variable -> -worthOfKeying(steps, variable)))
                .toList();
        List<Integer> binds =
                Stream.concat(even.stream(), first.binds().stream()).distinct().toList();
        steps.set(0, new JoinOrder.Scan(first.atom(), binds, null));
        return new JoinOrder(steps, !even.isEmpty(), walk.seldomRead());
    }

    /** What all regions together take to build their indexes and run their loops, if no band repeats a row. */
    double nanos(Shares shares) {
        double[] byVariable = byVariable(shares);
        return cheapest(byVariable).nanos() * Arrays.stream(byVariable).reduce(1, (left, right) -> left * right);
    }

    /** The steps of the whole join, were it one cell. */
    double steps() {
        return unshared.nanos() / STEP_NANOS;
    }

    double tuples() {
        return unshared.combinations();
    }

    /** The rows that joining pair by pair would shuffle: the inputs and the intermediates. */
    double pairwiseRows() {
        return IntStream.range(0, odds.query.size()).mapToDouble(odds::rows).sum() + unshared.intermediates();
    }

    /** Whether slices by this variable would be about equal: no value is heavy here, or in an atom that is scanned for it. */
    private boolean isEven(int first, int variable, double share, List<JoinOrder.Step> steps) {
        return steps.stream()
                .filter(step -> step instanceof JoinOrder.Scan scan
                        && (scan.atom() == first || !scan.binds().isEmpty()))
                .mapToInt(step -> ((JoinOrder.Scan) step).atom())
                .filter(atom -> Query.has(odds.holders[variable], atom))
                .allMatch(atom -> odds.heaviest(atom, variable) * share < HEAVIEST_GROUP);
    }

    /** Best is a key whose matches an intersection can keep; next, the one that is looked up first. */
    private static int worthOfKeying(List<JoinOrder.Step> steps, int variable) {
        long intersected = steps.stream()
                .mapToLong(step -> step instanceof JoinOrder.Intersect intersect ? intersect.atoms() : 0)
                .filter(atoms -> Long.bitCount(atoms) > 1)
                .reduce(0, (left, right) -> left | right);
        return IntStream.range(0, steps.size())
                .map(at -> steps.get(at) instanceof JoinOrder.Narrow narrow && narrow.variable() == variable
                        ? (Query.has(intersected, narrow.atom()) ? 2 : 1) * steps.size() - at
                        : 0)
                .max()
                .orElseThrow();
    }

    private double[] byVariable(Shares shares) {
        double[] byVariable = new double[odds.holders.length];
        Arrays.fill(byVariable, 1);
        List<Dimension> dimensions = shares.layout().dimensions();
        for (int dimension = 0; dimension < dimensions.size(); dimension++) {
            if (dimensions.get(dimension) instanceof Dimension.Keys keys) {
                for (int variable : keys.variables()) {
                    byVariable[variable] = shares.shares()[dimension];
                }
            }
        }
        return byVariable;
    }

    private Walk cheapest(double[] shares) {
        int width = Math.max(1, EFFORT / odds.query.size() / odds.query.size());
        Walk best = null;
        for (List<Walk> beam = List.of(new Walk(odds, shares)); !beam.isEmpty(); ) {
            List<Walk> longer = new ArrayList<>();
            for (Walk walk : beam) {
                List<Walk> ways = walk.extensions();
                longer.addAll(ways);
                Walk whole = ways.isEmpty() ? walk.finished() : null;
                best = whole != null && (best == null || whole.price() < best.price()) ? whole : best;
            }
            Set<Object> places = new HashSet<>();
            beam = longer.stream()
                    .sorted(Comparator.comparingDouble(Walk::price))
                    .filter(walk -> places.add(walk.place()))
                    .limit(width)
                    .toList();
        }
        return best;
    }
}
