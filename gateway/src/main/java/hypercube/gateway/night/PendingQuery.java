package hypercube.gateway.night;

import java.util.Optional;

/**
 * A query that has been read, and is waiting to run or running.
 *
 * @param digest what it has in common with equal queries, by the gateway's word; empty if it is to run for itself
 * @param weight the gateway's guess at its work
 */
public record PendingQuery(String name, String sql, Optional<String> digest, double weight) {
    public PendingQuery(String name, String sql) {
        this(name, sql, Optional.empty(), 0);
    }

    /** The first-level folder. Files outside any folder count as one analyst's. */
    public static String analystOf(String name) {
        return name.contains("/") ? name.substring(0, name.indexOf('/')) : ".";
    }

    public String analyst() {
        return analystOf(name);
    }

    /** A short text that is equal for queries that differ only in their constants. */
    public String shape() {
        return QueryTemplate.digestOf(sql);
    }

    public PendingQuery checked(Optional<String> digest, double weight) {
        return new PendingQuery(name, sql, digest, weight);
    }
}
