package hypercube.store.version;

import java.time.Instant;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one load published: a snapshot of every table. Numbers start at 1, have no gaps and are never used twice.
 *
 * @param load tells the load that published this version from any that raced with it
 * @param key makes a repeat of that load return this version
 */
public record LoadVersion(
        long number, String load, Instant publishedAt, Optional<String> key, SortedMap<String, Snapshot> tables) {
    public LoadVersion {
        if (number < 1) {
            throw new IllegalArgumentException("Versions start at 1, not " + number);
        }
        tables = Collections.unmodifiableSortedMap(new TreeMap<>(tables));
    }
}
