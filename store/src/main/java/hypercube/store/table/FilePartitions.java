package hypercube.store.table;

import hypercube.store.disk.BlockHosts;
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
import scala.collection.immutable.Map;
import scala.collection.immutable.Map$;

/** Describes a task's row groups to the readers of {@link ParquetReaderFactories}. */
public final class FilePartitions {
    private final SnapshotMetadata snapshots;
    private final Function<FileSlice, InternalRow> hidden;
    private final Set<String> unchecked;

    /** What all the ranges of a slice share. They follow each other, and a large table has dozens for each slice. */
    private record Source(
            FileSlice slice, InternalRow hidden, SparkPath path, BlockHosts hosts, Map<String, Object> verified) {}

    private Source latest;

    /**
     * @param hidden gives a slice's values of the constant columns
     * @param unchecked the sound files whose checksum files are wrong
     */
    public FilePartitions(SnapshotMetadata snapshots, Function<FileSlice, InternalRow> hidden, Set<String> unchecked) {
        this.snapshots = snapshots;
        this.hidden = hidden;
        this.unchecked = unchecked;
    }

    public FilePartition of(int index, List<SplitPlanner.RowGroupRange> ranges) throws IOException {
        List<PartitionedFile> files = new ArrayList<>();
        for (SplitPlanner.RowGroupRange range : ranges) {
            if (latest == null || latest.slice != range.slice()) {
                latest = sourceOf(range.slice());
            }
            files.add(new PartitionedFile(
                    latest.hidden,
                    latest.path,
                    range.start(),
                    range.end() - range.start(),
                    latest.hosts.at((range.start() + range.end()) / 2),
                    0,
                    range.file().bytes(),
                    latest.verified));
        }
        return new FilePartition(index, files.toArray(PartitionedFile[]::new));
    }

    private Source sourceOf(FileSlice slice) throws IOException {
        Path path = snapshots.pathOf(slice.file());
        return new Source(
                slice,
                hidden.apply(slice),
                SparkPath.fromPath(
                        unchecked.contains(slice.file().name()) ? UncheckedLocalFileSystem.pathOf(path) : path),
                snapshots.hostsOf(slice.file()),
                snapshots
                        .verifier()
                        .asVerified(slice.file())
                        .map(VerifiedFile::asMetadata)
                        .orElse(Map$.MODULE$.empty()));
    }
}
