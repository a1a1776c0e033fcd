package hypercube.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionHistory;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.Path;

/** A folder with a copy of a store, in the store's own layout, and a file that says how far its versions go. */
public record Backup(Path folder, Configuration hadoop) {
    /** It has the latest version's number. If there are named nights, a second line says how many. */
    private static final String MARK = "backup";

    private static final String HOW_TO_EMPTY =
            "To replace a damaged store, first move its folders versions, expired, data and named-nights away.";

    public static Backup at(String location, Configuration hadoop) {
        return new Backup(LocationParser.store(location), hadoop);
    }

    /** Makes a backup of a store that nobody uses any more, where it lies. */
    public static Backup ofUnusedStore(String location, Configuration hadoop) throws IOException {
        Backup backup = at(location, hadoop);
        StoreDisk store = backup.disk(backup.folder);
        store.write(MARK, Long.toString(new VersionHistory(store).latest()).getBytes(US_ASCII));
        return backup;
    }

    /** Fails unless the folder is absent or empty. */
    public void requireFree() {
        try {
            var system = LocationParser.fileSystemOf(folder, hadoop);
            if (folder.isRoot() || system.exists(folder) && system.listStatus(folder).length > 0) {
                throw taken();
            }
        } catch (IOException failure) {
            throw disk(folder).unavailable(failure);
        }
    }

    /** The folder is put together under a hidden name, and appears only when it is whole and durable. */
    public void write(Inventory inventory, IOFunction<String, InputStream> source, String requestId) {
        requireFree();
        StoreDisk parent = disk(folder.getParent());
        BackupDrafts drafts = new BackupDrafts(parent, folder.getName());
        String draft = drafts.newName();
        try (Closeable tidying = () -> parent.delete(draft)) {
            drafts.begin(draft, requestId);
            inventory.copy(source, parent, name -> draft + "/" + name);
            NightArchives.write(inventory.nights(), source, parent, draft);
            inventory.markAbsent(parent, draft + "/" + VersionHistory.EXPIRED);
            String nights = inventory.nights().isEmpty()
                    ? ""
                    : "\n" + inventory.nights().size();
            parent.write(draft + "/" + MARK, (inventory.latest() + nights).getBytes(US_ASCII));
            parent.sync(draft);
            if (!drafts.isIntact(draft)) {
                throw new IOException("a later backup has removed its unfinished copy");
            } else if (!parent.renameFolder(draft, "./" + folder.getName())) {
                throw taken();
            }
            parent.sync(".");
        } catch (IOException failure) {
            throw new CodedException(
                    ErrorCode.FAILED, "The backup to %s has failed: %s".formatted(folder, failure), failure);
        }
    }

    /** What the folder holds, if an attempt at this request has completed it. It is then durable. */
    public Optional<Inventory> writtenFor(String requestId, Optional<Long> version) {
        StoreDisk copy = disk(folder);
        try {
            if (!LocationParser.fileSystemOf(folder, hadoop).exists(copy.path(BackupDrafts.REQUEST))
                    || !new String(copy.read(BackupDrafts.REQUEST), UTF_8).equals(requestId)) {
                return Optional.empty();
            }
            disk(folder.getParent()).sync(".");
            return Optional.of(inventory(copy, new VersionHistory(copy), Optional.empty()))
                    .filter(written -> version.orElse(written.latest()) == written.latest());
        } catch (IOException failure) {
            throw copy.unavailable(failure);
        }
    }

    /**
     * Fills an empty store. The files are copied into a draft and then moved, so that an attempt which was given up on
     * overwrites nothing. All of the versions appear at once, when their folder is moved last. If the backup has named
     * nights, the store then has exactly those.
     */
    Inventory restoreInto(VersionPublisher store, Optional<Long> version) throws IOException {
        StoreDisk source = disk(folder);
        var history = new VersionHistory(source);
        Inventory inventory = reading(() -> inventory(source, history, version));
        StoreDisk target = store.disk();
        List<String> nights;
        boolean isRestored;
        boolean isEmpty = store.history().latestByListing() == 0;
        String claim = VersionHistory.RESTORING + "-" + UUID.randomUUID();
        try (Closeable releasing = () -> target.delete(claim)) {
            if (isEmpty) {
                target.makeFolder(VersionHistory.EXPIRED);
                target.touch(claim);
                target.sync(VersionHistory.EXPIRED);
            }
            nights = version.isPresent() ? List.of() : reading(() -> nightsIn(source));
            isRestored = isEmpty && fill(store, inventory, nights);
        }
        target.sync(".");
        target.delete(VersionHistory.RESTORING);
        // A repeat finds what the first attempt has restored.
        if (!isRestored
                && (store.history().latest() != inventory.latest()
                        || !store.disk().exists(VersionHistory.manifestOf(inventory.latest()))
                        || !inventory.isHeldBy(target, store.history())
                        || !areHeld(nights, source, target))) {
            throw new CodedException(
                    ErrorCode.OUTPUT_EXISTS,
                    "The store has versions already, and a backup is restored only into an empty one. To go back within a store, use rollback. "
                            + HOW_TO_EMPTY);
        }
        return inventory;
    }

    /** False if a rival has published first. */
    private boolean fill(VersionPublisher store, Inventory inventory, List<String> nights) throws IOException {
        StoreDisk source = disk(folder);
        StoreDisk target = store.disk();
        for (String night : nights.isEmpty() ? nights : NightListing.foldersIn(target)) {
            if (!nights.contains(night) || !NightArchives.isCopy(night, source, target)) {
                throw otherNight(night);
            }
        }
        // The draft of an attempt that was killed may hold the room that this one needs.
        LoadTransaction.fenceDead(target, store.leases());
        try (LoadTransaction transaction = store.begin()) {
            String draft = transaction.makeDraftFolder();
            reading(() -> {
                inventory.copy(DiskChecksums.of(source)::open, target, name -> draft + "/" + name);
                NightArchives.unpack(nights, source, target, draft);
                return null;
            });
            if (store.history().latestByListing() > 0) {
                return false;
            }
            target.touch(VersionHistory.RESTORING);
            target.sync(VersionHistory.EXPIRED);
            moveData(target, draft);
            for (String night : nights) {
                if (!NightArchives.moveIn(night, target, draft) && !NightArchives.isCopy(night, source, target)) {
                    throw otherNight(night);
                }
            }
            return publish(store, inventory, draft + "/" + VersionHistory.VERSIONS);
        }
    }

    /** The mark of an earlier build does not count the nights. */
    private static List<String> nightsIn(StoreDisk backup) throws IOException {
        List<String> nights = NightArchives.verifiedIn(backup);
        String counted = StringUtils.substringAfter(new String(backup.read(MARK), US_ASCII), '\n');
        if (!counted.isEmpty() && !counted.equals(Integer.toString(nights.size()))) {
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE,
                    "It has %d of the %s named nights that were backed up.".formatted(nights.size(), counted));
        }
        return nights;
    }

    private static boolean areHeld(List<String> nights, StoreDisk backup, StoreDisk store) throws IOException {
        return nights.isEmpty()
                || Set.copyOf(nights).equals(Set.copyOf(NightListing.foldersIn(store)))
                        && !ParallelIo.map(
                                        nights,
                                        NightArchives.NIGHTS_AT_ONCE,
                                        night -> NightArchives.isCopy(night, backup, store))
                                .contains(false);
    }

    private static CodedException otherNight(String night) {
        return new CodedException(
                ErrorCode.OUTPUT_EXISTS,
                "The store has the night %s, which the backup lacks or has with other files, and a backup is restored only into an empty store. %s"
                        .formatted(night, HOW_TO_EMPTY));
    }

    /** A file that is there already is whole, and comes from an earlier attempt. */
    private static void moveData(StoreDisk store, String draft) throws IOException {
        for (StoreDisk.Entry load : store.list(draft + "/" + LoadTransaction.DATA)) {
            String folder = LoadTransaction.DATA + "/" + load.name();
            if (!store.renameFolder(draft + "/" + folder, folder)) {
                for (StoreDisk.Entry file : store.list(draft + "/" + folder)) {
                    store.renameIfAbsent(draft + "/" + folder + "/" + file.name(), folder + "/" + file.name());
                }
                store.sync(folder);
            }
        }
        store.sync(LoadTransaction.DATA);
    }

    /** False if a rival has published first. While the store is marked as being restored, it takes no first load. */
    private static boolean publish(VersionPublisher store, Inventory inventory, String manifests) throws IOException {
        StoreDisk target = store.disk();
        List<StoreDisk.Entry> earlierMarks = target.list(VersionHistory.EXPIRED);
        if (store.history().latest() > 0) {
            return false;
        }
        Set<String> wanted = inventory.absent().stream().map(String::valueOf).collect(Collectors.toSet());
        for (StoreDisk.Entry mark : earlierMarks) {
            String name = VersionHistory.EXPIRED + "/" + mark.name();
            if (!wanted.contains(mark.name()) && !name.equals(VersionHistory.RESTORING)) {
                target.delete(name);
            }
        }
        inventory.markAbsent(target, VersionHistory.EXPIRED);
        try {
            if (target.renameFolder(manifests, VersionHistory.VERSIONS)) {
                return true;
            }
            String newest = VersionHistory.manifestOf(inventory.latest());
            if (!target.exists(newest)
                    || !FileChecksum.of(target.read(newest))
                            .confirms(inventory.files().get(newest))) {
                for (long number : inventory.absent()) {
                    target.delete(VersionHistory.EXPIRED + "/" + number);
                }
            }
            return false;
        } catch (IOException failure) {
            throw new CodedException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The store failed at the end of the restore (%s). Run it again.".formatted(failure),
                    failure);
        }
    }

    private Inventory inventory(StoreDisk source, VersionHistory history, Optional<Long> version) throws IOException {
        if (!LocationParser.fileSystemOf(folder, hadoop).exists(source.path(MARK))) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, folder + " is not a folder that `backup` has written.");
        } else if (!StringUtils.substringBefore(new String(source.read(MARK), US_ASCII), '\n')
                .equals(Long.toString(history.latest()))) {
            throw new CodedException(ErrorCode.CORRUPT_STORE, "Its versions are not those that were backed up.");
        }
        List<LoadVersion> versions =
                version.isPresent() ? List.of(history.readable(version.get())) : history.readable();
        return Inventory.of(versions, history, new SnapshotMetadata(source, history));
    }

    /** Damage to a backup is bad input, and not damage to the store. */
    private <T> T reading(IOSupplier<T> action) throws IOException {
        try {
            return action.get();
        } catch (FileNotFoundException | ChecksumException | CodedException failure) {
            if (failure instanceof CodedException coded && coded.code() != ErrorCode.CORRUPT_STORE) {
                throw coded;
            }
            throw new CodedException(
                    ErrorCode.CORRUPT_FILE,
                    "The backup %s is damaged. %s"
                            .formatted(
                                    folder,
                                    failure instanceof CodedException coded ? coded.reason() : failure.getMessage()));
        }
    }

    private StoreDisk disk(Path root) {
        return StoreDisk.at(root.toString(), hadoop);
    }

    private CodedException taken() {
        return new CodedException(ErrorCode.OUTPUT_EXISTS, folder + " already exists. Choose another, or remove it.");
    }
}
