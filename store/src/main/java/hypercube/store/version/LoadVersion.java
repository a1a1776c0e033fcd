package hypercube.store.version;

import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What one load published: a snapshot of every table. Numbers start at 1, have no gaps and are never used twice.
 *
 * @param load tells the load that published this version from any that raced with it
 * @param key makes a repeat of that load return this version
 * @param tables in the order of their names
 */
public record LoadVersion(
        long number, String load, Instant publishedAt, Optional<String> key, Map<String, Snapshot> tables) {
    public LoadVersion {
        if (number < 1) {
            throw new IllegalArgumentException("Versions start at 1, not " + number);
        }
        tables = TableMap.of(tables);
    }

    /** The tables may be many, and the load stands for them. */
    @Override
    public int hashCode() {
        return Objects.hash(number, load);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof LoadVersion that
                && number == that.number
                && load.equals(that.load)
                && publishedAt.equals(that.publishedAt)
                && key.equals(that.key)
                && tables.equals(that.tables);
    }
}
