package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.LoadTransaction;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOConsumer;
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

    /** Fails with {@code CORRUPT_STORE} if a file has damage that its reader would not notice. */
    public void requireSound(List<SnapshotContents.File> files, StructType schema) throws IOException {
        Predicate<String> isVerified = checksums.verifiedIn(LoadTransaction.DATA);
        List<SnapshotContents.File> unverified = new ArrayList<>();
        for (SnapshotContents.File file : files) {
            if (!file.checksum().isKnown()) {
                if (!disk.hasChecksums(file.name())) {
                    check(file, path -> FooterCheck.require(path, file, schema));
                }
            } else if (!isVerified.test(file.name())) {
                unverified.add(file);
            }
        }
        ParallelIo.forEach(unverified, MOST_THREADS, this::verify);
    }

    /** Checksums for files that have none. A file that is lost or seen to be damaged gets none, so it can be restored. */
    Map<String, FileChecksum> establish(List<SnapshotContents.File> files, StructType schema) throws IOException {
        Map<String, FileChecksum> established = new ConcurrentHashMap<>();
        ParallelIo.forEach(files, MOST_THREADS, file -> {
            try {
                FileChecksum checksum = checksums.establish(file.name(), file.bytes());
                if (checksum.adopted()) {
                    check(file, path -> FooterCheck.require(path, file, schema));
                    check(file, FooterCheck::requireSoundPages);
                }
                established.put(file.name(), checksum);
            } catch (FileNotFoundException | CodedException damage) {
                LOG.warn("{} gets no checksum", file.name(), damage);
            }
        });
        return established;
    }

    private void verify(SnapshotContents.File file) throws IOException {
        try {
            if (!checksums.verify(file.name(), file.bytes(), file.checksum())) {
                throw damaged(file, new IOException("it fails the checksum that its snapshot records"));
            }
        } catch (FileNotFoundException unopened) {
            if (disk.exists(file.name())) {
                throw unopened;
            }
            throw damaged(file, unopened);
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
