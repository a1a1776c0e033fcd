package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.IOConsumer;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds data files against what their snapshot records of them. */
public final class DataFileVerifier {
    private static final int MOST_THREADS = 16;
    private static final Logger LOG = LoggerFactory.getLogger(DataFileVerifier.class);

    private final StoreDisk disk;
    private final DiskChecksums checksums;

    DataFileVerifier(StoreDisk disk, DiskChecksums checksums) {
        this.disk = disk;
        this.checksums = checksums;
    }

    /** Whether any change to the file since its load would be noticed. */
    public boolean hasChecksumsFromItsLoad(SnapshotContents.File file) {
        return file.checksum().isKnown() ? !file.checksum().adopted() : disk.hasChecksums(file.name());
    }

    /**
     * Fails with {@code CORRUPT_STORE} if a file has damage that its reader would not notice.
     *
     * @return the names of those that must be read without the disk's checksums
     */
    public Set<String> requireSound(List<SnapshotContents.File> files, StructType schema) throws IOException {
        Set<String> verified = checksums.verifiedAmong(files.stream()
                .map(file -> new DiskChecksums.Recorded(file.name(), file.bytes(), file.checksum()))
                .toList());
        List<SnapshotContents.File> unverified = new ArrayList<>();
        for (SnapshotContents.File file : files) {
            if (!file.checksum().isKnown()) {
                requireItsLength(file);
                if (!disk.hasChecksums(file.name())) {
                    check(file, path -> FooterCheck.require(path, file, schema));
                }
            } else if (!verified.contains(file.name())) {
                unverified.add(file);
            }
        }
        Set<String> unchecked = ConcurrentHashMap.newKeySet();
        ParallelIo.forEach(unverified, MOST_THREADS, file -> {
            requireItsLength(file);
            DiskChecksums.Verdict verdict = checksums.verify(file.name(), file.bytes(), file.checksum());
            if (verdict == DiskChecksums.Verdict.DAMAGED) {
                throw damaged(file, new IOException("it fails the checksum that its snapshot records"));
            } else if (verdict == DiskChecksums.Verdict.SOUND_WITHOUT_CHECKSUMS) {
                unchecked.add(file.name());
            }
        });
        return unchecked;
    }

    /** For a file that has just passed {@link #requireSound}. Empty if nothing tells it from a replacement. */
    Optional<VerifiedFile> asVerified(SnapshotContents.File file) {
        return Optional.of(checksums.soundStamps(file.name(), file.checksum()))
                .filter(stamps -> file.checksum().isKnown() && !stamps.isEmpty())
                .map(stamps -> new VerifiedFile(disk.root().toString(), file.name(), file.checksum(), stamps));
    }

    /** Checksums for files that have none. A file that is lost or seen to be damaged gets none, so it can be restored. */
    Map<String, FileChecksum> establish(List<SnapshotContents.File> files, StructType schema) throws IOException {
        Map<String, FileChecksum> established = new ConcurrentHashMap<>();
        ParallelIo.forEach(files, MOST_THREADS, file -> {
            try {
                established.put(file.name(), establish(file, schema));
            } catch (FileNotFoundException | BlockMissingException | CodedException damage) {
                LOG.warn("{} gets no checksum", file.name(), damage);
            }
        });
        return established;
    }

    /** Fails with {@code CORRUPT_STORE} if the file is lost or seen to be damaged. */
    FileChecksum establish(SnapshotContents.File file, StructType schema) throws IOException {
        requireItsLength(file);
        try {
            FileChecksum checksum = checksums.establish(file.name(), file.bytes());
            if (checksum.adopted()) {
                check(file, path -> FooterCheck.require(path, file, schema));
                check(file, FooterCheck::requireSoundPages);
            }
            return checksum;
        } catch (ChecksumException damage) {
            throw damaged(file, damage);
        }
    }

    private void requireItsLength(SnapshotContents.File file) throws IOException {
        try {
            long length = checksums.length(file.name());
            if (length != file.bytes()) {
                throw damaged(file, new IOException("it has %,d bytes, not %,d".formatted(length, file.bytes())));
            }
        } catch (FileNotFoundException lost) {
            throw damaged(file, lost);
        }
    }

    /** Only a local file can be without any checksums, and so need such a check. */
    private void check(SnapshotContents.File file, IOConsumer<Path> check) {
        try {
            check.accept(Path.of(disk.path(file.name()).toUri().getPath()));
        } catch (IOException | RuntimeException damage) {
            throw damaged(file, damage);
        }
    }

    private CodedException damaged(SnapshotContents.File file, Exception damage) {
        return new CodedException(
                ErrorCode.CORRUPT_STORE,
                "The file %s is damaged or lost: %s. Restore it, or load its table again."
                        .formatted(disk.path(file.name()), damage.getMessage()),
                damage);
    }
}
