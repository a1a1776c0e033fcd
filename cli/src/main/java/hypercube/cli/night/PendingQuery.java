package hypercube.cli.night;

import java.util.Optional;

/**
 * A query that has been read, and is waiting to run or running.
 *
 * @param digest what it has in common with equal queries, by the gateway's word; empty if it is to run for itself
 */
record PendingQuery(String name, String analyst, String sql, Optional<String> digest) {
    PendingQuery(String name, String analyst, String sql) {
        this(name, analyst, sql, Optional.empty());
    }

    PendingQuery withDigest(Optional<String> digest) {
        return new PendingQuery(name, analyst, sql, digest);
    }
}
