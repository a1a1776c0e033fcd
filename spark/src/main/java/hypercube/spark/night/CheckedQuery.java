package hypercube.spark.night;

import java.util.Optional;

/**
 * A query in which analysis found no mistake.
 *
 * @param digest what it has in common with equal queries; empty if it must run for itself
 * @param shape what it has in common with queries that differ only in their constants, and so take about as long
 */
public record CheckedQuery(BatchQuery query, Optional<String> digest, String shape) {
    public String name() {
        return query.name();
    }
}
