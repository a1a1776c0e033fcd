package hypercube.store.table;

import hypercube.store.disk.FileChecksum;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.types.StructType;

/** What a snapshot consists of. */
public record SnapshotContents(StructType schema, List<File> files) {
    /**
     * A Parquet file.
     *
     * @param name relative to the store's folder
     * @param rowGroups the offset of each row group: the places where a scan can be split
     */
    public record File(
            String name, long rows, long bytes, List<Long> rowGroups, ColumnBounds bounds, FileChecksum checksum)
            implements Serializable {}

    public long rows() {
        return files.stream().mapToLong(File::rows).sum();
    }

    /** The checksums that are known, by the files' names. */
    Map<String, FileChecksum> checksums() {
        return files.stream()
                .filter(file -> file.checksum.isKnown())
                .collect(Collectors.toMap(File::name, File::checksum));
    }

    public SnapshotContents followedBy(SnapshotContents appended) {
        return new SnapshotContents(
                schema, Stream.concat(files.stream(), appended.files.stream()).toList());
    }
}
