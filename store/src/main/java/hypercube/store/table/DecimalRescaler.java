package hypercube.store.table;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StructType;

/**
 * Rewrites a table's files for a load that gives a decimal column more digits after the point. Iceberg's readers take
 * every file to have the table's scale, and so would read an old 125.50 as 1.2550.
 */
public final class DecimalRescaler {
    private final SparkSession spark;
    private final SnapshotMetadata snapshots;
    private final StoreDisk disk;
    private final String folder;

    /** By the old files' names. A load that has lost a race rewrites only what the winner has added. */
    private final Map<String, List<SnapshotContents.File>> rewritten = new HashMap<>();

    /** @param folder the load's own */
    public DecimalRescaler(SparkSession spark, SnapshotMetadata snapshots, StoreDisk disk, String folder) {
        this.spark = spark;
        this.snapshots = snapshots;
        this.disk = disk;
        this.folder = folder;
    }

    /**
     * The files that hold a table's rows under a wider schema. They are its own unless a scale has changed.
     *
     * @param wider begins with the table's columns
     */
    public List<SnapshotContents.File> filesOf(SnapshotContents table, StructType wider) throws IOException {
        if (!changesScale(table.schema(), wider)) {
            return table.files();
        }
        rewrite(table.without(rewritten.keySet()), wider);
        return table.files().stream()
                .flatMap(file -> rewritten.get(file.name()).stream())
                .toList();
    }

    private static boolean changesScale(StructType from, StructType to) {
        return IntStream.range(0, from.size())
                .anyMatch(column -> from.apply(column).dataType() instanceof DecimalType narrow
                        && to.apply(column).dataType() instanceof DecimalType wide
                        && narrow.scale() != wide.scale());
    }

    private void rewrite(SnapshotContents old, StructType wider) throws IOException {
        List<List<SnapshotContents.File>> written = new FileCopier(spark, snapshots)
                .copy(
                        old.files().stream().map(List::of).toList(),
                        old.schema(),
                        DataFileWriter.of(spark, wider, old.bytes(), disk, folder));
        for (int at = 0; at < written.size(); at++) {
            rewritten.put(old.files().get(at).name(), written.get(at));
        }
    }
}
