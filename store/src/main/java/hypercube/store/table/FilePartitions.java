package hypercube.store.table;

import hypercube.store.disk.UncheckedLocalFileSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.hadoop.fs.Path;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import scala.collection.immutable.Map$;

/** Describes a task's row groups to the readers of {@link ParquetReaderFactories}. */
public final class FilePartitions {
    private FilePartitions() {}

    /**
     * @param hidden gives a slice's values of the constant columns
     * @param unchecked the sound files whose checksum files are wrong
     */
    public static FilePartition of(
            SnapshotMetadata snapshots,
            int index,
            List<SplitPlanner.RowGroupRange> ranges,
            Function<FileSlice, InternalRow> hidden,
            Set<String> unchecked)
            throws IOException {
        List<PartitionedFile> files = new ArrayList<>();
        for (SplitPlanner.RowGroupRange range : ranges) {
            Path path = snapshots.pathOf(range.file());
            files.add(new PartitionedFile(
                    hidden.apply(range.slice()),
                    SparkPath.fromPath(
                            unchecked.contains(range.file().name()) ? UncheckedLocalFileSystem.pathOf(path) : path),
                    range.start(),
                    range.end() - range.start(),
                    snapshots.hostsOf(range.file()),
                    0,
                    range.file().bytes(),
                    Map$.MODULE$.empty()));
        }
        return new FilePartition(index, files.toArray(PartitionedFile[]::new));
    }
}
