package hypercube.store.table;

import java.util.Map;

/** How Parquet is read, both a load's input and the store's own files. */
public final class ReaderSettings {
    public static final Map<String, String> STRICT = Map.of(
            // No session may turn a lost or damaged file into a smaller or different answer.
            "ignoreMissingFiles", "false",
            "ignoreCorruptFiles", "false",
            "parquet.page.verify-checksum.enabled", "true",
            // To skip pages, Spark must skip single values of other columns, which it cannot do for wide decimals.
            "parquet.filter.columnindex.enabled", "false",
            // A vectored read of a local file waits for the JVM's common pool, which may be waiting for the read.
            "parquet.hadoop.vectored.io.enabled", "false");

    private ReaderSettings() {}
}
