package hypercube.store;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.input.CsvOptions;
import hypercube.store.input.FileListing;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;

/**
 * A request for one new version. Tables that it does not name carry over.
 *
 * @param key if an earlier load had the same, its version is returned and nothing is loaded
 * @param sources a table may be named several times, and then gets the rows of all its paths
 * @param csv holds for all CSV files of the load
 */
public record LoadSpec(Mode mode, Optional<String> key, List<Source> sources, CsvOptions csv) {
    public enum Mode {
        REPLACE,
        /** Adds to a table with the same columns, or starts one. */
        APPEND
    }

    /**
     * A Parquet or CSV file, a folder of them, or a wildcard. Every executor must be able to read it.
     *
     * @param expected if present, the load is refused unless the path has just that many files and bytes
     */
    public record Source(String table, String path, Optional<FileListing.Size> expected) {
        public Source {
            if (!table.matches("[\\p{L}\\p{N}_-]{1,128}")) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "'%s' cannot name a table; use up to 128 letters, digits, '_' and '-'.".formatted(table));
            }
            table = table.toLowerCase(Locale.ROOT);
        }

        public Source(String table, String path) {
            this(table, path, Optional.empty());
        }

        FileListing list(Configuration hadoop) {
            FileListing listing = FileListing.of(path, hadoop);
            if (expected.isPresent() && !expected.get().equals(listing.size())) {
                throw new CodedException(
                        ErrorCode.FILE_NOT_FOUND,
                        "The cluster has %s for %s, where %s were expected. Load it again."
                                .formatted(listing.size(), path, expected.get()));
            }
            return listing;
        }
    }

    public LoadSpec {
        if (sources.isEmpty()) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A load needs at least one TABLE=PATH.");
        }
        key.ifPresent(LoadSpec::requireValidKey);
        sources = List.copyOf(sources);
    }

    public LoadSpec(Mode mode, Optional<String> key, List<Source> sources) {
        this(mode, key, sources, CsvOptions.NONE);
    }

    /** Bytes that do not decode all become U+FFFD, so different keys with such bytes would be taken for one. */
    static void requireValidKey(String key) {
        if (key.isEmpty() || key.length() > 1024) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A load's key must have 1 to 1,024 characters.");
        } else if (key.contains("\uFFFD")) {
            throw new CodedException(ErrorCode.BAD_OPTION, "The load's key '%s' is not UTF-8.".formatted(key));
        }
    }
}
