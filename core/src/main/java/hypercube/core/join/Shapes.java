package hypercube.core.join;

import hypercube.core.query.Bounds;
import hypercube.core.query.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the index that an order needs for each atom. */
final class Shapes {
    private Shapes() {}

    static Shape of(Query query, JoinOrder order, int atom) {
        List<Shape.Lane> lanes = new ArrayList<>();
        JoinOrder.Scan own = null;
        for (JoinOrder.Step step : order.steps()) {
            if (step instanceof JoinOrder.Narrow narrow && narrow.atom() == atom) {
                lanes.add(Shape.Lane.key(query.atom(atom).column(narrow.variable())));
            } else if (step instanceof JoinOrder.Intersect intersect && Query.has(intersect.atoms(), atom)) {
                lanes.add(Shape.Lane.key(query.atom(atom).column(intersect.variable())));
            } else if (step instanceof JoinOrder.Scan scan && scan.atom() == atom) {
                own = scan;
            }
        }
        int sortedKeys = lanes.size();
        if (own == null) {
            return new Shape(lanes, sortedKeys, false, sortedKeys, List.of());
        }
        Set<Shape.Lane> others = new LinkedHashSet<>();
        boolean seeks = own.seek() != null;
        if (seeks) {
            others.add(Shape.Lane.of(own.seek()));
        }
        own.binds()
                .forEach(variable -> others.add(Shape.Lane.key(query.atom(atom).column(variable))));
        Bounds.measures(query.bounds()).stream()
                .filter(measure -> measure.atom() == atom)
                .map(Shape.Lane::of)
                .sorted(Comparator.comparingInt(Shape.Lane::column))
                .forEach(others::add);
        lanes.addAll(others);
        if (own != order.steps().get(0)) {
            int copied = Query.has(order.seldomRead(), atom) ? sortedKeys + (seeks ? 1 : 0) : lanes.size();
            return new Shape(lanes, sortedKeys, seeks, copied, List.of());
        }
        // An intersection can keep one of its sides for as long as the rows have the same key.
        boolean grouped = order.keyed() && order.steps().stream().anyMatch(JoinOrder.Intersect.class::isInstance);
        return new Shape(
                lanes,
                grouped ? 1 : 0,
                false,
                lanes.size(),
                order.keyed() ? List.of() : query.atom(atom).columns());
    }
}
