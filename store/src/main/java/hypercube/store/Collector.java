package hypercube.store;

import hypercube.store.disk.Disk;
import hypercube.store.table.Snapshots;
import hypercube.store.version.Draft;
import hypercube.store.version.Holds;
import hypercube.store.version.Snapshot;
import hypercube.store.version.Version;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Deletes the files that no version needs. It is safe beside loads, queries and other collectors. */
record Collector(Disk disk, Holds holds, Snapshots snapshots) {
    /** Returns how many files it deleted. */
    long collect() throws IOException {
        // The order is the proof. A load whose folder is listed and whose draft is then closed has published already,
        // or
        // never will. Any later version is made of the files of the latest one seen here, and of loads left alone here.
        List<Disk.Entry> loads = disk.list(Draft.DATA);
        disk.catchUp(Draft.DATA);
        Set<String> open = Draft.open(disk);
        Set<String> needed = neededFiles();

        long deleted = 0;
        for (Disk.Entry load : loads) {
            if (!open.contains(load.name())) {
                deleted += sweep(Draft.DATA + "/" + load.name(), needed);
            }
        }
        return deleted;
    }

    private Set<String> neededFiles() throws IOException {
        Set<Snapshot> seen = new HashSet<>();
        Set<String> files = new HashSet<>();
        for (Version version : holds.needed()) {
            for (Snapshot snapshot : version.tables().values()) {
                if (seen.add(snapshot)) {
                    files.addAll(snapshots.filesOf(snapshot));
                }
            }
        }
        return files;
    }

    private long sweep(String folder, Set<String> needed) throws IOException {
        List<Disk.Entry> files = disk.list(folder);
        List<String> unneeded = files.stream()
                .map(file -> folder + "/" + file.name())
                .filter(file -> !needed.contains(file))
                .toList();
        for (String name : unneeded.size() == files.size() ? List.of(folder) : unneeded) {
            disk.delete(name);
        }
        return unneeded.size();
    }
}
