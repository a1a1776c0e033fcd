package hypercube.store.disk;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;

/**
 * The checksums that a disk keeps of each chunk of a file, by which Spark's reader verifies all that it reads. A copy of
 * the store may drop them, or make them anew from damaged bytes. They therefore count only once they have been held
 * against the snapshot's {@link FileChecksum}.
 */
public sealed interface DiskChecksums permits LocalChecksums, HdfsChecksums {
    static DiskChecksums of(StoreDisk disk) {
        return disk.isHdfs() ? new HdfsChecksums(disk) : new LocalChecksums(disk);
    }

    enum Verdict {
        /** A reader gets the expected bytes or fails. */
        SOUND,
        /** The file has just been read whole and is sound, but the disk's checksums of it are wrong and must be ignored. */
        SOUND_WITHOUT_CHECKSUMS,
        DAMAGED
    }

    /** What a snapshot says of a file. */
    record Recorded(String name, long bytes, FileChecksum checksum) {}

    /**
     * The names of those that need no {@link #verify}: it has found them SOUND and they have not been replaced since, or they
     * are the very files that their checksums were taken from. It reads none.
     */
    Set<String> verifiedAmong(List<Recorded> files) throws IOException;

    /** For a file that has the given length. */
    Verdict verify(String name, long bytes, FileChecksum expected) throws IOException;

    /** What tells the file as it is now from any that is put in its place. */
    String stamp(String name) throws IOException;

    /** The {@link #stamp}s with which the file is known to be sound. It asks no disk. */
    List<String> soundStamps(String name, FileChecksum expected);

    long length(String name) throws IOException;

    /** The checksum to record for a file that has none. If the disk's checksums contradict the file, they decide. */
    FileChecksum establish(String name, long bytes) throws IOException;

    /** What tells a file from every copy of it. Null on a disk where a file can change or lose its checksums. */
    String identity(String name) throws IOException;

    /** Opens a file without regard to any checksum file beside it. */
    InputStream open(String name) throws IOException;

    /** The checksum of the bytes that {@link #open} gives. */
    default FileChecksum read(String name) throws IOException {
        var whole = new FileChecksum.Sink();
        try (InputStream in = open(name)) {
            in.transferTo(whole);
        }
        return whole.checksum();
    }

    boolean mayReplace(String name) throws IOException;

    /** Gives a file other bytes, atomically and durably. The checksums of its old bytes never apply to them. */
    void replace(String name, byte[] bytes) throws IOException;
}
