package hypercube.core.join;

import hypercube.core.query.Bound;
import hypercube.core.query.Bounds;
import hypercube.core.query.Measure;
import hypercube.core.query.Query;
import hypercube.core.tile.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The local join: nested loops that each bind a variable or take a row, with no intermediate result. One thread uses
 * one of these for region after region. After {@link #next}, the cursors stand on the tuple's rows.
 */
public final class Join {
    private static final int MAX_BATCH_ROWS = 256;
    private static final int STEPS_BETWEEN_PULSES = 1 << 16;

    /** What the join needs from the engine that it runs in. */
    public interface Host {
        /** Makes the test of one of the query's conditions, on the rows that the cursors stand on. */
        BooleanSupplier condition(int condition, Cursor[] cursors);

        /** Called every so often, also while nothing is found. It may throw to stop the join. */
        void pulse();
    }

    /** An atom's rows in a region. Its indexes are built on demand, and may be shared with other atoms and threads. */
    public interface Input {
        Rows rows();

        Index index(Object identity, Supplier<Index> build);
    }

    private final Query query;
    private final List<JoinOrder.Step> steps;
    private final boolean grouped;
    private final Host host;
    /** The variables, in the order that they are bound. */
    private final List<Integer> binding = new ArrayList<>();

    private final JoinOrder.Scan[] scans;
    private final Cursor[] cursors;
    private final Loop[] loops;
    private int depth = -1;
    private int untilPulse;

    public Join(Query query, JoinOrder order, Host host, int batchRows) {
        this.query = query;
        this.steps = order.steps();
        this.grouped = order.grouped();
        this.host = host;
        this.scans = new JoinOrder.Scan[query.size()];
        for (JoinOrder.Step step : steps) {
            if (step instanceof JoinOrder.Scan scan) {
                scans[scan.atom()] = scan;
                binding.addAll(scan.binds());
            } else if (step instanceof JoinOrder.Intersect intersect) {
                binding.add(intersect.variable());
            }
        }
        this.cursors = IntStream.range(0, query.size())
                .mapToObj(atom -> new Cursor(shape(atom), values(atom)))
                .toArray(Cursor[]::new);
        this.loops = new Loop[steps.size()];
        long scanned = 0;
        for (int at = 0; at < loops.length; at++) {
            if (steps.get(at) instanceof JoinOrder.Scan scan) {
                loops[at] = loop(scan, scanned, Math.min(batchRows, MAX_BATCH_ROWS));
                scanned |= 1L << scan.atom();
            } else if (steps.get(at) instanceof JoinOrder.Intersect intersect) {
                loops[at] = loop(intersect.variable());
            }
        }
    }

    public Cursor[] cursors() {
        return cursors;
    }

    /** Begins the given parts of the join of one input for each atom. */
    public void start(List<? extends Input> inputs, Parts parts) {
        // Threads that arrive together begin with different atoms, and so build their indexes side by side.
        int offset = ThreadLocalRandom.current().nextInt(cursors.length);
        for (int turn = 0; turn < cursors.length; turn++) {
            int atom = (offset + turn) % cursors.length;
            Rows rows = inputs.get(atom).rows();
            Shape shape = cursors[atom].shape;

            var identity = List.of(shape, rows.masks() == null ? -1 : atom);
            Index index = inputs.get(atom).index(identity, () -> IndexBuilder.build(rows, atom, shape));
            cursors[atom].reset(rows.columns(), index);
            if (index.all() == 0) {
                depth = -1;
                return;
            }
        }
        Cursor first = cursors[((JoinOrder.Scan) steps.get(0)).atom()];
        first.ranges[0] = first.index.of(parts);
        depth = 0;
        loops[0].open();
    }

    public boolean next() {
        while (depth >= 0) {
            if (--untilPulse < 0) {
                untilPulse = STEPS_BETWEEN_PULSES;
                host.pulse();
            }
            if (!loops[depth].next()) {
                depth--;
            } else if (depth == loops.length - 1) {
                return true;
            } else {
                loops[++depth].open();
            }
        }
        return false;
    }

    /** How many times the tuple in hand is in the result. Atoms that were never scanned are multiplied out here. */
    public long count() {
        long count = 1;
        for (int atom = 0; atom < cursors.length; atom++) {
            Cursor cursor = cursors[atom];
            long rows = scans[atom] == null ? cursor.matches() : Index.range(cursor.position, cursor.position + 1);
            count = Math.multiplyExact(count, cursor.index.weight(rows));
        }
        return count;
    }

    /** Lets go of the rows and indexes. */
    public void release() {
        depth = -1;
        Arrays.stream(loops).forEach(Loop::forget);
        for (Cursor cursor : cursors) {
            cursor.release();
        }
    }

    private Shape shape(int atom) {
        JoinOrder.Scan scan = scans[atom];
        List<Integer> keys =
                variables(atom).stream().map(query.atom(atom)::column).toList();
        if (scan == null) {
            return new Shape(keys, keys.size(), List.of(), false, null, false);
        }
        List<Shape.Sized> measures =
                measures(atom).stream().map(Shape.Sized::of).toList();
        List<Integer> classes = scan == steps.get(0) ? query.atom(atom).columns() : null;
        return new Shape(
                keys,
                keys.size() - scan.binds().size(),
                measures,
                scan.seek() != null,
                classes,
                classes != null && grouped);
    }

    /** The atom's columns but for its keys, which are seldom read. */
    private int[] values(int atom) {
        List<Integer> keys =
                variables(atom).stream().map(query.atom(atom)::column).toList();
        return query.atom(atom).columns().stream()
                .filter(column -> !keys.contains(column))
                .mapToInt(column -> column)
                .toArray();
    }

    private List<Integer> variables(int atom) {
        return binding.stream().filter(query.atom(atom)::holds).toList();
    }

    /** The one to seek by comes first. */
    private List<Measure> measures(int atom) {
        return Bounds.measures(query.bounds()).stream()
                .filter(measure -> measure.atom() == atom)
                .sorted(Comparator.comparing((Measure measure) -> !measure.equals(scans[atom].seek()))
                        .thenComparingInt(Measure::column))
                .toList();
    }

    private Loop loop(int variable) {
        int[] atoms = Query.members(query.holders(variable));
        return new IntersectLoop(
                IntStream.of(atoms).mapToObj(atom -> cursors[atom]).toArray(Cursor[]::new),
                IntStream.of(atoms)
                        .map(atom -> variables(atom).indexOf(variable))
                        .toArray());
    }

    private Loop loop(JoinOrder.Scan scan, long scanned, int batchRows) {
        int atom = scan.atom();
        List<List<Measure>> measures = IntStream.range(0, query.size())
                .mapToObj(any -> any == atom || Query.has(scanned, any) ? measures(any) : List.<Measure>of())
                .toList();
        List<ScanLoop.Limit> limits = new ArrayList<>();
        for (Bound bound : query.bounds()) {
            boolean upper = bound.low().atom() == atom;
            Measure own = upper ? bound.low() : bound.high();
            Measure other = upper ? bound.high() : bound.low();
            if (own.atom() == atom && Query.has(scanned, other.atom())) {
                int otherMeasure = measures.get(other.atom()).indexOf(other);
                limits.add(new ScanLoop.Limit(
                        bound, upper, measures.get(atom).indexOf(own), cursors[other.atom()], otherMeasure));
            }
        }
        List<ScanLoop.Probe> probes = new ArrayList<>();
        for (int variable : scan.binds()) {
            for (int other : Query.members(query.holders(variable) & ~(1L << atom))) {
                probes.add(new ScanLoop.Probe(
                        variables(atom).indexOf(variable),
                        cursors[other],
                        variables(other).indexOf(variable)));
            }
        }
        List<BooleanSupplier> conditions = IntStream.range(0, query.conditions().size())
                .filter(condition -> isDue(query.conditions().get(condition), atom, scanned))
                .mapToObj(condition -> host.condition(condition, cursors))
                .toList();
        return new ScanLoop(cursors[atom], limits, probes, conditions, batchRows);
    }

    /** A condition is tested at the scan of its last atom; a late one, at the last scan of all. */
    private boolean isDue(Query.Condition condition, int atom, long scanned) {
        long needed = condition.late()
                ? Query.setOf(IntStream.range(0, scans.length).filter(any -> scans[any] != null))
                : condition.atoms();
        return (needed & ~scanned) == 1L << atom;
    }
}
