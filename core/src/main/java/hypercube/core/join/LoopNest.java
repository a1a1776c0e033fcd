package hypercube.core.join;

import hypercube.core.query.AtomColumn;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The loops of an order, each with its batch and with the checks that can be made there. */
final class LoopNest {
    record Level(JoinLoop loop, TupleBatch batch, List<TupleFilter> checks) {
        void forget() {
            loop.forget();
            checks.forEach(TupleFilter::forget);
        }
    }

    /** One tuple, with all the rows that are to be joined. */
    final TupleBatch root;

    final List<Level> levels = new ArrayList<>();

    private final JoinQuery query;
    private final AtomTrie[] tries;
    private final DeferredErrors errors;
    private final int capacity;
    /** By variable, where its value is found once it is bound. */
    private final TupleValue[] values;
    /** By atom, how many of its keys are bound. */
    private final int[] depths;

    private long scanned;
    /** The atoms whose rows a merge has counted. */
    private long spent;

    private final BitSet tested = new BitSet();

    LoopNest(JoinQuery query, JoinOrder order, AtomTrie[] tries, LocalJoin.Host host, int capacity) {
        this.query = query;
        this.tries = tries;
        this.errors = new DeferredErrors(host);
        this.capacity = capacity;
        this.root = new TupleBatch(null, query.size(), 1);
        this.root.ownCounts()[0] = 1;
        this.values = new TupleValue[query.variables().size()];
        this.depths = new int[query.size()];
        long everScanned = JoinQuery.setOf(order.steps().stream()
                .filter(JoinOrder.Scan.class::isInstance)
                .mapToInt(scan -> ((JoinOrder.Scan) scan).atom()));
        for (int at = 0; at < order.steps().size(); at++) {
            JoinOrder.Step step = order.steps().get(at);
            if (step instanceof JoinOrder.Narrow narrow) {
                var probe = new IndexProbe(
                        values[narrow.variable()], tries[narrow.atom()], depths[narrow.atom()]++, capacity);
                innermost().checks.add(probe);
                continue;
            }
            addConditions(everScanned);
            addMerge(
                    order.steps().subList(0, at),
                    order.steps().subList(at, order.steps().size()));
            TupleBatch outer = levels.isEmpty() ? root : innermost().batch;
            TupleBatch batch = outer.inner(capacity);
            JoinLoop loop = step instanceof JoinOrder.Scan scan
                    ? loop(scan, outer, batch)
                    : loop((JoinOrder.Intersect) step, outer, batch);
            levels.add(new Level(loop, batch, new ArrayList<>()));
        }
        addConditions(everScanned);
        TupleBatchView finished = new TupleBatchView(query, tries, innermost().batch);
        tested.stream().forEach(condition -> innermost().checks.add(errors.strict(condition, finished)));
    }

    long scanned() {
        return scanned;
    }

    long spent() {
        return spent;
    }

    Level innermost() {
        return levels.get(levels.size() - 1);
    }

    private JoinLoop loop(JoinOrder.Intersect intersect, TupleBatch outer, TupleBatch batch) {
        TupleValue[] sides = IntStream.of(JoinQuery.members(intersect.atoms()))
                .mapToObj(atom -> tries[atom].key(depths[atom]++))
                .toArray(TupleValue[]::new);
        values[intersect.variable()] = sides[0];
        return new IntersectLoop(outer, batch, sides);
    }

    private JoinLoop loop(JoinOrder.Scan scan, TupleBatch outer, TupleBatch batch) {
        int atom = scan.atom();
        Map<Measure, List<ScanLoop.Limit>> limits = new LinkedHashMap<>();
        if (scan.seek() != null) {
            limits.put(scan.seek(), new ArrayList<>());
        }
        for (InequalityBound bound : query.bounds()) {
            boolean upper = bound.low().atom() == atom;
            Measure own = upper ? bound.low() : bound.high();
            Measure other = upper ? bound.high() : bound.low();
            if (own.atom() == atom && JoinQuery.has(scanned, other.atom())) {
                limits.computeIfAbsent(own, none -> new ArrayList<>())
                        .add(new ScanLoop.Limit(bound, upper, value(other)));
            }
        }
        List<ScanLoop.Window> windows = new ArrayList<>();
        limits.forEach((measure, its) -> windows.add(new ScanLoop.Window(value(measure), its, capacity)));
        for (int variable : scan.binds()) {
            values[variable] = new TupleValue(tries[atom], query.atom(atom).column(variable), TupleValue.Kind.KEY);
        }
        scanned |= 1L << atom;
        return new ScanLoop(outer, batch, tries[atom], windows);
    }

    private TupleValue value(Measure measure) {
        TupleValue.Kind kind = measure.floating() ? TupleValue.Kind.FLOATING : TupleValue.Kind.INTEGER;
        return new TupleValue(tries[measure.atom()], measure.column(), kind);
    }

    /** A condition is tested at the scan of its last atom; a late one, at the last scan of all. */
    private void addConditions(long everScanned) {
        TupleBatchView tuples = null;
        for (int index = 0; index < query.conditions().size(); index++) {
            JoinQuery.Condition condition = query.conditions().get(index);
            if (!tested.get(index) && ((condition.late() ? everScanned : condition.atoms()) & ~scanned) == 0) {
                tested.set(index);
                tuples = tuples == null ? new TupleBatchView(query, tries, innermost().batch) : tuples;
                innermost().checks.add(test(index, tuples));
            }
        }
    }

    private TupleFilter test(int condition, TupleBatchView tuples) {
        return new ConditionFilter(
                condition,
                query.conditions().get(condition).atoms(),
                tries,
                tuples,
                errors.lenient(condition, tuples),
                errors.inBatches(condition, tuples));
    }

    /** Tuples are merged between two loops if an atom has been spent, and a variable has yet to be bound. */
    private void addMerge(List<JoinOrder.Step> before, List<JoinOrder.Step> after) {
        long needed = JoinOrder.atomsOf(after)
                | JoinQuery.setOf(IntStream.range(0, query.size())
                        .filter(atom -> query.atom(atom).listed()));
        long touched = JoinOrder.atomsOf(before);
        long newlySpent = touched & ~needed & ~spent;
        if (newlySpent == 0 || levels.size() < 2 || Arrays.stream(values).allMatch(Objects::nonNull)) {
            return;
        }
        spent |= newlySpent;
        List<TupleValue> owed = after.stream()
                .map(step -> step instanceof JoinOrder.Narrow narrow ? values[narrow.variable()] : null)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        TupleBatch outer = innermost().batch;
        var tuples = new TupleBatchView(query, tries, outer);
        var due = new BitSet();
        Set<AtomColumn> read = new LinkedHashSet<>();
        for (int index = tested.nextClearBit(0);
                index < query.conditions().size();
                index = tested.nextClearBit(index + 1)) {
            JoinQuery.Condition condition = query.conditions().get(index);
            if ((condition.atoms() & ~scanned) == 0) {
                due.set(index, (condition.atoms() & spent) != 0);
            } else {
                condition.columns().stream()
                        .filter(column -> JoinQuery.has(spent, column.atom()))
                        .forEach(read::add);
            }
        }
        List<TupleFilter> tests =
                due.stream().mapToObj(index -> test(index, tuples)).toList();
        int first = ((JoinOrder.Scan) before.get(0)).atom();
        var frontier = new MergeLoop.Frontier(first, touched, spent, newlySpent, owed, List.copyOf(read), due, tests);
        TupleBatch batch = outer.inner(capacity);
        levels.add(new Level(new MergeLoop(root, outer, batch, tries, frontier, errors), batch, List.of()));
    }
}
