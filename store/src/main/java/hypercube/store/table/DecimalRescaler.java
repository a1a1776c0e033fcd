package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.sources.Filter;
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

    private record Task(InputPartition file, long version) implements Serializable {
        List<SnapshotContents.File> run(PartitionReaderFactory readers, DataFileWriter job) throws IOException {
            try (var rows = readers.createReader(file);
                    var writer = new RollingFileWriter(job)) {
                while (rows.next()) {
                    writer.add(rows.get(), version);
                }
                return writer.commit().files();
            }
        }
    }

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
        Set<String> unchecked = snapshots.verifier().requireSound(old.files(), old.schema());
        List<Task> tasks = new ArrayList<>();
        for (SnapshotContents.File file : old.files()) {
            var whole = List.of(new SplitPlanner.RowGroupRange(file, 0, file.bytes()));
            tasks.add(new Task(
                    FilePartitions.of(snapshots, tasks.size(), whole, any -> InternalRow.empty(), unchecked),
                    snapshots.versionOf(file)));
        }
        PartitionReaderFactory readers =
                ParquetReaderFactories.of(spark, wider, wider, new StructType(), new Filter[0]);
        DataFileWriter job = DataFileWriter.of(spark, wider, old.bytes(), disk, folder);
        List<List<SnapshotContents.File>> written = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(tasks, Math.max(1, tasks.size()))
                .map(task -> task.run(readers, job))
                .collect();
        for (int at = 0; at < tasks.size(); at++) {
            SnapshotContents.File file = old.files().get(at);
            long rows = new SnapshotContents(wider, written.get(at)).rows();
            if (rows != file.rows()) {
                throw new CodedException(
                        ErrorCode.CORRUPT_STORE,
                        "The file %s gave %,d rows, not %,d. Restore it, or load its table again."
                                .formatted(snapshots.pathOf(file), rows, file.rows()));
            }
            rewritten.put(file.name(), written.get(at));
        }
    }
}
