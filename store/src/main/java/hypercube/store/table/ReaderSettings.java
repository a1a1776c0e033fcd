package hypercube.store.table;

import java.util.Map;

/** How Parquet is read, both a load's input and the store's own files. */
public final class ReaderSettings {
    public static final Map<String, String> STRICT = Map.of(
            // No session may turn a lost or damaged file into a smaller or different answer.
            "ignoreMissingFiles", "false",
            "ignoreCorruptFiles", "false",
            "parquet.page.verify-checksum.enabled", "true",
            // On, a filter skips pages too, a gain that we have not measured. To skip pages, Spark must skip single
            // values of other columns, which it cannot do for wide decimals. Turn it on when Spark can; see
            // journal/bugs/filter-fails-over-decimal-arrays.md.
            "parquet.filter.columnindex.enabled", "false",
            // On, only the needed ranges are asked for, which halves a DataNode's work, so a store on HDFS has it on. A
            // vectored read of a local file waits for the JVM's common pool, which may be waiting for the read. Turn
            // it on for all when Parquet no longer does that; see journal/decisions/load-versions.md.
            "parquet.hadoop.vectored.io.enabled", "false");

    private ReaderSettings() {}
}
