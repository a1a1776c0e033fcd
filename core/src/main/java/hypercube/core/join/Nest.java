package hypercube.core.join;

import hypercube.core.query.Bound;
import hypercube.core.query.Measure;
import hypercube.core.query.Query;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The loops of an order, each with its batch and with the checks that can be made there. */
final class Nest {
    record Level(Loop loop, Batch batch, List<Check> checks) {}

    /** One tuple, with all the rows that are to be joined. */
    final Batch root;

    final List<Level> levels = new ArrayList<>();

    private final Query query;
    private final Trie[] tries;
    private final DeferredErrors errors;
    private final int capacity;
    /** By variable, where its value is found once it is bound. */
    private final Reading[] values;
    /** By atom, how many of its keys are bound. */
    private final int[] depths;

    private long scanned;
    private final BitSet tested = new BitSet();

    Nest(Query query, JoinOrder order, Trie[] tries, Join.Host host, int capacity) {
        this.query = query;
        this.tries = tries;
        this.errors = new DeferredErrors(host);
        this.capacity = capacity;
        this.root = new Batch(null, query.size(), 1);
        this.values = new Reading[query.variables().size()];
        this.depths = new int[query.size()];
        long everScanned = Query.setOf(order.steps().stream()
                .filter(JoinOrder.Scan.class::isInstance)
                .mapToInt(scan -> ((JoinOrder.Scan) scan).atom()));
        for (JoinOrder.Step step : order.steps()) {
            if (step instanceof JoinOrder.Narrow narrow) {
                var probe =
                        new Probe(values[narrow.variable()], tries[narrow.atom()], depths[narrow.atom()]++, capacity);
                innermost().checks.add(probe);
                continue;
            }
            addConditions(everScanned);
            Batch outer = levels.isEmpty() ? root : innermost().batch;
            Batch batch = outer.inner(capacity);
            Loop loop = step instanceof JoinOrder.Scan scan
                    ? loop(scan, outer, batch)
                    : loop((JoinOrder.Intersect) step, outer, batch);
            levels.add(new Level(loop, batch, new ArrayList<>()));
        }
        addConditions(everScanned);
        Tuples finished = new Tuples(query, tries, innermost().batch);
        tested.stream().forEach(condition -> innermost().checks.add(errors.strict(condition, finished)));
    }

    long scanned() {
        return scanned;
    }

    Level innermost() {
        return levels.get(levels.size() - 1);
    }

    private Loop loop(JoinOrder.Intersect intersect, Batch outer, Batch batch) {
        Reading[] sides = IntStream.of(Query.members(intersect.atoms()))
                .mapToObj(atom -> new Reading(tries[atom], depths[atom]++))
                .toArray(Reading[]::new);
        values[intersect.variable()] = sides[0];
        return new IntersectLoop(outer, batch, sides);
    }

    private Loop loop(JoinOrder.Scan scan, Batch outer, Batch batch) {
        int atom = scan.atom();
        Map<Measure, List<ScanLoop.Limit>> limits = new LinkedHashMap<>();
        if (scan.seek() != null) {
            limits.put(scan.seek(), new ArrayList<>());
        }
        for (Bound bound : query.bounds()) {
            boolean upper = bound.low().atom() == atom;
            Measure own = upper ? bound.low() : bound.high();
            Measure other = upper ? bound.high() : bound.low();
            if (own.atom() == atom && Query.has(scanned, other.atom())) {
                limits.computeIfAbsent(own, none -> new ArrayList<>())
                        .add(new ScanLoop.Limit(bound, upper, reading(other)));
            }
        }
        List<ScanLoop.Window> windows = new ArrayList<>();
        limits.forEach((measure, its) -> windows.add(new ScanLoop.Window(reading(measure), its, capacity)));
        for (int variable : scan.binds()) {
            values[variable] =
                    tries[atom].reading(Shape.Lane.key(query.atom(atom).column(variable)));
        }
        scanned |= 1L << atom;
        return new ScanLoop(outer, batch, tries[atom], windows);
    }

    private Reading reading(Measure measure) {
        return tries[measure.atom()].reading(Shape.Lane.of(measure));
    }

    /** A condition is tested at the scan of its last atom; a late one, at the last scan of all. */
    private void addConditions(long everScanned) {
        Tuples tuples = null;
        for (int index = 0; index < query.conditions().size(); index++) {
            Query.Condition condition = query.conditions().get(index);
            if (!tested.get(index) && ((condition.late() ? everScanned : condition.atoms()) & ~scanned) == 0) {
                tested.set(index);
                tuples = tuples == null ? new Tuples(query, tries, innermost().batch) : tuples;
                innermost().checks.add(errors.lenient(index, tuples));
            }
        }
    }
}
