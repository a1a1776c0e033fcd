package hypercube.store;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A request for one new version. Tables that it does not name carry over.
 *
 * @param key if an earlier load had the same, its version is returned and nothing is loaded
 * @param sources a table may be named several times, and then gets the rows of all its paths
 */
public record LoadSpec(Mode mode, Optional<String> key, List<Source> sources) {
    public enum Mode {
        REPLACE,
        /** Adds to a table with the same columns, or starts one. */
        APPEND
    }

    /** A Parquet or CSV file, a folder of them, or a wildcard. Every executor must be able to read it. */
    public record Source(String table, String path) {
        public Source {
            if (!table.matches("[\\p{L}\\p{N}_-]{1,128}")) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "'%s' cannot name a table; use up to 128 letters, digits, '_' and '-'.".formatted(table));
            }
            table = table.toLowerCase(Locale.ROOT);
        }
    }

    public LoadSpec {
        if (sources.isEmpty()) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A load needs at least one TABLE=PATH.");
        }
        if (key.filter(text -> text.isEmpty() || text.length() > 1024).isPresent()) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A load's key must have 1 to 1,024 characters.");
        }
        sources = List.copyOf(sources);
    }
}
