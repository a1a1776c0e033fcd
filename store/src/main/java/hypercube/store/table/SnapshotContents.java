package hypercube.store.table;

import hypercube.store.disk.FileChecksum;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.types.StructType;

/** What a snapshot consists of. */
public record SnapshotContents(StructType schema, List<File> files, TableTraits traits) {
    /** No write checks a NOT NULL, so none may be believed. */
    public SnapshotContents {
        schema = schema.asNullable();
    }

    public SnapshotContents(StructType schema, List<File> files) {
        this(schema, files, TableTraits.NONE);
    }

    /**
     * A Parquet file.
     *
     * @param name relative to the store's folder
     * @param rowGroups the offset of each row group: the places where a scan can be split
     * @param version the one that added its rows, though a later one may have written the file; the newest, if it has parts
     * @param parts none if one version added all of its rows
     */
    public record File(
            String name,
            long rows,
            long bytes,
            List<Long> rowGroups,
            ColumnBounds bounds,
            FileChecksum checksum,
            long version,
            List<Part> parts)
            implements Serializable {
        /** In place of a version that is not recorded: that of the load in whose folder the file lies. */
        public static final long OF_ITS_LOAD = 0;

        public File(
                String name,
                long rows,
                long bytes,
                List<Long> rowGroups,
                ColumnBounds bounds,
                FileChecksum checksum,
                long version) {
            this(name, rows, bytes, rowGroups, bounds, checksum, version, List.of());
        }

        /** They cover the file in its order, and each has the rows of one version. */
        public List<FileSlice> slices() {
            if (parts.isEmpty()) {
                return List.of(new FileSlice(this, version, rows, 0, rowGroups.size(), bounds));
            }
            List<FileSlice> slices = new ArrayList<>();
            int group = 0;
            for (Part part : parts) {
                slices.add(new FileSlice(this, part.version, part.rows, group, group + part.rowGroups, part.bounds));
                group += part.rowGroups;
            }
            return slices;
        }

        public String load() {
            return name.split("/")[1];
        }

        File with(FileChecksum other, long number) {
            return other.equals(checksum) && number == version
                    ? this
                    : new File(name, rows, bytes, rowGroups, bounds, other, number, parts);
        }
    }

    /** The next row groups of a file, whose rows one version added. The components' names are part of the stored format. */
    public record Part(long version, long rows, int rowGroups, ColumnBounds bounds) implements Serializable {}

    public List<FileSlice> slices() {
        return files.stream().flatMap(file -> file.slices().stream()).toList();
    }

    public long rows() {
        return files.stream().mapToLong(File::rows).sum();
    }

    /** The checksums that are known, by the files' names. */
    Map<String, FileChecksum> checksums() {
        return files.stream()
                .filter(file -> file.checksum.isKnown())
                .collect(Collectors.toMap(File::name, File::checksum));
    }

    public Set<String> fileNames() {
        return files.stream().map(File::name).collect(Collectors.toSet());
    }

    public long bytes() {
        return files.stream().mapToLong(File::bytes).sum();
    }

    /** Records the version for the rows that this load adds. */
    public SnapshotContents publishedAs(String load, long number) {
        return with(files.stream()
                .map(file -> file.version == File.OF_ITS_LOAD && file.load().equals(load)
                        ? file.with(file.checksum, number)
                        : file)
                .toList());
    }

    public SnapshotContents without(Set<String> names) {
        return with(files.stream().filter(file -> !names.contains(file.name)).toList());
    }

    public SnapshotContents followedBy(List<File> appended) {
        return with(Stream.concat(files.stream(), appended.stream()).toList());
    }

    public SnapshotContents with(TableTraits others) {
        return new SnapshotContents(schema, files, others);
    }

    private SnapshotContents with(List<File> others) {
        return new SnapshotContents(schema, others, traits);
    }
}
