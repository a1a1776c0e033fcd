package hypercube.store.table;

import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * An Iceberg manifest: an Avro file that lists a run of a table's data files. Its header has what Iceberg's entries have no
 * field for, such as the checksums. So it says all that is known of its files, and later snapshots can share it.
 *
 * @param isShareable false if it has no such header, or if the store has been moved from the paths in its entries
 */
record FileList(
        String name, long bytes, FileChecksum checksum, List<SnapshotContents.File> files, boolean isShareable) {
    /** The header's key for a JSON array, with one {@link Details} for each entry. */
    private static final String DETAILS = "hypercube.files";

    private static final ObjectMapper JSON = JsonMappers.create();

    /** The components' names are part of the stored format. */
    private record Details(FileChecksum checksum, long version, List<SnapshotContents.Part> parts) {
        static final Details NONE = new Details(FileChecksum.UNKNOWN, SnapshotContents.File.OF_ITS_LOAD, List.of());
    }

    static FileList write(StoreDisk disk, String folder, TableMetadata table, List<SnapshotContents.File> files)
            throws IOException {
        String name = folder + "/" + UUID.randomUUID() + "-m0.avro";
        var plain = new InMemoryOutputFile(name);
        try (var entries = ManifestFiles.write(table.formatVersion(), table.spec(), plain, null)) {
            files.forEach(file -> entries.add(entryOf(file, disk, table.schema())));
        }
        byte[] bytes = withDetails(plain.toByteArray(), files);
        disk.write(name, bytes);
        return new FileList(name, bytes.length, FileChecksum.of(bytes), List.copyOf(files), true);
    }

    /** Damage is a {@link RuntimeException}. */
    static FileList read(DiskFileIO io, ManifestFile manifest, TableMetadata table) {
        String name = DiskFileIO.nameOf(manifest.path());
        byte[] bytes = io.verified(name);
        try (var entries = ManifestFiles.read(manifest, io, table.specsById());
                var avro = open(bytes)) {
            byte[] header = avro.getMeta(DETAILS);
            Details[] details = header == null ? null : JSON.readValue(header, Details[].class);
            boolean isShareable = details != null;
            List<SnapshotContents.File> files = new ArrayList<>();
            for (DataFile entry : entries) {
                var file = fileOf(entry, table.schema(), details == null ? Details.NONE : details[files.size()]);
                isShareable &=
                        entry.location().equals(io.disk().path(file.name()).toString());
                files.add(file);
            }
            return new FileList(name, bytes.length, FileChecksum.of(bytes), List.copyOf(files), isShareable);
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    /** Whether the disk still has it as it was written. */
    boolean isSoundOn(StoreDisk disk) throws IOException {
        try {
            return FileChecksum.of(disk.read(name)).confirms(checksum);
        } catch (FileNotFoundException | ChecksumException | BlockMissingException damage) {
            return false;
        }
    }

    ManifestFile asManifest(StoreDisk disk) {
        long rows = files.stream().mapToLong(SnapshotContents.File::rows).sum();
        return new AppendedManifest(disk.path(name).toString(), bytes, files.size(), rows);
    }

    private static DataFileStream<Object> open(byte[] avro) throws IOException {
        return new DataFileStream<>(new ByteArrayInputStream(avro), new GenericDatumReader<>());
    }

    /** Iceberg's writer takes no further keys for the header, so its blocks are copied behind another. */
    private static byte[] withDetails(byte[] avro, List<SnapshotContents.File> files) throws IOException {
        List<Details> details = files.stream()
                .map(file -> new Details(file.checksum(), file.version(), file.parts()))
                .toList();
        var bytes = new ByteArrayOutputStream();
        try (var plain = open(avro);
                var copy = new org.apache.avro.file.DataFileWriter<>(new GenericDatumWriter<>())) {
            plain.getMetaKeys().stream()
                    .filter(key -> !org.apache.avro.file.DataFileWriter.isReservedMeta(key))
                    .forEach(key -> copy.setMeta(key, plain.getMeta(key)));
            copy.setMeta(DETAILS, JSON.writeValueAsBytes(details));
            copy.setCodec(CodecFactory.fromString(plain.getMetaString(DataFileConstants.CODEC)));
            copy.create(plain.getSchema(), bytes);
            copy.appendAllFrom(plain, false);
        }
        return bytes.toByteArray();
    }

    private static DataFile entryOf(SnapshotContents.File file, StoreDisk disk, Schema schema) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(disk.path(file.name()).toString())
                .withFormat(FileFormat.PARQUET)
                .withMetrics(file.bounds().toIceberg(file.rows(), schema))
                .withFileSizeInBytes(file.bytes())
                .withSplitOffsets(file.rowGroups())
                .build();
    }

    private static SnapshotContents.File fileOf(DataFile entry, Schema schema, Details details) {
        return new SnapshotContents.File(
                DiskFileIO.nameOf(entry.location()),
                entry.recordCount(),
                entry.fileSizeInBytes(),
                List.copyOf(entry.splitOffsets()),
                ColumnBounds.of(entry, schema),
                details.checksum(),
                details.version(),
                details.parts());
    }
}
