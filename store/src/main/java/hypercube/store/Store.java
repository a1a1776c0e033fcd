package hypercube.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.layout.LayoutDesign;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.StoreDisk;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.LayoutDesignFile;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.ManifestPacker;
import hypercube.store.version.PublishQueue;
import hypercube.store.version.Snapshot;
import hypercube.store.version.TableLifetimes;
import hypercube.store.version.VersionHistory;
import hypercube.store.version.VersionPin;
import hypercube.store.version.VersionPins;
import hypercube.store.version.WholeCopies;
import hypercube.store.version.WriterFence;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tables in numbered, immutable versions, in a local folder or on HDFS. Any number of threads and processes may use one
 * store at once. Failures are {@link CodedException}s.
 */
public final class Store {
    /** The Hadoop setting for how long a dead process's pins and half-done loads are respected. */
    public static final String LEASE_SECONDS = "hypercube.lease.seconds";

    /** A slow writer holds up the others of its process for this fraction of a lease: ten seconds, by default. */
    private static final int HOLDS_IN_A_LEASE = 30;

    private static final int SAMPLED_SNAPSHOTS = 8;
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);
    private static final Map<Path, Store> OPEN = new ConcurrentHashMap<>();

    private final StoreDisk disk;
    private final VersionHistory history;
    private final Leases leases;
    private final VersionPins pins;
    private final WriterFence fence;
    private final TableLifetimes lifetimes;

    /** These need Iceberg's classes. A site's own Spark may lack them, and then only asks whether the store is empty. */
    private final Supplier<SnapshotMetadata> snapshots;

    private final Supplier<OrphanFileCollector> collector;
    private final Supplier<VersionPublisher> publisher;

    Store(StoreDisk disk, Duration leaseTerm) {
        this.disk = disk;
        this.history = new VersionHistory(disk);
        this.leases = new Leases(disk, leaseTerm);
        this.pins = new VersionPins(history, leases);
        this.fence = new WriterFence(disk);
        this.lifetimes = new TableLifetimes(history);
        this.snapshots = Suppliers.memoize(() -> new SnapshotMetadata(disk, history));
        var queue = new PublishQueue(leaseTerm.dividedBy(HOLDS_IN_A_LEASE));
        this.publisher = Suppliers.memoize(
                () -> new VersionPublisher(disk, history, leases, pins, snapshots.get(), fence, queue));
        this.collector = Suppliers.memoize(() -> new OrphanFileCollector(disk, history, pins, snapshots.get()));
    }

    /** The store at a path or URL. A process has one for each, so that all of its sessions share the caches. */
    public static Store at(String root, Configuration hadoop) {
        StoreDisk disk = StoreDisk.at(root, hadoop);
        return OPEN.computeIfAbsent(
                disk.root(),
                path -> new Store(
                        disk, Duration.ofSeconds(hadoop.getTimeDuration(LEASE_SECONDS, 300, TimeUnit.SECONDS))));
    }

    /**
     * Publishes one version, and returns only once it is durable. After a failure nothing has changed, unless its code is
     * OUTCOME_UNKNOWN.
     */
    public LoadVersion load(SparkSession spark, LoadSpec load) {
        return load(spark, load, table -> {});
    }

    /** @param report is told of each table once the version is saved, unless an earlier load with the same key saved it */
    public LoadVersion load(SparkSession spark, LoadSpec load, Consumer<LoadedTable> report) {
        return onDisk(() -> {
            prepareToPublish();
            return new Loader(publisher.get()).load(spark, load, report);
        });
    }

    /**
     * Publishes one version in which a statement has changed one table, with the promises of a load.
     *
     * @param statement reads the pinned version, if there is one yet. It is run again if a rival changes the table first
     */
    public Receipt change(
            TableName table, PublishConditions conditions, BiConsumer<TableDraft, Optional<VersionPin>> statement) {
        return onDisk(() -> {
            prepareToPublish();
            return new TableEditor(publisher.get()).change(table, conditions, statement);
        });
    }

    /** Publishes an earlier version's tables again, as a new version: the one named, or all that no analyst owns. */
    public Receipt rollBack(long version, Optional<TableName> table, PublishConditions conditions) {
        return onDisk(() -> {
            prepareToPublish();
            return new TableEditor(publisher.get()).rollBack(version, table, conditions);
        });
    }

    /** Copies one version, or all that can be read now. Loads and expiry may go on meanwhile. */
    public Inventory backUp(Optional<Long> version, Backup backup) {
        return backUp(version, backup, UUID.randomUUID().toString());
    }

    /** A repeat with the same id finds the backup that an earlier attempt has completed, even one that ends meanwhile. */
    public Inventory backUp(Optional<Long> version, Backup backup, String requestId) {
        for (String own : List.of(
                LoadTransaction.DATA,
                VersionHistory.VERSIONS,
                VersionHistory.EXPIRED,
                VersionHistory.ATTEMPTS,
                VersionHistory.KEYS,
                WriterFence.EPOCHS,
                LayoutDesignFile.FOLDER,
                "drafts",
                "leases",
                "spool",
                NightArchives.FOLDER)) {
            if ((backup.folder() + "/").startsWith(disk.path(own) + "/")) {
                throw new CodedException(ErrorCode.BAD_OPTION, "A backup cannot lie among the store's own files.");
            }
        }
        try {
            backup.requireFree();
            var nights = nightsFor(version);
            return whilePinned(version, versions -> {
                Inventory inventory =
                        Inventory.of(versions, history, snapshots.get()).with(nights);
                backup.write(inventory, this::open, requestId);
                return inventory;
            });
        } catch (CodedException failure) {
            return backup.writtenFor(requestId, version).orElseThrow(() -> failure);
        }
    }

    /** For a backup that another process writes: lists its files, and keeps them as {@link #keep} does. */
    public Inventory listForBackup(Optional<Long> version, String name, Duration length) {
        var nights = nightsFor(version);
        return whilePinned(version, versions -> {
            long newest = versions.get(versions.size() - 1).number();
            keep(newest, name, length);
            pins.keepForCopy(version.isPresent() ? 0 : newest, holderNamed(name), length);
            return Inventory.of(versions, history, snapshots.get()).with(nights);
        });
    }

    /** A file of an {@link Inventory}. */
    public InputStream open(String name) throws IOException {
        try {
            return DiskChecksums.of(disk).open(Inventory.requireStoredFile(name));
        } catch (FileNotFoundException unopened) {
            if (disk.exists(name)) {
                throw unopened;
            }
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE, "The file %s is lost.".formatted(disk.path(name)), unopened);
        }
    }

    /** Fills this store, which must be empty, with one version of a backup or with all. It may be repeated. */
    public Inventory restore(Backup backup, Optional<Long> version) {
        Inventory restored = onDisk(() -> backup.restoreInto(publisher.get(), version));
        ifPossible("copy the oldest readable manifests", new WholeCopies(disk, history, leases, pins)::add);
        return restored;
    }

    /**
     * Restores all of a local store that nobody uses any more, with its pins and its results. It may be repeated.
     *
     * @return its latest version, or 0 if it has none
     */
    public long takeOver(String unused) {
        return onDisk(() -> {
            var local = new Configuration();
            StoreDisk source = StoreDisk.at(unused, local);
            long latest = new VersionHistory(source).latest();
            if (latest > 0) {
                restore(Backup.ofUnusedStore(unused, local), Optional.empty());
                pins.adopt(source);
            }
            ResultsImporter.copy(java.nio.file.Path.of(unused), publisher.get());
            return latest;
        });
    }

    /** The version that a load with this key has published, even if it has expired since. */
    public Optional<LoadVersion> withKey(String key) {
        LoadSpec.requireValidKey(key);
        return onDisk(() -> history.withKey(key));
    }

    /** What a gateway claims when it becomes the active one. It covers all that this process publishes. */
    public WriterFence fence() {
        return fence;
    }

    /** A gateway calls this before it opens its first session. See {@link PublishConditions#isKeyRecent}. */
    public void beginServing() {
        onDisk(() -> {
            history.beginRecentKeys();
            return null;
        });
    }

    /** Fails unless the store's folder can be listed. It reads no file, so damage to one version does not matter. */
    public void requireReachable() {
        onDisk(() -> disk.list("."));
    }

    /** The versions that can be read, oldest first. */
    public List<LoadVersion> versions() {
        return onDisk(history::readable);
    }

    public LoadVersion version(long number) {
        return onDisk(() -> history.readable(number));
    }

    /** What a version consisted of. It may have expired, and its snapshots can then not be read. */
    public LoadVersion manifest(long number) {
        return onDisk(() -> history.manifest(number));
    }

    /** Empty before the first load. Never older than a load that was acknowledged before the call. */
    public Optional<LoadVersion> latest() {
        return onDisk(history::latestVersion);
    }

    /** Whether a table of the one version has not been dropped up to the other. */
    public boolean hasLasted(String table, LoadVersion from, LoadVersion to) {
        return onDisk(() -> lifetimes.hasLasted(table, from, to));
    }

    public VersionPin pin(long version) {
        return onDisk(() -> pins.pin(version));
    }

    /** Empty before the first load. */
    public Optional<VersionPin> pinLatest() {
        return onDisk(pins::pinLatest);
    }

    /** Pins a version for a time from now, beyond the life of this process, unless its name is released first. */
    public void keep(long version, String name, Duration length) {
        onDisk(() -> {
            pins.keep(version, holderNamed(name), length);
            return null;
        });
    }

    public void release(String name) {
        onDisk(() -> {
            pins.release(holderNamed(name));
            return null;
        });
    }

    /** Expires the versions that are due and not pinned; deletes their files, and what crashed loads left. */
    public ExpiryResult expire(RetentionPolicy retention) {
        return onDisk(() -> {
            List<Long> expired = new ArrayList<>();
            List<Long> held = new ArrayList<>();
            List<LoadVersion> readable = history.readable();
            if (!readable.isEmpty()) {
                history.witness(readable.get(readable.size() - 1).number());
            }
            for (LoadVersion version : retention.due(readable, Instant.now())) {
                (pins.tryExpire(version.number()) ? expired : held).add(version.number());
            }
            LoadTransaction.fenceDead(disk, leases);
            snapshots.get().addMissingChecksums();
            try {
                return new ExpiryResult(expired, held, collector.get().collect());
            } finally {
                ifPossible(
                        "pack the manifests of expired versions", new ManifestPacker(disk, history, leases, pins)::run);
                ifPossible("copy the oldest readable manifests", new WholeCopies(disk, history, leases, pins)::update);
            }
        });
    }

    /** The design of the standing layout, unless none has been saved or its file cannot be trusted. */
    public Optional<LayoutDesign> layoutDesign() {
        return onDisk(new LayoutDesignFile(disk, history)::read);
    }

    /** It must name only everybody's tables. */
    public void saveLayoutDesign(LayoutDesign design) {
        onDisk(() -> {
            new LayoutDesignFile(disk, history).write(design);
            return null;
        });
    }

    /** What the versions' snapshots consist of. */
    public SnapshotMetadata snapshots() {
        return snapshots.get();
    }

    /** Runs something that uses the disk, and turns its failure into a coded one. */
    public <T> T onDisk(IOSupplier<T> action) {
        try {
            return action.get();
        } catch (IOException failure) {
            throw disk.unavailable(failure);
        }
    }

    /**
     * They are listed just before the versions are pinned, so that no night has read a version beyond the backup's latest. A
     * copy of one chosen version has none.
     */
    private SortedMap<String, NightListing> nightsFor(Optional<Long> chosen) {
        return chosen.isPresent() ? new TreeMap<>() : onDisk(() -> NightListing.allIn(disk));
    }

    private <T> T whilePinned(Optional<Long> version, IOFunction<List<LoadVersion>, T> action) {
        return onDisk(() -> {
            history.latestByListing();
            try (VersionPin pin = version.map(this::pin)
                    .or(this::pinLatest)
                    .orElseThrow(() -> new CodedException(ErrorCode.UNKNOWN_VERSION, "Nothing has been loaded yet."))) {
                long newest = pin.version().number();
                Closeable held = pins.holdForCopy(version.isPresent() ? 0 : newest);
                try (held) {
                    List<LoadVersion> versions = new ArrayList<>(version.isPresent() ? List.of() : history.readable());
                    versions.removeIf(other -> other.number() >= newest);
                    versions.add(pin.version());
                    snapshots.get().addMissingChecksums();
                    return action.apply(versions);
                }
            }
        });
    }

    private void prepareToPublish() throws IOException {
        migrateIfNeeded();
        if (LoadTransaction.fenceDead(disk, leases)) {
            collectIfPossible();
        }
    }

    /**
     * Reading a snapshot that lacks checksums gives all snapshots theirs. A build without checksums gave them to none, so a
     * few tell. Damage must not stop a load, which may mend it.
     */
    private void migrateIfNeeded() throws IOException {
        for (LoadVersion latest : history.latestVersion().stream().toList()) {
            for (Snapshot snapshot : Iterables.limit(latest.tables().values(), SAMPLED_SNAPSHOTS)) {
                try {
                    snapshots.get().read(snapshot);
                } catch (IOException | CodedException failure) {
                    LOG.warn("Cannot read the snapshot {}", snapshot.metadata(), failure);
                }
            }
        }
    }

    private void collectIfPossible() {
        try {
            collector.get().collect();
        } catch (IOException | CodedException failure) {
            LOG.warn("Cannot collect what a crashed load left; the next expiry will", failure);
        }
    }

    /** Such work needs room, and an expiry must succeed in a store that has none. */
    private static void ifPossible(String what, IORunnable work) {
        try {
            work.run();
        } catch (IOException | CodedException failure) {
            LOG.warn("Cannot {}; the next expiry will", what, failure);
        }
    }

    private static String holderNamed(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString();
    }
}
