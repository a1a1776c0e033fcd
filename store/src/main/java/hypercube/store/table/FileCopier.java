package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;

/** Copies the rows of data files into new ones, on the executors. Every row keeps its version. */
public record FileCopier(SparkSession spark, SnapshotMetadata snapshots) {
    private record Source(InputPartition slice, long version, long rows, String path) implements Serializable {}

    private record Task(List<Source> sources) implements Serializable {
        List<SnapshotContents.File> run(PartitionReaderFactory readers, DataFileWriter job) throws IOException {
            try (var writer = new RollingFileWriter(job)) {
                for (Source source : sources) {
                    long copied = 0;
                    try (var rows = readers.createReader(source.slice)) {
                        for (; rows.next(); copied++) {
                            writer.add(rows.get(), source.version);
                        }
                    }
                    if (copied != source.rows) {
                        throw new CodedException(
                                ErrorCode.CORRUPT_STORE,
                                "The file %s gave %,d rows, not %,d. Restore it, or load its table again."
                                        .formatted(source.path, copied, source.rows));
                    }
                }
                return writer.commit().files();
            }
        }
    }

    /**
     * For each group of files, the new files that hold just its rows, in the order of their versions.
     *
     * @param stored the columns of the files' table. The job's may be wider
     */
    public List<List<SnapshotContents.File>> copy(
            List<List<SnapshotContents.File>> groups, StructType stored, DataFileWriter job) throws IOException {
        Set<String> unchecked = snapshots
                .verifier()
                .requireSound(groups.stream().flatMap(List::stream).toList(), stored);
        List<Task> tasks = new ArrayList<>();
        var partitions = new FilePartitions(snapshots, any -> InternalRow.empty(), unchecked);
        for (List<SnapshotContents.File> group : groups) {
            List<Source> sources = new ArrayList<>();
            for (FileSlice slice : new SnapshotContents(stored, group).slices()) {
                var whole = List.of(new SplitPlanner.RowGroupRange(slice, slice.start(), slice.end()));
                sources.add(new Source(
                        partitions.of(tasks.size(), whole),
                        snapshots.versionOf(slice),
                        slice.rows(),
                        snapshots.pathOf(slice.file()).toString()));
            }
            sources.sort(Comparator.comparingLong(Source::version));
            tasks.add(new Task(sources));
        }
        PartitionReaderFactory readers = ParquetReaderFactories.of(
                spark, snapshots.areOnHdfs(), job.schema(), job.schema(), new StructType(), new Filter[0]);
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(tasks, Math.max(1, tasks.size()))
                .map(task -> task.run(readers, job))
                .collect();
    }
}
