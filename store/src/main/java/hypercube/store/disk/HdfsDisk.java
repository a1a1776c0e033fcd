package hypercube.store.disk;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HAUtilClient;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;

/** A folder on HDFS, whose NameNode syncs each change of a name before it answers. */
record HdfsDisk(Path root, Configuration hadoop) implements StoreDisk {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final Duration LONGEST_FAILOVER = Duration.ofSeconds(20);
    private static final long POLL_MILLIS = 200;

    @Override
    public Optional<Instant> modified(String name) throws IOException {
        try {
            return Optional.of(
                    Instant.ofEpochMilli(hdfs().getFileStatus(path(name)).getModificationTime()));
        } catch (FileNotFoundException absent) {
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(String name) throws IOException {
        try (InputStream in = hdfs().open(path(name))) {
            return in.readAllBytes();
        }
    }

    @Override
    public List<Entry> list(String folder) throws IOException {
        try {
            return Arrays.stream(hdfs().listStatus(path(folder)))
                    .map(file -> new Entry(file.getPath().getName(), Instant.ofEpochMilli(file.getModificationTime())))
                    .toList();
        } catch (FileNotFoundException absent) {
            return List.of();
        }
    }

    @Override
    public Map<String, String[]> hosts(String folder) throws IOException {
        Map<String, String[]> hosts = new HashMap<>();
        for (var files = hdfs().listLocatedStatus(path(folder)); files.hasNext(); ) {
            LocatedFileStatus file = files.next();
            if (file.getLen() > 0) {
                hosts.put(file.getPath().getName(), file.getBlockLocations()[0].getHosts());
            }
        }
        return hosts;
    }

    @Override
    public void makeFolder(String folder) throws IOException {
        hdfs().mkdirs(path(folder));
    }

    /** SYNC_BLOCK makes each DataNode sync the block and its folder, whatever {@code synconclose} says. */
    @Override
    public OutputStream create(String name) throws IOException {
        DistributedFileSystem hdfs = hdfs();
        var out = hdfs.createNonRecursive(
                path(name),
                FsPermission.getFileDefault(),
                EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE, CreateFlag.SYNC_BLOCK),
                BUFFER_BYTES,
                hdfs.getDefaultReplication(root),
                hdfs.getDefaultBlockSize(root),
                null);
        return new VerifiedOutput(hdfs, path(name), out);
    }

    @Override
    public void touch(String name) throws IOException {
        hdfs().create(path(name)).close();
    }

    @Override
    public boolean renameIfAbsent(String from, String to) throws IOException {
        try {
            VerifiedRename.rename(hdfs(), path(from), path(to), Options.Rename.NONE);
            return true;
        } catch (FileAlreadyExistsException taken) {
            return false;
        }
    }

    @Override
    public boolean renameFolder(String from, String to) throws IOException {
        try {
            VerifiedRename.rename(hdfs(), path(from), path(to), Options.Rename.OVERWRITE);
            return true;
        } catch (IOException failure) {
            if (exists(from) && !list(to).isEmpty()) {
                return false;
            }
            throw failure;
        }
    }

    /** Readers see another client's change before it is journalled. A later change is journalled after it. */
    @Override
    public void sync(String folder) throws IOException {
        hdfs().setTimes(path(folder), System.currentTimeMillis(), -1);
    }

    /**
     * Our own cluster's HDFS needs nothing. In another, a NameNode that was deposed and not fenced still answers reads. It
     * cannot journal a change. Nor can one in safe mode, which is therefore believed only if there is no other that could
     * have taken over. If there is one, it soon leads. This does not replace fencing, since a client may change NameNode
     * between any two calls.
     */
    @Override
    public void catchUp(String folder) throws IOException {
        if (isNeverStale(hdfs())) {
            return;
        }
        long deadline = System.nanoTime() + LONGEST_FAILOVER.toNanos();
        while (true) {
            try {
                sync(folder);
                return;
            } catch (FileNotFoundException | AccessControlException unchangeable) {
                return;
            } catch (RemoteException failure) {
                boolean isInSafeMode = failure.getClassName().endsWith(".SafeModeException");
                if (isInSafeMode && !HAUtilClient.isLogicalUri(hdfs().getConf(), hdfs().getUri())) {
                    return;
                }
                if (!isInSafeMode || System.nanoTime() - deadline > 0) {
                    throw failure;
                }
                pause();
            }
        }
    }

    /** Whether this is our own cluster's HDFS. */
    static boolean isNeverStale(DistributedFileSystem hdfs) {
        return hdfs.getConf().getBoolean(NEVER_STALE_PREFIX + hdfs.getUri().getHost(), false);
    }

    private static void pause() throws InterruptedIOException {
        try {
            Thread.sleep(POLL_MILLIS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while the NameNode was in safe mode");
        }
    }

    @Override
    public void delete(String name) throws IOException {
        hdfs().delete(path(name), true);
    }

    private DistributedFileSystem hdfs() throws IOException {
        return (DistributedFileSystem) root.getFileSystem(hadoop);
    }
}
