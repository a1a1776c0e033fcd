package hypercube.store.disk;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;

/**
 * The checksums that a disk keeps of each chunk of a file, by which Spark's reader verifies all that it reads. A copy of
 * the store may drop them, or make them anew from damaged bytes. They therefore count only once they have been held
 * against the snapshot's {@link FileChecksum}.
 */
public sealed interface DiskChecksums permits LocalChecksums, HdfsChecksums {
    static DiskChecksums of(StoreDisk disk) {
        return "hdfs".equals(disk.root().toUri().getScheme()) ? new HdfsChecksums(disk) : new LocalChecksums(disk);
    }

    /** Tells which files below a folder have checksums that {@link #verify} has passed. It is cheap enough for every scan. */
    Predicate<String> verifiedIn(String folder) throws IOException;

    /** False if the file is damaged. If true, a reader gets the expected bytes or fails. */
    boolean verify(String name, long bytes, FileChecksum expected) throws IOException;

    /** The checksum to record for a file that has none. If the disk's checksums contradict the file, they decide. */
    FileChecksum establish(String name, long bytes) throws IOException;

    /** What tells a file from every copy of it. Null on a disk where a file can change or lose its checksums. */
    String identity(String name) throws IOException;

    /** Opens a file without regard to any checksum file beside it. */
    InputStream open(String name) throws IOException;

    boolean mayReplace(String name) throws IOException;

    /** Gives a file other bytes, atomically and durably. The checksums of its old bytes never apply to them. */
    void replace(String name, byte[] bytes) throws IOException;
}
