package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.List;

/** A whole join order, followed from its first step to its last, and what it would cost in one region. */
final class JoinOrderCost {
    static final double INDEX_NANOS = 40;
    /** What a region spends on a row beyond what the join order's cost foresees, which ignores bands. */
    static final double VISIT_NANOS = 15;
    /** A row of the first atom is never looked up, and seldom needs any sorting. */
    private static final double SPARED_INDEX_NANOS = 15;

    private static final double WAITING_CORES = 32;
    private static final double MOST_TUPLES = 1e100;

    private final PartialJoinOrder partial;
    private final List<JoinOrder.Step> steps = new ArrayList<>();
    /** The fraction of the work that may hang on a few rows of the first atom, which slices cannot divide. */
    private final double stragglerShare;

    private double indexNanos;
    private double nanos;
    private double tuples = 1;
    private double combinations;
    private double intermediates;

    /** @param searched the steps that decide which tuples there are. The rows that only the output needs come last. */
    JoinOrderCost(SelectivityEstimator selectivity, double[] shares, List<JoinOrder.Step> searched) {
        JoinQuery query = selectivity.query;
        int first = ((JoinOrder.Scan) searched.get(0)).atom();
        this.partial = new PartialJoinOrder(selectivity, shares);
        this.stragglerShare = selectivity.stragglerShare(first);
        this.nanos = -SPARED_INDEX_NANOS * partial.rows(first);
        searched.forEach(this::take);
        double counted = 1;
        for (int atom = 0; atom < query.size(); atom++) {
            indexNanos += INDEX_NANOS * partial.rows(atom);
            if (partial.hasScanned(atom)) {
                continue;
            } else if (query.atom(atom).listed() || JoinQuery.has(selectivity.tested, atom)) {
                take(new JoinOrder.Scan(atom, List.of(), null));
            } else {
                counted = Math.min(MOST_TUPLES, counted * partial.matches(atom));
            }
        }
        nanos += PartialJoinOrder.OUTPUT_NANOS * tuples;
        combinations = Math.min(MOST_TUPLES, tuples * counted);
    }

    List<JoinOrder.Step> steps() {
        return steps;
    }

    /** The cost without that of the indexes, which regions may share. */
    double loopNanos() {
        return Math.max(0, nanos);
    }

    double nanos() {
        return indexNanos + nanos;
    }

    /** The cost with the time that cores spend waiting for a straggler. */
    double price() {
        return nanos() * (1 + WAITING_CORES * stragglerShare);
    }

    /** The tuples, with the rows of atoms that are only counted multiplied out. */
    double combinations() {
        return combinations;
    }

    /** The partial tuples that there were before each variable was bound. */
    double intermediates() {
        return intermediates;
    }

    private void take(JoinOrder.Step step) {
        boolean binds = step instanceof JoinOrder.Intersect;
        if (step instanceof JoinOrder.Scan scan) {
            binds = !steps.isEmpty() && !scan.binds().isEmpty();
        }
        StepRun run = partial.take(step);
        steps.addAll(run.steps());
        intermediates += binds ? tuples : 0;
        nanos += tuples * run.nanos();
        tuples = Math.min(MOST_TUPLES, tuples * run.growth());
    }
}
