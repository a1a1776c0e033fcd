package hypercube.store.disk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import org.apache.commons.io.function.IOFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.security.AccessControlException;

/**
 * HDFS's checksums. They stay with a file for as long as it stays on HDFS, so the DataNodes are asked for them only if
 * the file is a copy.
 */
final class HdfsChecksums implements DiskChecksums {
    private static final int REMEMBERED_FILES = 500_000;
    private static final int LISTINGS_AT_ONCE = 16;
    private static final int LOCKS = 1024;

    private final StoreDisk disk;
    private final Striped<Lock> turns = Striped.lazyWeakLock(LOCKS);
    private final Cache<String, String> verifiedIdentities =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_FILES).build();

    HdfsChecksums(StoreDisk disk) {
        this.disk = disk;
    }

    /** Costs a listing for each folder. A folder's own time would not do, since a copy can set it. */
    @Override
    public Set<String> verifiedAmong(List<String> names) throws IOException {
        List<String> folders = names.stream()
                .filter(name -> verifiedIdentities.getIfPresent(name) != null)
                .map(name -> name.substring(0, name.lastIndexOf('/')))
                .distinct()
                .toList();
        Set<String> verified = new HashSet<>();
        ParallelIo.map(folders, LISTINGS_AT_ONCE, this::verifiedIn).forEach(verified::addAll);
        return verified;
    }

    private List<String> verifiedIn(String folder) throws IOException {
        List<String> verified = new ArrayList<>();
        try {
            for (FileStatus file : ask(hdfs -> hdfs.listStatus(disk.path(folder)))) {
                String name = folder + "/" + file.getPath().getName();
                if (identity((HdfsFileStatus) file).equals(verifiedIdentities.getIfPresent(name))) {
                    verified.add(name);
                }
            }
            return verified;
        } catch (FileNotFoundException lost) {
            return List.of();
        }
    }

    /** A night plans dozens of scans of a file at once. They take turns, so that only the first asks the DataNodes. */
    @Override
    public Verdict verify(String name, long bytes, FileChecksum expected) throws IOException {
        Lock turn = turns.get(name);
        try {
            turn.lockInterruptibly();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while " + name + " was being verified");
        }
        try {
            return verifyInTurn(name, expected);
        } finally {
            turn.unlock();
        }
    }

    private Verdict verifyInTurn(String name, FileChecksum expected) throws IOException {
        String identity = identity(name);
        if (identity.equals(expected.original())
                || identity.equals(verifiedIdentities.getIfPresent(name))
                || total(name).confirms(expected)
                || read(name).confirms(expected)) {
            verifiedIdentities.put(name, identity);
            return Verdict.SOUND;
        }
        return Verdict.DAMAGED;
    }

    @Override
    public long length(String name) throws IOException {
        return status(name).getLen();
    }

    /** Only reading holds a copy's checksums against its bytes, and turns to another copy if they differ. */
    @Override
    public FileChecksum establish(String name, long bytes) throws IOException {
        String identity = identity(name);
        return read(name).takenFrom(identity);
    }

    @Override
    public String identity(String name) throws IOException {
        return identity(status(name));
    }

    /** A NameNode never uses an inode's number twice, and the time tells NameNodes of different clusters apart. */
    private static String identity(HdfsFileStatus status) {
        return status.getFileId() + "@" + status.getModificationTime();
    }

    @Override
    public InputStream open(String name) throws IOException {
        return hdfs().open(disk.path(name));
    }

    @Override
    public boolean mayReplace(String name) throws IOException {
        try {
            hdfs().access(disk.path(name).getParent(), FsAction.WRITE);
            return true;
        } catch (AccessControlException forbidden) {
            return false;
        }
    }

    @Override
    public void replace(String name, byte[] bytes) throws IOException {
        String draft = name + "." + UUID.randomUUID() + ".draft";
        disk.write(draft, bytes);
        hdfs().rename(disk.path(draft), disk.path(name), Options.Rename.OVERWRITE);
    }

    /** What the DataNodes' checksums add up to. How they are added is a setting of the client, so this has its own. */
    private FileChecksum total(String name) throws IOException {
        var settings = new Configuration(hdfs().getConf());
        settings.setEnum(HdfsClientConfigKeys.DFS_CHECKSUM_COMBINE_MODE_KEY, Options.ChecksumCombineMode.COMPOSITE_CRC);
        try (FileSystem client = FileSystem.newInstance(disk.root().toUri(), settings)) {
            var total = client.getFileChecksum(disk.path(name));
            if (total == null || !total.getAlgorithmName().equals("COMPOSITE-CRC32C")) {
                return FileChecksum.UNKNOWN;
            }
            long crc32c =
                    Integer.toUnsignedLong(ByteBuffer.wrap(total.getBytes()).getInt());
            return new FileChecksum(null, crc32c, null, false);
        }
    }

    private HdfsFileStatus status(String name) throws IOException {
        return (HdfsFileStatus) ask(hdfs -> hdfs.getFileStatus(disk.path(name)));
    }

    private <T> T ask(IOFunction<DistributedFileSystem, T> request) throws IOException {
        return new HdfsDisk(disk.root(), disk.hadoop()).ask(request);
    }

    private DistributedFileSystem hdfs() throws IOException {
        return (DistributedFileSystem) disk.root().getFileSystem(disk.hadoop());
    }
}
