package hypercube.core.join;

import hypercube.core.query.Bounds;
import hypercube.core.query.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The index that an order needs for each atom.
 *
 * @param twin an atom whose index would do for the first atom as well, if they have the same rows; or -1
 */
record Shapes(List<Shape> byAtom, int first, int twin) {
    static Shapes of(Query query, JoinOrder order) {
        int first = ((JoinOrder.Scan) order.steps().get(0)).atom();
        List<Shape> shapes = new ArrayList<>();
        IntStream.range(0, query.size()).forEach(atom -> shapes.add(shape(query, order, atom)));
        Shape own = shapes.get(first);
        int twin = IntStream.range(0, query.size())
                .filter(atom -> query.atom(atom).source() == query.atom(first).source())
                .filter(atom -> shapes.get(atom).canStandFor(own))
                .findFirst()
                .orElse(-1);
        if (twin >= 0) {
            shapes.set(
                    first,
                    new Shape(
                            shapes.get(twin).lanes(),
                            own.sortedKeys(),
                            false,
                            own.copied(),
                            own.classes(),
                            own.division()));
        }
        return new Shapes(shapes, first, twin);
    }

    private static Shape shape(Query query, JoinOrder order, int atom) {
        List<Shape.Lane> lanes = new ArrayList<>();
        JoinOrder.Scan own = null;
        for (JoinOrder.Step step : order.steps()) {
            if (step instanceof JoinOrder.Narrow narrow && narrow.atom() == atom) {
                lanes.add(key(query, atom, narrow.variable()));
            } else if (step instanceof JoinOrder.Intersect intersect && Query.has(intersect.atoms(), atom)) {
                lanes.add(key(query, atom, intersect.variable()));
            } else if (step instanceof JoinOrder.Scan scan && scan.atom() == atom) {
                own = scan;
            }
        }
        int sortedKeys = lanes.size();
        if (own == null) {
            return new Shape(lanes, sortedKeys, false, sortedKeys, List.of(), null);
        }
        lanes.addAll(readBy(query, own));
        if (own == order.steps().get(0)) {
            Division division = order.division();
            return new Shape(
                    lanes,
                    division.grouped() ? 1 : 0,
                    false,
                    lanes.size(),
                    query.atom(atom).columns(),
                    division);
        }
        boolean seeks = own.seek() != null;
        int copied = Query.has(order.seldomRead(), atom) ? sortedKeys + (seeks ? 1 : 0) : lanes.size();
        return new Shape(lanes, sortedKeys, seeks, copied, List.of(), null);
    }

    private static Set<Shape.Lane> readBy(Query query, JoinOrder.Scan scan) {
        Set<Shape.Lane> lanes = new LinkedHashSet<>();
        if (scan.seek() != null) {
            lanes.add(Shape.Lane.of(scan.seek()));
        }
        scan.binds().forEach(variable -> lanes.add(key(query, scan.atom(), variable)));
        Bounds.measures(query.bounds()).stream()
                .filter(measure -> measure.atom() == scan.atom())
                .map(Shape.Lane::of)
                .sorted(Comparator.comparingInt(Shape.Lane::column))
                .forEach(lanes::add);
        return lanes;
    }

    private static Shape.Lane key(Query query, int atom, int variable) {
        return Shape.Lane.key(query.atom(atom).column(variable));
    }
}
