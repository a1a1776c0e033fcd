package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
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
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Deletes the files that no version needs. It is safe beside loads, queries and other collectors. */
record OrphanFileCollector(StoreDisk disk, VersionHistory history, VersionPins pins, SnapshotMetadata snapshots) {
    /** Returns how many files it deleted. */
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
        NavigableSet<String> needed = neededFiles();

        long deleted = 0;
        for (StoreDisk.Entry load : loads) {
            if (!open.contains(load.name())) {
                deleted += sweep(LoadTransaction.DATA + "/" + load.name(), needed);
            }
        }
        return deleted;
    }

    private NavigableSet<String> neededFiles() throws IOException {
        var finder = snapshots.fileFinder();
        Set<Snapshot> seen = new HashSet<>();
        NavigableSet<String> files = new TreeSet<>();
        Deque<LoadVersion> versions = new ArrayDeque<>(readableOrBorrowed());
        versions.addAll(pins.held());
        while (!versions.isEmpty()) {
            LoadVersion version = versions.remove();
            try {
                for (Snapshot snapshot : version.tables().values()) {
                    if (!seen.contains(snapshot)) {
                        files.addAll(finder.apply(snapshot));
                        seen.add(snapshot);
                    }
                }
            } catch (FileNotFoundException missing) {
                if (readableOrBorrowed().contains(version)) {
                    throw new CodedException(
                            ErrorCode.CORRUPT_STORE,
                            "Version %d has lost a file: %s".formatted(version.number(), missing.getMessage()),
                            missing);
                }
                // A rival has expired and collected it. Its files may live on in versions that are newer than any seen.
                versions.addAll(readableOrBorrowed());
            }
        }
        return files;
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
