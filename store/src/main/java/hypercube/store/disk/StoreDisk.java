package hypercube.store.disk;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * The store's folder, on a local disk or on HDFS, with the few operations that durability rests on. Names are relative
 * to the folder, and a missing file is a {@link FileNotFoundException}.
 */
public interface StoreDisk {
    /**
     * Followed by an HDFS's name, this is the Hadoop setting which says that its NameNodes give only answers that are
     * current and durable, so that nobody need {@link #catchUp}.
     */
    String NEVER_STALE_PREFIX = "hypercube.hdfs.never-stale.";

    /**
     * Followed by the host in an HDFS's URLs, this is the Hadoop setting by which an operator declares that no deposed
     * NameNode of that HDFS goes on answering.
     */
    String FENCED_PREFIX = "hypercube.hdfs.fenced.";

    /**
     * Ends the name of a local store's folder while a cluster takes it over. The rename fences off the loads under way, whose
     * drafts go with it. No other can begin, since {@link #makeFolder} fails under the old name.
     */
    String MOVING_SUFFIX = ".moving";

    /** A file or folder, and when it last changed by the disk's own clock. */
    record Entry(String name, Instant modified) {}

    static StoreDisk at(String root, Configuration hadoop) {
        Path path = LocationParser.store(root);
        return "hdfs".equals(path.toUri().getScheme())
                ? new HdfsDisk(path, hadoop)
                : new LocalDisk(java.nio.file.Path.of(path.toUri().getPath()), hadoop);
    }

    Path root();

    Configuration hadoop();

    default boolean isHdfs() {
        return "hdfs".equals(root().toUri().getScheme());
    }

    default Path path(String name) {
        return new Path(root(), name);
    }

    /** The name under which a file from another disk is kept here. HDFS allows no colon. */
    default String storable(String name) {
        return isHdfs() ? name.replace(":", "%3A") : name;
    }

    /** When a file last changed, by the disk's own clock. Empty if it is missing. */
    Optional<Instant> modified(String name) throws IOException;

    default boolean exists(String name) throws IOException {
        return modified(name).isPresent();
    }

    /** A file that fails its checksums is a {@link org.apache.hadoop.fs.ChecksumException}. */
    byte[] read(String name) throws IOException;

    /** Whether the disk has checksums of its own for the file. Only a local file can lack them. */
    default boolean hasChecksums(String name) {
        return true;
    }

    /** The entries of a folder; none if it is missing. */
    List<Entry> list(String folder) throws IOException;

    /** For each file of a folder, the machines that can read each part of it without the network. */
    Map<String, BlockHosts> hosts(String folder) throws IOException;

    /** Makes a folder and its parents, durably. */
    void makeFolder(String folder) throws IOException;

    /**
     * Creates a file whose bytes are durable once it is closed, and whose name is once its folder is synced. Fails if
     * the folder is missing, so deleting a folder fences off whoever writes there.
     */
    OutputStream create(String name) throws IOException;

    default void write(String name, byte[] bytes) throws IOException {
        try (OutputStream out = create(name)) {
            out.write(bytes);
        }
    }

    /** Creates an empty file, with its folder, or renews its time. */
    void touch(String name) throws IOException;

    /** Atomically gives a file a new name. Returns false, and changes nothing, if that name is taken. */
    boolean renameIfAbsent(String from, String to) throws IOException;

    /** Atomically gives a folder a new name, at which there may be an empty folder. Returns false if anything else is there. */
    boolean renameFolder(String from, String to) throws IOException;

    /** Makes durable every name that could be seen in the folder before this call, whoever created it. */
    void sync(String folder) throws IOException;

    /**
     * Makes sure that the reads after this call see all that was done before it, and that what this client saw before it
     * is durable. A folder that nobody can change now needs neither.
     */
    void catchUp(String folder) throws IOException;

    /** Deletes a file or a whole folder, if it is there. */
    void delete(String name) throws IOException;

    /** What to tell a user when this disk fails. */
    default CodedException unavailable(IOException cause) {
        return new CodedException(
                ErrorCode.STORAGE_UNAVAILABLE,
                "The store at %s cannot be used now: %s"
                        .formatted(root(), cause.toString().lines().findFirst().orElse("")),
                cause);
    }
}
