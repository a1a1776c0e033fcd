package hypercube.store;

import hypercube.store.disk.StoreDisk;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import hypercube.store.version.VersionPins;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayDeque;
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
        // already, or never will. Any later version is made of the files of the latest one seen here, and of loads left
        // alone here.
        List<StoreDisk.Entry> loads = disk.list(LoadTransaction.DATA);
        disk.catchUp(LoadTransaction.DATA);
        Set<String> open = LoadTransaction.open(disk);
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
        Set<Snapshot> seen = new HashSet<>();
        NavigableSet<String> files = new TreeSet<>();
        Deque<LoadVersion> versions = new ArrayDeque<>(history.readable());
        versions.addAll(pins.held());
        while (!versions.isEmpty()) {
            LoadVersion version = versions.remove();
            try {
                for (Snapshot snapshot : version.tables().values()) {
                    if (!seen.contains(snapshot)) {
                        files.addAll(snapshots.filesOf(snapshot));
                        seen.add(snapshot);
                    }
                }
            } catch (FileNotFoundException missing) {
                List<LoadVersion> readable = history.readable();
                if (readable.contains(version)) {
                    throw new CodedException(
                            ErrorCode.CORRUPT_STORE,
                            "Version %d has lost a file: %s".formatted(version.number(), missing.getMessage()),
                            missing);
                }
                // A rival has expired and collected it. Its files may live on in versions that are newer than any seen.
                versions.addAll(readable);
            }
        }
        return files;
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
