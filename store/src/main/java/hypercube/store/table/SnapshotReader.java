package hypercube.store.table;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;

/**
 * Reads and verifies snapshots' metadata, in every format that has been stored.
 *
 * @param known by their names, the lists that need not be read again. It gains those that are read
 */
record SnapshotReader(StoreDisk disk, Map<String, FileList> known) {
    /**
     * Iceberg has no TINYINT, SMALLINT or intervals, so the exact schema rides along. A build that knows no {@link FileList}
     * misses the schema under this name, and so refuses the snapshot instead of giving its rows wrong versions.
     */
    static final String COLUMNS = "hypercube.columns";

    static final String TRAITS = "hypercube.traits";

    /** These two belong to a snapshot whose list has no details: its schema, and each data file's version. */
    private static final String SPARK_SCHEMA = "hypercube.spark-schema";

    private static final String FILE_VERSIONS = "hypercube.file-versions";

    private static final ObjectMapper JSON = JsonMappers.create();

    /** One that takes all from the disk, and each list once. */
    SnapshotReader(StoreDisk disk) {
        this(disk, new HashMap<>());
    }

    StoredSnapshot read(Snapshot snapshot) throws IOException {
        try {
            byte[] json = readMetadata(snapshot.metadata());
            Map<String, FileChecksum> seal = SnapshotSeal.read(snapshot.metadata(), json);
            var io = new DiskFileIO(disk, seal);
            TableMetadata metadata = IcebergMetadata.parse(json);
            List<FileList> lists = metadata.currentSnapshot().dataManifests(io).stream()
                    .map(manifest -> listOf(manifest, metadata, io))
                    .toList();
            SnapshotContents table = new SnapshotContents(
                    schemaIn(metadata),
                    filesIn(
                            lists,
                            seal,
                            JSON.readValue(metadata.property(FILE_VERSIONS, "{}"), new TypeReference<>() {})),
                    traitsIn(metadata));
            if (table.rows() != snapshot.rows()) {
                throw new IllegalStateException("it lists %d rows, not %d".formatted(table.rows(), snapshot.rows()));
            }
            boolean isGuarded = !metadata.propertyAsBoolean(TableProperties.GC_ENABLED, true);
            return new StoredSnapshot(snapshot.metadata(), json, !seal.isEmpty(), isGuarded, io.seen(), lists, table);
        } catch (DiskFileIO.ReadFailure failure) {
            if (failure.getCause() instanceof ChecksumException damage) {
                throw damaged(damage);
            }
            throw failure.getCause();
        } catch (ChecksumException damage) {
            throw damaged(damage);
        } catch (RuntimeException | JsonProcessingException damage) {
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE,
                    "The snapshot %s is damaged: %s".formatted(disk.path(snapshot.metadata()), damage.getMessage()),
                    damage);
        }
    }

    /** Refuses a metadata file that is about to be written, unless a later process could read the table from it. */
    static void requireReadable(byte[] json, SnapshotContents table) {
        try {
            TableMetadata metadata = IcebergMetadata.parse(json);
            schemaIn(metadata);
            if (!traitsIn(metadata).equals(table.traits())) {
                throw new IOException("Its text has a character that is not valid Unicode.");
            }
        } catch (IOException | RuntimeException unreadable) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "The %s was not saved, since it could not be read back. %s"
                            .formatted(table.traits().kind(), unreadable.getMessage()),
                    unreadable);
        }
    }

    private static StructType schemaIn(TableMetadata metadata) {
        return (StructType) DataType.fromJson(metadata.property(COLUMNS, metadata.property(SPARK_SCHEMA, "")));
    }

    private static TableTraits traitsIn(TableMetadata metadata) throws JsonProcessingException {
        String traits = metadata.property(TRAITS, null);
        return traits == null ? TableTraits.NONE : JSON.readValue(traits, TableTraits.class);
    }

    private FileList listOf(ManifestFile manifest, TableMetadata metadata, DiskFileIO io) {
        String name = DiskFileIO.nameOf(manifest.path());
        FileList list = known.get(name);
        if (list == null || !list.checksum().confirms(io.seal().getOrDefault(name, FileChecksum.UNKNOWN))) {
            list = FileList.read(io, manifest, metadata);
            // Any other list has one snapshot, and remembering all of those could fill the heap.
            if (metadata.properties().containsKey(COLUMNS)) {
                known.put(name, list);
            }
        }
        io.seen().put(name, list.checksum());
        return list;
    }

    /** What the metadata file says of a data file outranks its list. A list's checksums count only under a seal. */
    private static List<SnapshotContents.File> filesIn(
            List<FileList> lists, Map<String, FileChecksum> seal, Map<String, Long> versions) {
        return lists.stream()
                .flatMap(list -> list.files().stream())
                .map(file -> file.with(
                        seal.isEmpty() ? FileChecksum.UNKNOWN : seal.getOrDefault(file.name(), file.checksum()),
                        versions.getOrDefault(file.name(), file.version())))
                .toList();
    }

    /** A seal outranks a checksum file, which a backup may have kept from before the file was sealed. */
    private byte[] readMetadata(String name) throws IOException {
        try {
            return disk.read(name);
        } catch (ChecksumException mismatch) {
            try (InputStream in = DiskChecksums.of(disk).open(name)) {
                byte[] json = in.readAllBytes();
                if (SnapshotSeal.read(name, json).isEmpty()) {
                    throw mismatch;
                }
                return json;
            }
        }
    }

    /** @param damage names the file */
    static CodedException damaged(IOException damage) {
        return new CodedException(ErrorCode.CORRUPT_STORE, "A snapshot is damaged: " + damage.getMessage(), damage);
    }
}
