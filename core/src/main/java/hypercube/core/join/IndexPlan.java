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
 * Says which index a join order needs for each atom.
 *
 * @param twin an atom whose index would do for the first atom as well, if they have the same rows; or -1
 */
record IndexPlan(List<IndexSchema> byAtom, int first, int twin) {
    static IndexPlan of(JoinQuery query, JoinOrder order) {
        int first = ((JoinOrder.Scan) order.steps().get(0)).atom();
        List<IndexSchema> schemas = new ArrayList<>();
        IntStream.range(0, query.size()).forEach(atom -> schemas.add(schema(query, order, atom)));
        IndexSchema own = schemas.get(first);
        int twin = IntStream.range(0, query.size())
                .filter(atom -> query.atom(atom).source() == query.atom(first).source())
                .filter(atom -> schemas.get(atom).canStandFor(own))
                .findFirst()
                .orElse(-1);
        if (twin >= 0) {
            schemas.set(
                    first,
                    new IndexSchema(
                            schemas.get(twin).indexColumns(),
                            own.sortedKeys(),
                            false,
                            own.copied(),
                            own.classes(),
                            own.partitioner()));
        }
        return new IndexPlan(schemas, first, twin);
    }

    private static IndexSchema schema(JoinQuery query, JoinOrder order, int atom) {
        List<IndexSchema.IndexColumn> indexColumns = new ArrayList<>();
        JoinOrder.Scan own = null;
        for (JoinOrder.Step step : order.steps()) {
            if (step instanceof JoinOrder.Narrow narrow && narrow.atom() == atom) {
                indexColumns.add(key(query, atom, narrow.variable()));
            } else if (step instanceof JoinOrder.Intersect intersect && JoinQuery.has(intersect.atoms(), atom)) {
                indexColumns.add(key(query, atom, intersect.variable()));
            } else if (step instanceof JoinOrder.Scan scan && scan.atom() == atom) {
                own = scan;
            }
        }
        int sortedKeys = indexColumns.size();
        if (own == null) {
            return new IndexSchema(indexColumns, sortedKeys, false, sortedKeys, List.of(), null);
        }
        indexColumns.addAll(readBy(query, own));
        if (own == order.steps().get(0)) {
            SlicePartitioner partitioner = order.partitioner();
            return new IndexSchema(
                    indexColumns,
                    partitioner.grouped() ? 1 : 0,
                    false,
                    indexColumns.size(),
                    query.atom(atom).columns(),
                    partitioner);
        }
        boolean seeks = own.seek() != null;
        int copied = JoinQuery.has(order.seldomRead(), atom) ? sortedKeys + (seeks ? 1 : 0) : indexColumns.size();
        return new IndexSchema(indexColumns, sortedKeys, seeks, copied, List.of(), null);
    }

    private static Set<IndexSchema.IndexColumn> readBy(JoinQuery query, JoinOrder.Scan scan) {
        Set<IndexSchema.IndexColumn> indexColumns = new LinkedHashSet<>();
        if (scan.seek() != null) {
            indexColumns.add(IndexSchema.IndexColumn.of(scan.seek()));
        }
        scan.binds().forEach(variable -> indexColumns.add(key(query, scan.atom(), variable)));
        ImpliedBounds.measures(query.bounds()).stream()
                .filter(measure -> measure.atom() == scan.atom())
                .map(IndexSchema.IndexColumn::of)
                .sorted(Comparator.comparingInt(IndexSchema.IndexColumn::column))
                .forEach(indexColumns::add);
        return indexColumns;
    }

    private static IndexSchema.IndexColumn key(JoinQuery query, int atom, int variable) {
        return IndexSchema.IndexColumn.key(query.atom(atom).column(variable));
    }
}
