package hypercube.store.disk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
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

    private final StoreDisk disk;
    private final Cache<String, Boolean> verified =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_FILES).build();
    private volatile long folderInode;

    HdfsChecksums(StoreDisk disk) {
        this.disk = disk;
    }

    /** Restoring a backup replaces the folder, and with it every file. */
    @Override
    public Predicate<String> verifiedIn(String folder) throws IOException {
        try {
            long inode = status(folder).getFileId();
            if (inode != folderInode) {
                verified.invalidateAll();
                folderInode = inode;
            }
        } catch (FileNotFoundException lost) {
            verified.invalidateAll();
        }
        return name -> verified.getIfPresent(name) != null;
    }

    @Override
    public boolean verify(String name, long bytes, FileChecksum expected) throws IOException {
        boolean isSound = identity(name).equals(expected.original())
                || total(name).confirms(expected)
                || read(name).confirms(expected);
        if (isSound) {
            verified.put(name, true);
        }
        return isSound;
    }

    @Override
    public FileChecksum establish(String name, long bytes) throws IOException {
        FileChecksum total = total(name);
        return (total.isKnown() ? total : read(name)).takenFrom(identity(name));
    }

    /** A NameNode never uses an inode's number twice, and the time tells NameNodes of different clusters apart. */
    @Override
    public String identity(String name) throws IOException {
        HdfsFileStatus status = status(name);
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

    private FileChecksum read(String name) throws IOException {
        var whole = new FileChecksum.Sink();
        try (InputStream in = open(name)) {
            in.transferTo(whole);
        }
        return whole.checksum();
    }

    private HdfsFileStatus status(String name) throws IOException {
        return (HdfsFileStatus) hdfs().getFileStatus(disk.path(name));
    }

    private DistributedFileSystem hdfs() throws IOException {
        return (DistributedFileSystem) disk.root().getFileSystem(disk.hadoop());
    }
}
