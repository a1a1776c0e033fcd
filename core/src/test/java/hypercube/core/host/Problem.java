package hypercube.core.host;

import hypercube.core.query.JoinQuery;
import java.util.List;
import java.util.function.Predicate;

/**
 * A query with all that a host would keep to itself: the data, the filters, and what the conditions mean.
 *
 * @param tables by source
 * @param filters by atom; equal filters are the same object
 * @param conditions as numbered by the query
 */
public record Problem(
        JoinQuery query, List<List<Row>> tables, List<Predicate<Row>> filters, List<Predicate<Tuple>> conditions) {

    /** One row of each atom. */
    public interface Tuple {
        long word(int atom, int column);
    }

    /** Tells apart tuples that differ in anything that the output shows. */
    public long digest(Tuple tuple) {
        long digest = 0;
        for (int atom = 0; atom < query.size(); atom++) {
            for (int column : query.atom(atom).listed() ? query.atom(atom).columns() : List.<Integer>of()) {
                digest = Long.rotateLeft((digest + tuple.word(atom, column) + 1) * 0x9E3779B97F4A7C15L, 29);
            }
        }
        return digest;
    }

    /** The same query over the first half of each table. */
    public Problem halved() {
        var halves = tables.stream()
                .map(table -> table.subList(0, (table.size() + 1) / 2))
                .toList();
        return new Problem(query, halves, filters, conditions);
    }
}
