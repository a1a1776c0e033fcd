package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a {@link SnapshotSeal} to each snapshot that lacks checksums. Its only change is to replace a metadata file,
 * atomically, by one that lists the same rows. So it may stop anywhere, and needs no lock against other processes.
 */
record ChecksumMigration(
        VersionHistory history,
        IOFunction<Snapshot, StoredSnapshot> reader,
        DataFileVerifier verifier,
        DiskChecksums checksums) {
    private static final Logger LOG = LoggerFactory.getLogger(ChecksumMigration.class);

    /** Snapshots share files. A checksum that any of them records is kept, and never taken from the file again. */
    void run() throws IOException {
        List<Snapshot> snapshots = history.readable().stream()
                .flatMap(version -> version.tables().values().stream())
                .distinct()
                .toList();
        Map<String, FileChecksum> known = new HashMap<>();
        List<Snapshot> lacking = new ArrayList<>();
        for (Snapshot snapshot : snapshots) {
            unlessDamagedOrExpired(snapshot, stored -> {
                known.putAll(stored.contents().checksums());
                if (!stored.hasAllChecksums() && checksums.mayReplace(stored.name())) {
                    lacking.add(snapshot);
                }
            });
        }
        for (Snapshot snapshot : lacking) {
            unlessDamagedOrExpired(snapshot, stored -> seal(stored, known));
        }
    }

    private void seal(StoredSnapshot stored, Map<String, FileChecksum> known) throws IOException {
        SnapshotContents table = stored.contents();
        Map<String, FileChecksum> recorded = table.checksums();
        known.putAll(recorded);
        known.putAll(verifier.establish(filesNotIn(known, table), table.schema()));
        if (!stored.isSealed() || !filesNotIn(known, table).equals(filesNotIn(recorded, table))) {
            checksums.replace(stored.name(), stored.sealedWith(known));
        }
    }

    private static List<SnapshotContents.File> filesNotIn(Map<String, FileChecksum> known, SnapshotContents table) {
        return table.files().stream()
                .filter(file -> !known.containsKey(file.name()))
                .toList();
    }

    private void unlessDamagedOrExpired(Snapshot snapshot, IOConsumer<StoredSnapshot> action) throws IOException {
        try {
            action.accept(reader.apply(snapshot));
        } catch (FileNotFoundException | NoSuchFileException | CodedException failure) {
            LOG.warn("The snapshot {} gets no checksums", snapshot.metadata(), failure);
        }
    }
}
