package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Searches for the order of a cell's loops, by dynamic programming over the components of the join graph.
 *
 * <p>Once some variables are bound, the remaining atoms fall into components that share no unbound variable and no
 * test: the rest of a ring, a dangling hop, a lookup. Each is ordered by itself, and their steps are then interleaved by
 * {@link StepRun rank}. A component is thus judged by all that it does, so the rest of a ring, which multiplies the
 * tuples and then drops nearly all, comes before a dangling hop that only multiplies them a little. And the search has a
 * state for each arc of a ring, however many lookups hang from it.
 */
final class JoinOrderSearch {
    /** A dense graph has too many components. After so many loops have been priced, only the cheapest are followed. */
    private static final int EFFORT = 6_000;

    private final Map<Object, List<StepRun>> solved = new HashMap<>();
    private int priced;

    private JoinOrderSearch() {}

    /** The best order that begins with each atom, for as many of the atoms as the effort allows. */
    static List<List<JoinOrder.Step>> orders(SelectivityEstimator selectivity, double[] shares) {
        var search = new JoinOrderSearch();
        var empty = new PartialJoinOrder(selectivity, shares);
        long atoms = selectivity.query.allAtoms();
        List<List<JoinOrder.Step>> orders = new ArrayList<>();
        for (PartialJoinOrder first : cheapestFirst(empty.extensions(atoms))) {
            if (orders.isEmpty() || search.priced < 2 * EFFORT) {
                orders.add(search.completed(first, atoms).stream()
                        .flatMap(run -> run.steps().stream())
                        .toList());
            }
        }
        return orders;
    }

    /** The steps that the partial order has just taken among these atoms, and the best way to go on. */
    private List<StepRun> completed(PartialJoinOrder partial, long atoms) {
        List<List<StepRun>> chains = new ArrayList<>();
        for (long left = partial.open(atoms); left != 0; ) {
            long component = partial.component(Long.numberOfTrailingZeros(left), left);
            chains.add(best(partial, component));
            left &= ~component;
        }
        List<StepRun> chain = new ArrayList<>(partial.runs());
        chain.addAll(StepRun.interleaved(chains));
        return chain;
    }

    private List<StepRun> best(PartialJoinOrder partial, long component) {
        Object state = partial.state(component);
        List<StepRun> best = solved.get(state);
        if (best != null) {
            return best;
        }
        List<PartialJoinOrder> extensions = partial.extensions(component);
        priced += extensions.size();
        double least = 0;
        for (PartialJoinOrder longer : cheapestFirst(extensions)) {
            if (best == null || priced < EFFORT && StepRun.nanos(longer.runs(), 0) < least) {
                List<StepRun> chain = completed(longer, component);
                double nanos = StepRun.nanos(chain, PartialJoinOrder.OUTPUT_NANOS);
                if (best == null || nanos < least) {
                    best = chain;
                    least = nanos;
                }
            }
        }
        best = StepRun.fused(best);
        solved.put(state, best);
        return best;
    }

    private static List<PartialJoinOrder> cheapestFirst(List<PartialJoinOrder> extensions) {
        extensions.sort(
                Comparator.comparingDouble(partial -> StepRun.nanos(partial.runs(), PartialJoinOrder.OUTPUT_NANOS)));
        return extensions;
    }
}
