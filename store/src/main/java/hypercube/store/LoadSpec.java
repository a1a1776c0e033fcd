package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.input.CsvOptions;
import hypercube.store.input.FileListing;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;

/**
 * A request for one new version. Tables that it does not name carry over.
 *
 * @param sources a table may be named several times, and then gets the rows of all its paths
 * @param csv holds for all CSV files of the load
 */
public record LoadSpec(Mode mode, PublishConditions conditions, List<Source> sources, CsvOptions csv) {
    public enum Mode {
        REPLACE,
        /** Adds to a table with the same columns, or starts one. */
        APPEND,
        /** The same, but the table gains the columns and the wider types that the files have. */
        EVOLVE
    }

    /**
     * A Parquet or CSV file, a folder of them, or a wildcard. Every executor must be able to read it.
     *
     * @param expected if present, the load is refused unless the path has just that many files and bytes
     */
    public record Source(String table, String path, Optional<FileListing.Size> expected) {
        public Source {
            table = TableName.valid(table);
        }

        public Source(String table, String path) {
            this(table, path, Optional.empty());
        }

        /** The listing of each of one table's sources. */
        static List<FileListing> list(List<Source> sources, Configuration hadoop) {
            List<FileListing> listings =
                    FileListing.ofAll(sources.stream().map(Source::path).toList(), hadoop);
            for (int at = 0; at < sources.size(); at++) {
                sources.get(at).requireExpected(listings.get(at));
            }
            return listings;
        }

        private void requireExpected(FileListing listing) {
            if (expected.isPresent() && !expected.get().equals(listing.size())) {
                throw new CodedException(
                        ErrorCode.FILE_NOT_FOUND,
                        "The cluster has %s for %s, where %s were expected. Load it again."
                                .formatted(listing.size(), path, expected.get()));
            }
        }
    }

    public LoadSpec {
        if (sources.isEmpty()) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A load needs at least one TABLE=PATH.");
        }
        sources = List.copyOf(sources);
    }

    public LoadSpec(Mode mode, Optional<String> key, List<Source> sources) {
        this(mode, new PublishConditions(key, Optional.empty()), sources, CsvOptions.NONE);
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
