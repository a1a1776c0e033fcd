package hypercube.core.join;

import hypercube.core.query.ImpliedBounds;
import hypercube.core.query.JoinQuery;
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
record IndexPlan(List<IndexSchema> byAtom, int first, int twin) {
    static IndexPlan of(JoinQuery query, JoinOrder order) {
        int first = ((JoinOrder.Scan) order.steps().get(0)).atom();
        List<IndexSchema> shapes = new ArrayList<>();
        IntStream.range(0, query.size()).forEach(atom -> shapes.add(shape(query, order, atom)));
        IndexSchema own = shapes.get(first);
        int twin = IntStream.range(0, query.size())
                .filter(atom -> query.atom(atom).source() == query.atom(first).source())
                .filter(atom -> shapes.get(atom).canStandFor(own))
                .findFirst()
                .orElse(-1);
        if (twin >= 0) {
            shapes.set(
                    first,
                    new IndexSchema(
                            shapes.get(twin).lanes(),
                            own.sortedKeys(),
                            false,
                            own.copied(),
                            own.classes(),
                            own.division()));
        }
        return new IndexPlan(shapes, first, twin);
    }

    private static IndexSchema shape(JoinQuery query, JoinOrder order, int atom) {
        List<IndexSchema.IndexColumn> lanes = new ArrayList<>();
        JoinOrder.Scan own = null;
        for (JoinOrder.Step step : order.steps()) {
            if (step instanceof JoinOrder.Narrow narrow && narrow.atom() == atom) {
                lanes.add(key(query, atom, narrow.variable()));
            } else if (step instanceof JoinOrder.Intersect intersect && JoinQuery.has(intersect.atoms(), atom)) {
                lanes.add(key(query, atom, intersect.variable()));
            } else if (step instanceof JoinOrder.Scan scan && scan.atom() == atom) {
                own = scan;
            }
        }
        int sortedKeys = lanes.size();
        if (own == null) {
            return new IndexSchema(lanes, sortedKeys, false, sortedKeys, List.of(), null);
        }
        lanes.addAll(readBy(query, own));
        if (own == order.steps().get(0)) {
            SlicePartitioner division = order.division();
            return new IndexSchema(
                    lanes,
                    division.grouped() ? 1 : 0,
                    false,
                    lanes.size(),
                    query.atom(atom).columns(),
                    division);
        }
        boolean seeks = own.seek() != null;
        int copied = JoinQuery.has(order.seldomRead(), atom) ? sortedKeys + (seeks ? 1 : 0) : lanes.size();
        return new IndexSchema(lanes, sortedKeys, seeks, copied, List.of(), null);
    }

    private static Set<IndexSchema.IndexColumn> readBy(JoinQuery query, JoinOrder.Scan scan) {
        Set<IndexSchema.IndexColumn> lanes = new LinkedHashSet<>();
        if (scan.seek() != null) {
            lanes.add(IndexSchema.IndexColumn.of(scan.seek()));
        }
        scan.binds().forEach(variable -> lanes.add(key(query, scan.atom(), variable)));
        ImpliedBounds.measures(query.bounds()).stream()
                .filter(measure -> measure.atom() == scan.atom())
                .map(IndexSchema.IndexColumn::of)
                .sorted(Comparator.comparingInt(IndexSchema.IndexColumn::column))
                .forEach(lanes::add);
        return lanes;
    }

    private static IndexSchema.IndexColumn key(JoinQuery query, int atom, int variable) {
        return IndexSchema.IndexColumn.key(query.atom(atom).column(variable));
    }
}
