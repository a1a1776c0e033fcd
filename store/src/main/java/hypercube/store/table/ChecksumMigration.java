package hypercube.store.table;

import com.google.common.collect.Maps;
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
 * Gives a {@link SnapshotSeal} to each snapshot that lacks checksums, or the guard against Iceberg's upkeep. Its only change is to replace a metadata file,
 * atomically, by one that lists the same rows. So it may stop anywhere, and needs no lock against other processes.
 */
record ChecksumMigration(
        VersionHistory history,
        IOFunction<Snapshot, StoredSnapshot> reader,
        DataFileVerifier verifier,
        DiskChecksums checksums) {
    private static final Logger LOG = LoggerFactory.getLogger(ChecksumMigration.class);

    /**
     * Snapshots share files. A checksum that any of them records is kept, unless it {@link #mayBeWrong}.
     *
     * @return the snapshots that it has looked at
     */
    List<Snapshot> run() throws IOException {
        List<Snapshot> snapshots = history.readable().stream()
                .flatMap(version -> version.tables().values().stream())
                .distinct()
                .toList();
        Map<String, FileChecksum> known = new HashMap<>();
        List<Snapshot> lacking = new ArrayList<>();
        for (Snapshot snapshot : snapshots) {
            unlessDamagedOrExpired(snapshot, stored -> {
                Map<String, FileChecksum> trusted = trustedIn(stored.contents());
                known.putAll(trusted);
                boolean isComplete = stored.isSealed()
                        && stored.isGuarded()
                        && filesNotIn(trusted, stored.contents()).isEmpty();
                if (!isComplete && checksums.mayReplace(stored.name())) {
                    lacking.add(snapshot);
                }
            });
        }
        for (Snapshot snapshot : lacking) {
            unlessDamagedOrExpired(snapshot, stored -> seal(stored, known));
        }
        return snapshots;
    }

    private void seal(StoredSnapshot stored, Map<String, FileChecksum> known) throws IOException {
        SnapshotContents table = stored.contents();
        known.putAll(trustedIn(table));
        known.putAll(verifier.establish(filesNotIn(known, table), table.schema()));
        Map<String, FileChecksum> best = new HashMap<>(table.checksums());
        best.putAll(Maps.filterKeys(known, table.fileNames()::contains));
        if (!stored.isSealed() || !stored.isGuarded() || !best.equals(table.checksums())) {
            checksums.replace(stored.name(), stored.sealedWith(best));
        }
    }

    private Map<String, FileChecksum> trustedIn(SnapshotContents table) throws IOException {
        Map<String, FileChecksum> trusted = new HashMap<>();
        for (SnapshotContents.File file : table.files()) {
            if (file.checksum().isKnown() && !mayBeWrong(file)) {
                trusted.put(file.name(), file.checksum());
            }
        }
        return trusted;
    }

    /**
     * A checksum without a CRC-32 is one DataNode's word, which was never held against the bytes. It can be taken again
     * for as long as the file is the one that it was taken from.
     */
    private boolean mayBeWrong(SnapshotContents.File file) throws IOException {
        FileChecksum checksum = file.checksum();
        try {
            return checksum.crc32() == null
                    && checksum.original() != null
                    && checksum.original().equals(checksums.identity(file.name()));
        } catch (FileNotFoundException lost) {
            return false;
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
