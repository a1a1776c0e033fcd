package hypercube.store.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.UncheckedExecutionException;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.BlockHosts;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and reads snapshots as Iceberg metadata. A snapshot has no ancestors. It shares most of its {@link FileList}s with
 * its predecessor, just as it shares data files, so any version can expire without the others noticing.
 */
public final class SnapshotMetadata {
    private static final ObjectMapper JSON = JsonMappers.create();
    private static final int CACHED_SNAPSHOTS = 256;
    private static final int CACHED_SIZES = 100_000;
    private static final int CACHED_FOLDERS = 4096;
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotMetadata.class);

    private final StoreDisk disk;
    private final VersionHistory history;
    private final DiskChecksums checksums;
    private final DataFileVerifier verifier;
    private final Lock migration = new ReentrantLock();
    private final AtomicLong restoresSeen = new AtomicLong();
    /** If one of these lacks checksums, reading it is no reason to migrate again. */
    private volatile Set<Snapshot> migrated = Set.of();

    /** @param newest the greatest version of its rows, or negative until that is asked for */
    private record Listed(SnapshotContents contents, List<FileList> lists, AtomicLong newest) {
        Listed(SnapshotContents contents, List<FileList> lists) {
            this(contents, lists, new AtomicLong(-1));
        }
    }

    private final Map<Snapshot, Listed> contents = Collections.synchronizedMap(new LRUMap<>(CACHED_SNAPSHOTS));

    private final Map<Snapshot, Long> sizes = Collections.synchronizedMap(new LRUMap<>(CACHED_SIZES, 16));

    /** Those of the snapshots in {@link #contents}, by their names. */
    private final Map<String, FileList> lists = new MapMaker().weakValues().makeMap();

    private final Cache<String, Map<String, BlockHosts>> hosts =
            CacheBuilder.newBuilder().maximumSize(CACHED_FOLDERS).build();

    public SnapshotMetadata(StoreDisk disk, VersionHistory history) {
        this.disk = disk;
        this.history = history;
        this.checksums = DiskChecksums.of(disk);
        this.verifier = new DataFileVerifier(disk, checksums);
    }

    public boolean areOnHdfs() {
        return disk.isHdfs();
    }

    /** @param predecessor its files must outlast the new snapshot's publication, as those of the latest version do */
    public Snapshot write(String folder, SnapshotContents table, Optional<Snapshot> predecessor) throws IOException {
        List<FileList> earlier = predecessor.isEmpty() ? List.of() : listsOf(predecessor.get(), table.schema());
        Schema schema = IcebergSchema.of(table.schema());
        var io = new DiskFileIO(disk, Map.of());
        Map<String, String> properties = new HashMap<>(IcebergSchema.propertiesFor(schema));
        properties.put(SnapshotReader.COLUMNS, table.schema().json());
        properties.put(SnapshotReader.TRAITS, JSON.writeValueAsString(table.traits()));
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
        List<FileList> own = writeLists(folder, head.current(), table.files(), earlier);
        for (FileList list : own) {
            append.appendManifest(list.asManifest(disk));
            io.seen().put(list.name(), list.checksum());
        }
        try {
            append.commit();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
        Snapshot snapshot = Snapshot.in(folder, table.rows(), table.traits().shared());
        byte[] json = TableMetadataParser.toJson(head.current()).getBytes(UTF_8);
        byte[] sealed = SnapshotSeal.add(snapshot.metadata(), json, io.seen());
        SnapshotReader.requireReadable(sealed, table);
        disk.write(snapshot.metadata(), sealed);
        contents.put(snapshot, new Listed(table, own));
        return snapshot;
    }

    public SnapshotContents read(Snapshot snapshot) throws IOException {
        return listed(snapshot).contents();
    }

    /** Empty if the snapshot is damaged, for work that one such snapshot must not stop. */
    public Optional<SnapshotContents> readUnlessDamaged(Snapshot snapshot) throws IOException {
        try {
            return Optional.of(read(snapshot));
        } catch (CodedException failure) {
            if (failure.code() != ErrorCode.CORRUPT_STORE) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** The bytes of a snapshot's files and the characters of its text, or 0 if it is damaged. Many are remembered. */
    public long sizeOf(Snapshot snapshot) throws IOException {
        Long known = sizes.get(snapshot);
        if (known != null) {
            return known;
        }
        Optional<Long> size = readUnlessDamaged(snapshot)
                .map(table -> table.bytes() + table.traits().characters());
        size.ifPresent(found -> sizes.put(snapshot, found));
        return size.orElse(0L);
    }

    private Listed listed(Snapshot snapshot) throws IOException {
        long restores = history.restoresSeen();
        if (restoresSeen.getAndSet(restores) != restores) {
            contents.clear();
            lists.clear();
            migrated = Set.of();
        }
        Listed table = contents.get(snapshot);
        if (table == null) {
            try {
                var reader = new SnapshotReader(disk, lists);
                StoredSnapshot stored = reader.read(snapshot);
                if (!stored.hasAllChecksums() && !migrated.contains(snapshot) && migrateUnlessBusy()) {
                    stored = reader.read(snapshot);
                }
                table = new Listed(stored.contents(), stored.lists());
            } catch (FileNotFoundException missing) {
                // The files of a version that has expired are missing by right.
                if (history.readable().stream()
                        .anyMatch(version -> version.tables().containsValue(snapshot))) {
                    throw SnapshotReader.damaged(missing);
                }
                throw missing;
            }
            contents.put(snapshot, table);
        }
        return table;
    }

    /** Every file that a snapshot needs, its metadata included. */
    public Set<String> filesOf(Snapshot snapshot) throws IOException {
        return fileFinder().apply(snapshot);
    }

    /** Does what {@link #filesOf} does, and reads a list only once, however many snapshots share it. */
    public IOFunction<Snapshot, Set<String>> fileFinder() {
        var reader = new SnapshotReader(disk);
        return snapshot -> reader.read(snapshot).checksums().keySet();
    }

    /** Gives an action that adds the same files of a snapshot, each with the checksum that a copy of it must have. */
    public IOConsumer<Snapshot> checksumCollector(Map<String, FileChecksum> files) {
        var reader = new SnapshotReader(disk);
        return snapshot -> {
            try {
                StoredSnapshot stored = reader.read(snapshot);
                files.putAll(Maps.filterValues(stored.checksums(), FileChecksum::isKnown));
                for (SnapshotContents.File file : stored.contents().files()) {
                    if (!files.containsKey(file.name())) {
                        files.put(
                                file.name(),
                                verifier.establish(file, stored.contents().schema()));
                    }
                }
            } catch (FileNotFoundException missing) {
                throw SnapshotReader.damaged(missing);
            }
        };
    }

    /**
     * Runs the {@link ChecksumMigration}, after any that this process is running, and says whether it ran to its end. A
     * failure is only logged, since the store can be used as it is.
     */
    public boolean addMissingChecksums() {
        migration.lock();
        return migrateAndUnlock();
    }

    /** A query does not wait for another's migration. */
    private boolean migrateUnlessBusy() {
        return migration.tryLock() && migrateAndUnlock();
    }

    private boolean migrateAndUnlock() {
        try {
            migrated = Set.copyOf(
                    new ChecksumMigration(history, new SnapshotReader(disk)::read, verifier, checksums).run());
            contents.clear();
            lists.clear();
            return true;
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Cannot record the checksums of {}; will try again", disk.root(), failure);
            return false;
        } finally {
            migration.unlock();
        }
    }

    /** The version that added the rows of a published file's slice. */
    public long versionOf(FileSlice slice) throws IOException {
        return slice.version() == SnapshotContents.File.OF_ITS_LOAD
                ? history.numberOf(slice.file().load())
                : slice.version();
    }

    /** The greatest version of a published snapshot's rows, or 0. It is remembered, since planning asks for it often. */
    public long newestIn(Snapshot snapshot) throws IOException {
        Listed table = listed(snapshot);
        if (table.newest().get() < 0) {
            long newest = 0;
            for (FileSlice slice : table.contents().slices()) {
                newest = Math.max(newest, versionOf(slice));
            }
            table.newest().set(newest);
        }
        return table.newest().get();
    }

    public DataFileVerifier verifier() {
        return verifier;
    }

    public Path pathOf(SnapshotContents.File file) {
        return disk.path(file.name());
    }

    /** Where the file was when this process first asked. It is only a hint, so it may be stale. */
    public BlockHosts hostsOf(SnapshotContents.File file) throws IOException {
        Path path = new Path(file.name());
        String folder = path.getParent().toString();
        try {
            // Scans that are planned together wait for one listing.
            return hosts.get(folder, () -> disk.hosts(folder)).getOrDefault(path.getName(), BlockHosts.NONE);
        } catch (ExecutionException | UncheckedExecutionException failed) {
            if (!(failed.getCause() instanceof InterruptedIOException)) {
                Throwables.throwIfUnchecked(failed.getCause());
                throw (IOException) failed.getCause();
            }
            // The listing may have been another thread's.
            return disk.hosts(folder).getOrDefault(path.getName(), BlockHosts.NONE);
        }
    }

    /** The lists that a successor with these columns may share. */
    private List<FileList> listsOf(Snapshot snapshot, StructType schema) throws IOException {
        Listed listed = listed(snapshot);
        return listed.contents().schema().equals(schema) ? listed.lists() : List.of();
    }

    /** A list that has been damaged since it was read is written again, so that a new version never begins unreadable. */
    private List<FileList> writeLists(
            String folder, TableMetadata table, List<SnapshotContents.File> files, List<FileList> earlier)
            throws IOException {
        List<FileList> own = new ArrayList<>();
        for (FileListPlanner.Run run : FileListPlanner.runsOf(files, earlier)) {
            FileList list = run.existing().isPresent() && run.existing().get().isSoundOn(disk)
                    ? run.existing().get()
                    : FileList.write(disk, folder, table, files.subList(run.from(), run.to()));
            lists.put(list.name(), list);
            own.add(list);
        }
        return own;
    }
}
