package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.store.disk.StoreDisk;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import hypercube.store.version.VersionPins;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.io.FilenameUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the files that no version needs. It is safe beside loads, queries and other collectors. */
record OrphanFileCollector(StoreDisk disk, VersionHistory history, VersionPins pins, SnapshotMetadata snapshots) {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanFileCollector.class);

    /** A snapshot that cannot be read, in the first version that was seen to have it. */
    private record Damage(String table, LoadVersion version, Exception cause) {
        boolean hasRowsIn(LoadVersion latest) {
            Snapshot snapshot = version.tables().get(table);
            return snapshot.rows() > 0 && snapshot.equals(latest.tables().get(table));
        }
    }

    /**
     * Returns how many files it deleted. A damaged snapshot may yet be put back, so every file that it may need stays. If it
     * has rows of the latest version, that is reported as CORRUPT_STORE once the other files are deleted.
     */
    long collect() throws IOException {
        // The order is the proof. A load whose folder is listed and whose transaction is then closed has published
        // already, or never will. Any later version is made of the files of the latest one seen here, of loads left
        // alone here, and of versions that a rollback has borrowed.
        List<StoreDisk.Entry> loads = disk.list(LoadTransaction.DATA);
        disk.catchUp(LoadTransaction.DATA);
        Set<String> open = LoadTransaction.open(disk);
        if (disk.exists(VersionHistory.RESTORING) && history.latest() == 0) {
            return 0;
        }
        List<Damage> damaged = new ArrayList<>();
        NavigableSet<String> needed = neededFiles(damaged);
        Set<String> spared = foldersOf(damaged);

        long deleted = 0;
        for (StoreDisk.Entry load : loads) {
            String folder = LoadTransaction.DATA + "/" + load.name();
            if (!open.contains(load.name()) && !spared.contains(folder)) {
                deleted += sweep(folder, needed);
            }
        }
        for (Damage damage : damaged) {
            CodedException report = Inventory.unreadable(
                    damage.table, damage.version, damage.cause, "its files were kept, and only others were deleted");
            if (damage.hasRowsIn(history.latestVersion().orElseThrow())) {
                throw report;
            }
            LOG.warn(report.reason());
        }
        return deleted;
    }

    private NavigableSet<String> neededFiles(List<Damage> damaged) throws IOException {
        var finder = snapshots.fileFinder();
        Set<Snapshot> seen = new HashSet<>();
        NavigableSet<String> files = new TreeSet<>();
        Deque<LoadVersion> versions = new ArrayDeque<>(readableOrBorrowed());
        versions.addAll(pins.held());
        while (!versions.isEmpty()) {
            LoadVersion version = versions.remove();
            for (var table : version.tables().entrySet()) {
                if (seen.contains(table.getValue())) {
                    continue;
                }
                try {
                    files.addAll(finder.apply(table.getValue()));
                } catch (FileNotFoundException | CodedException unreadable) {
                    if (unreadable instanceof FileNotFoundException
                            && !readableOrBorrowed().contains(version)) {
                        // A rival has expired and collected it. Its files may live on in versions that are newer than
                        // any seen.
                        versions.addAll(readableOrBorrowed());
                        break;
                    }
                    damaged.add(new Damage(table.getKey(), version, unreadable));
                }
                seen.add(table.getValue());
            }
        }
        return files;
    }

    /** A table's file lies beside the snapshot that first had it, and so in the folder of some snapshot of that name. */
    private Set<String> foldersOf(List<Damage> damaged) throws IOException {
        Map<String, Long> newest = new HashMap<>();
        damaged.forEach(damage -> newest.merge(damage.table, damage.version.number(), Math::max));
        Set<String> folders = new HashSet<>();
        for (long number = newest.values().stream().reduce(0L, Math::max); number > 0; number--) {
            Map<String, Snapshot> tables = history.manifest(number).tables();
            for (String table : newest.keySet()) {
                if (number <= newest.get(table) && tables.containsKey(table)) {
                    folders.add(FilenameUtils.getPathNoEndSeparator(
                            tables.get(table).metadata()));
                }
            }
        }
        return folders;
    }

    /** A rollback to a version that the first list lacks began before it, and so is in the second or has reached the third. */
    private List<LoadVersion> readableOrBorrowed() throws IOException {
        List<LoadVersion> versions = new ArrayList<>(history.readable());
        versions.addAll(LoadTransaction.borrowed(disk, history));
        versions.addAll(history.readable());
        return versions;
    }

    private long sweep(String folder, NavigableSet<String> needed) throws IOException {
        List<String> unneeded = disk.list(folder).stream()
                .map(file -> folder + "/" + file.name())
                .filter(file -> !isNeeded(file, needed))
                .toList();
        // Only the versions decide whether the whole folder goes. A listing may lack files.
        for (String name : isNeeded(folder, needed) ? unneeded : List.of(folder)) {
            disk.delete(name);
        }
        return unneeded.size();
    }

    /** Whether a version names this file, or any file under this folder. */
    private static boolean isNeeded(String name, NavigableSet<String> needed) {
        String next = needed.ceiling(name + "/");
        return needed.contains(name) || next != null && next.startsWith(name + "/");
    }
}
