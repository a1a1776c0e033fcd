package hypercube.store.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and reads snapshots as Iceberg metadata. Each lists all of its files and has no ancestors, so it takes three
 * reads however many appends led to it, and any version can expire without the others noticing.
 */
public final class SnapshotMetadata {
    /** Iceberg has no TINYINT, SMALLINT or intervals, so the exact schema rides along. */
    private static final String SPARK_SCHEMA = "hypercube.spark-schema";

    /** For each data file's name, the version that added its rows. */
    private static final String FILE_VERSIONS = "hypercube.file-versions";

    private static final String TRAITS = "hypercube.traits";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int CACHED_SNAPSHOTS = 256;
    private static final int CACHED_FOLDERS = 4096;
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotMetadata.class);

    private final StoreDisk disk;
    private final VersionHistory history;
    private final DiskChecksums checksums;
    private final DataFileVerifier verifier;
    private final AtomicBoolean isMigrating = new AtomicBoolean();
    private final AtomicLong restoresSeen = new AtomicLong();
    /** If one of these lacks checksums, reading it is no reason to migrate again. */
    private volatile Set<Snapshot> migrated = Set.of();

    private final Map<Snapshot, SnapshotContents> contents =
            Collections.synchronizedMap(new LRUMap<>(CACHED_SNAPSHOTS));
    private final Map<String, Map<String, String[]>> hosts = Collections.synchronizedMap(new LRUMap<>(CACHED_FOLDERS));

    public SnapshotMetadata(StoreDisk disk, VersionHistory history) {
        this.disk = disk;
        this.history = history;
        this.checksums = DiskChecksums.of(disk);
        this.verifier = new DataFileVerifier(disk, checksums);
    }

    public Snapshot write(String folder, SnapshotContents table) throws IOException {
        Schema schema = IcebergSchema.of(table.schema());
        var io = new DiskFileIO(disk, Map.of());
        Map<String, String> properties = new HashMap<>(IcebergSchema.propertiesFor(schema));
        properties.put(SPARK_SCHEMA, table.schema().json());
        properties.put(FILE_VERSIONS, JSON.writeValueAsString(table.versions()));
        properties.put(TRAITS, JSON.writeValueAsString(table.traits()));
        UncataloguedTable head = new UncataloguedTable(
                io,
                TableMetadata.newTableMetadata(
                        schema, PartitionSpec.unpartitioned(), disk.path(folder).toString(), properties));
        BaseTable iceberg = new BaseTable(head, folder);
        iceberg.updateProperties()
                .set(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        NameMappingParser.toJson(MappingUtil.create(iceberg.schema())))
                .commit();
        AppendFiles append = iceberg.newFastAppend();
        table.files().forEach(file -> append.appendFile(dataFile(file, iceberg.schema())));
        try {
            append.commit();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
        Snapshot snapshot = Snapshot.in(folder, table.rows(), table.traits().shared());
        byte[] json = TableMetadataParser.toJson(head.current()).getBytes(UTF_8);
        var unsealed = new StoredSnapshot(snapshot.metadata(), json, false, io.seen(), table);
        disk.write(snapshot.metadata(), unsealed.sealedWith(table.checksums()));
        contents.put(snapshot, table);
        return snapshot;
    }

    public SnapshotContents read(Snapshot snapshot) throws IOException {
        long restores = history.restoresSeen();
        if (restoresSeen.getAndSet(restores) != restores) {
            contents.clear();
            migrated = Set.of();
        }
        SnapshotContents table = contents.get(snapshot);
        if (table == null) {
            try {
                StoredSnapshot stored = readStored(snapshot);
                if (!stored.hasAllChecksums() && !migrated.contains(snapshot) && addMissingChecksums()) {
                    stored = readStored(snapshot);
                }
                table = stored.contents();
            } catch (FileNotFoundException missing) {
                // The files of a version that has expired are missing by right.
                if (history.readable().stream()
                        .anyMatch(version -> version.tables().containsValue(snapshot))) {
                    throw damaged(missing);
                }
                throw missing;
            }
            contents.put(snapshot, table);
        }
        return table;
    }

    /** Every file that a snapshot needs, its metadata included. */
    public Set<String> filesOf(Snapshot snapshot) throws IOException {
        return checksumsOf(readStored(snapshot)).keySet();
    }

    /** Adds the same files, each with the checksum that a copy of it must have. */
    public void addChecksumsForCopy(Snapshot snapshot, Map<String, FileChecksum> files) throws IOException {
        try {
            StoredSnapshot stored = readStored(snapshot);
            files.putAll(Maps.filterValues(checksumsOf(stored), FileChecksum::isKnown));
            for (SnapshotContents.File file : stored.contents().files()) {
                if (!files.containsKey(file.name())) {
                    files.put(
                            file.name(),
                            verifier.establish(file, stored.contents().schema()));
                }
            }
        } catch (FileNotFoundException missing) {
            throw damaged(missing);
        }
    }

    private static Map<String, FileChecksum> checksumsOf(StoredSnapshot stored) {
        Map<String, FileChecksum> files = new HashMap<>(stored.lists());
        files.put(stored.name(), FileChecksum.of(stored.json()));
        stored.contents().files().forEach(file -> files.put(file.name(), file.checksum()));
        return files;
    }

    /**
     * Runs the {@link ChecksumMigration} unless this process is doing so, and says whether it ran to its end. A failure is
     * only logged, since the store can be used as it is.
     */
    public boolean addMissingChecksums() {
        if (isMigrating.getAndSet(true)) {
            return false;
        }
        try {
            migrated = Set.copyOf(new ChecksumMigration(history, this::readStored, verifier, checksums).run());
            contents.clear();
            return true;
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Cannot record the checksums of {}; will try again", disk.root(), failure);
            return false;
        } finally {
            isMigrating.set(false);
        }
    }

    /** The version that added the rows of a published file. */
    public long versionOf(SnapshotContents.File file) throws IOException {
        return file.version() == SnapshotContents.File.OF_ITS_LOAD ? history.numberOf(file.load()) : file.version();
    }

    public DataFileVerifier verifier() {
        return verifier;
    }

    public Path pathOf(SnapshotContents.File file) {
        return disk.path(file.name());
    }

    /** Where the file was when this process first asked. It is only a hint, so it may be stale. */
    public String[] hostsOf(SnapshotContents.File file) throws IOException {
        Path path = new Path(file.name());
        String folder = path.getParent().toString();
        Map<String, String[]> inFolder = hosts.get(folder);
        if (inFolder == null) {
            inFolder = disk.hosts(folder);
            hosts.put(folder, inFolder);
        }
        return inFolder.getOrDefault(path.getName(), new String[0]);
    }

    private StoredSnapshot readStored(Snapshot snapshot) throws IOException {
        try {
            byte[] json = readMetadata(snapshot.metadata());
            Map<String, FileChecksum> seal = SnapshotSeal.read(snapshot.metadata(), json);
            var io = new DiskFileIO(disk, seal);
            TableMetadata metadata = IcebergMetadata.parse(json);
            Map<String, Long> versions =
                    JSON.readValue(metadata.property(FILE_VERSIONS, "{}"), new TypeReference<>() {});
            List<SnapshotContents.File> files = new ArrayList<>();
            for (ManifestFile manifest : metadata.currentSnapshot().dataManifests(io)) {
                try (var entries = ManifestFiles.read(manifest, io, metadata.specsById())) {
                    entries.forEach(entry -> files.add(file(entry, metadata.schema(), seal, versions)));
                }
            }
            String traits = metadata.property(TRAITS, null);
            SnapshotContents table = new SnapshotContents(
                    (StructType) DataType.fromJson(metadata.property(SPARK_SCHEMA, "")),
                    files,
                    traits == null ? TableTraits.NONE : JSON.readValue(traits, TableTraits.class));
            if (table.rows() != snapshot.rows()) {
                throw new IllegalStateException("it lists %d rows, not %d".formatted(table.rows(), snapshot.rows()));
            }
            return new StoredSnapshot(snapshot.metadata(), json, !seal.isEmpty(), io.seen(), table);
        } catch (DiskFileIO.ReadFailure failure) {
            if (failure.getCause() instanceof ChecksumException damage) {
                throw damaged(damage);
            }
            throw failure.getCause();
        } catch (ChecksumException damage) {
            throw damaged(damage);
        } catch (RuntimeException damage) {
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE,
                    "The snapshot %s is damaged: %s".formatted(disk.path(snapshot.metadata()), damage.getMessage()),
                    damage);
        }
    }

    /** A seal outranks a checksum file, which a backup may have kept from before the file was sealed. */
    private byte[] readMetadata(String name) throws IOException {
        try {
            return disk.read(name);
        } catch (ChecksumException mismatch) {
            try (InputStream in = checksums.open(name)) {
                byte[] json = in.readAllBytes();
                if (SnapshotSeal.read(name, json).isEmpty()) {
                    throw mismatch;
                }
                return json;
            }
        }
    }

    /** @param damage names the file */
    private static CodedException damaged(IOException damage) {
        return new CodedException(ErrorCode.CORRUPT_STORE, "A snapshot is damaged: " + damage.getMessage(), damage);
    }

    private DataFile dataFile(SnapshotContents.File file, Schema schema) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(pathOf(file).toString())
                .withFormat(FileFormat.PARQUET)
                .withMetrics(file.bounds().toIceberg(file.rows(), schema))
                .withFileSizeInBytes(file.bytes())
                .withSplitOffsets(file.rowGroups())
                .build();
    }

    private static SnapshotContents.File file(
            DataFile entry, Schema schema, Map<String, FileChecksum> seal, Map<String, Long> versions) {
        String name = DiskFileIO.nameOf(entry.location());
        return new SnapshotContents.File(
                name,
                entry.recordCount(),
                entry.fileSizeInBytes(),
                List.copyOf(entry.splitOffsets()),
                ColumnBounds.of(entry, schema),
                seal.getOrDefault(name, FileChecksum.UNKNOWN),
                versions.getOrDefault(name, SnapshotContents.File.OF_ITS_LOAD));
    }
}
