package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.join.PartRange;
import hypercube.core.join.SlicePartitioner;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Chooses the order of a cell's loops among those that {@link JoinOrderSearch} finds, and how slices divide it. Its
 * guesses cost time when wrong, and never rows.
 */
final class JoinOrderOptimizer {
    private static final double HEAVY_FRACTION = 1.0 / PartRange.COUNT;
    private static final double WORTH_GROUPING_ROWS = 8;

    private final SelectivityEstimator selectivity;
    private final double[] noShares;
    /** The good orders for a join without a grid. Grids are compared by these alone. */
    private final List<List<JoinOrder.Step>> orders;

    private final JoinOrderCost unshared;
    private final Map<List<Double>, Double> loopNanos = new HashMap<>();

    JoinOrderOptimizer(SelectivityEstimator selectivity) {
        this.selectivity = selectivity;
        this.noShares = Arrays.stream(selectivity.holders).mapToDouble(any -> 1).toArray();
        this.orders = JoinOrderSearch.orders(selectivity, noShares);
        this.unshared = cheapest(orders, noShares);
    }

    JoinOrder best(ShareAssignment shares) {
        double[] byVariable = shares.byVariable();
        return Arrays.equals(byVariable, noShares)
                ? sliced(unshared, noShares)
                : sliced(cheapest(JoinOrderSearch.orders(selectivity, byVariable), byVariable), byVariable);
    }

    /** One thread has no straggler to wait for. */
    JoinOrder forOneThread() {
        return sliced(cheapest(orders, noShares, JoinOrderCost::nanos), noShares);
    }

    private JoinOrder sliced(JoinOrderCost order, double[] byVariable) {
        List<JoinOrder.Step> steps = new ArrayList<>(order.steps());
        var first = (JoinOrder.Scan) steps.get(0);
        if (first.binds().isEmpty()) {
            return new JoinOrder(steps, SlicePartitioner.WITHOUT_KEY);
        }
        List<Integer> binds = first.binds().stream()
                .sorted(Comparator.comparingInt((Integer variable) -> distance(steps, variable))
                        .thenComparingInt(
                                variable -> heavy(steps, variable, byVariable).cardinality()))
                .toList();
        steps.set(0, new JoinOrder.Scan(first.atom(), binds, null));
        int key = binds.get(0);
        boolean grouped = distance(steps, key) == 0
                || selectivity.rows(first.atom()) >= WORTH_GROUPING_ROWS * selectivity.distinct(first.atom(), key);
        var partitioner = new SlicePartitioner(
                grouped, heavy(steps, key, byVariable), selectivity.slots(first.atom(), key), false);
        return new JoinOrder(steps, partitioner);
    }

    /** What the loops of all regions take together, if no band repeats a row. */
    double loopNanos(ShareAssignment shares) {
        double[] byVariable = shares.byVariable();
        return loopNanos.computeIfAbsent(
                Arrays.stream(byVariable).boxed().toList(),
                key -> cheapest(orders, byVariable).loopNanos()
                        * Arrays.stream(byVariable).reduce(1, (left, right) -> left * right));
    }

    /** The atoms in the order in which a join without a grid would take them. */
    int[] atoms() {
        return new JoinOrder(unshared.steps(), SlicePartitioner.WITHOUT_KEY).atoms(selectivity.query);
    }

    double tuples() {
        return unshared.combinations();
    }

    /** The rows that joining pair by pair would shuffle: the inputs and the intermediates. */
    double pairwiseRows() {
        return IntStream.range(0, selectivity.query.size())
                        .mapToDouble(selectivity::rows)
                        .sum()
                + unshared.intermediates();
    }

    /** A key brings much work if an atom whose rows are all taken has many rows of it. */
    private BitSet heavy(List<JoinOrder.Step> steps, int variable, double[] shares) {
        var heavy = new BitSet();
        for (JoinOrder.Step step : steps) {
            if (step instanceof JoinOrder.Scan scan && JoinQuery.has(selectivity.holders[variable], scan.atom())) {
                selectivity
                        .slotsAbove(scan.atom(), variable, HEAVY_FRACTION / shares[variable])
                        .forEach(heavy::set);
            }
        }
        return heavy;
    }

    /** The step that first looks a variable up; or 0, the best, if an intersection can keep what a lookup finds. */
    private static int distance(List<JoinOrder.Step> steps, int variable) {
        long intersected = steps.stream()
                .mapToLong(step -> step instanceof JoinOrder.Intersect intersect ? intersect.atoms() : 0)
                .filter(atoms -> Long.bitCount(atoms) > 1)
                .reduce(0, (left, right) -> left | right);
        return IntStream.range(0, steps.size())
                .map(at -> steps.get(at) instanceof JoinOrder.Narrow narrow && narrow.variable() == variable
                        ? (JoinQuery.has(intersected, narrow.atom()) ? 0 : at)
                        : steps.size())
                .min()
                .orElseThrow();
    }

    private JoinOrderCost cheapest(List<List<JoinOrder.Step>> candidates, double[] shares) {
        return cheapest(candidates, shares, JoinOrderCost::price);
    }

    private JoinOrderCost cheapest(
            List<List<JoinOrder.Step>> candidates, double[] shares, ToDoubleFunction<JoinOrderCost> cost) {
        return candidates.stream()
                .map(steps -> new JoinOrderCost(selectivity, shares, steps))
                .min(Comparator.comparingDouble(cost))
                .orElseThrow();
    }
}
