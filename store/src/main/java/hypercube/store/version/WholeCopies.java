package hypercube.store.version;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps {@code versions/N.whole}, a manifest with every table, for each readable version that lists only changes and whose
 * predecessor has expired. Each later one can be applied to the one before, so no readable version needs an expired manifest.
 * It is safe beside loads, backups and other processes that do the same.
 */
public record WholeCopies(StoreDisk disk, VersionHistory history, Leases leases, VersionPins pins) {
    static final String SUFFIX = ".whole";

    static String fileOf(long number) {
        return VersionHistory.manifestOf(number) + SUFFIX;
    }

    /** Writes the copies that are missing or damaged, and returns the readable versions' numbers. */
    public Set<Long> add() throws IOException {
        List<LoadVersion> readable = history.readable();
        Set<Long> numbers = readable.stream().map(LoadVersion::number).collect(Collectors.toSet());
        for (LoadVersion version : readable) {
            if (!numbers.contains(version.number() - 1) && history.lacksWholeCopy(version.number())) {
                write(version);
            }
        }
        return numbers;
    }

    /** Does the same, and then deletes the copies of expired versions. */
    public void update() throws IOException {
        Set<Long> earlier = VersionListing.of(disk).wholeCopies();
        Set<Long> numbers = add();
        // A backup that begins after this look finds the new copies, and takes no older ones.
        if (!earlier.isEmpty() && !pins.isBeingCopied()) {
            for (long number : earlier) {
                if (!numbers.contains(number)) {
                    disk.delete(fileOf(number));
                }
            }
        }
    }

    private void write(LoadVersion version) throws IOException {
        String file = fileOf(version.number());
        boolean isDamaged = disk.exists(file);
        try (var transaction = new LoadTransaction(disk, history, leases)) {
            String draft = transaction.makeDraftFolder() + "/whole";
            disk.write(draft, VersionManifest.whole(version).encode());
            if (isDamaged) {
                disk.delete(file);
            }
            disk.renameIfAbsent(draft, file);
            disk.sync(VersionHistory.VERSIONS);
        }
    }
}
