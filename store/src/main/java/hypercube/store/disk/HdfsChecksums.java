package hypercube.store.disk;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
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

    /** Null until a copy is verified. Hadoop closes it with its other clients. */
    private DistributedFileSystem addingClient;

    HdfsChecksums(StoreDisk disk) {
        this.disk = disk;
    }

    /** Costs a listing for each folder. A folder's own time would not do, since a copy can set it. */
    @Override
    public Set<String> verifiedAmong(List<Recorded> files) throws IOException {
        var byFolder = files.stream().collect(groupingBy(file -> FilenameUtils.getFullPathNoEndSeparator(file.name())));
        Set<String> verified = new HashSet<>();
        ParallelIo.map(
                        List.copyOf(byFolder.keySet()),
                        LISTINGS_AT_ONCE,
                        folder -> verifiedIn(folder, byFolder.get(folder)))
                .forEach(verified::addAll);
        return verified;
    }

    private List<String> verifiedIn(String folder, List<Recorded> files) throws IOException {
        Map<String, HdfsFileStatus> listed = new HashMap<>();
        try {
            for (FileStatus file : ask(hdfs -> hdfs.listStatus(disk.path(folder)))) {
                listed.put(folder + "/" + file.getPath().getName(), (HdfsFileStatus) file);
            }
        } catch (FileNotFoundException lost) {
            return List.of();
        }
        return files.stream()
                .filter(file -> {
                    HdfsFileStatus found = listed.get(file.name());
                    return found != null
                            && found.getLen() == file.bytes()
                            && isVerified(file.name(), identity(found), file.checksum());
                })
                .map(Recorded::name)
                .toList();
    }

    private boolean isVerified(String name, String identity, FileChecksum expected) {
        return identity.equals(expected.original()) || identity.equals(verifiedIdentities.getIfPresent(name));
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
        if (isVerified(name, identity, expected)
                || total(name).confirms(expected)
                || read(name).confirms(expected)) {
            verifiedIdentities.put(name, identity);
            return Verdict.SOUND;
        }
        return Verdict.DAMAGED;
    }

    @Override
    public String stamp(String name) throws IOException {
        return identity((HdfsFileStatus) hdfs().getFileStatus(disk.path(name)));
    }

    @Override
    public List<String> soundStamps(String name, FileChecksum expected) {
        return Stream.of(expected.original(), verifiedIdentities.getIfPresent(name))
                .filter(Objects::nonNull)
                .toList();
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

    /** What the DataNodes' checksums add up to. */
    private FileChecksum total(String name) throws IOException {
        var total = addingClient().getFileChecksum(disk.path(name));
        if (total == null || !total.getAlgorithmName().equals("COMPOSITE-CRC32C")) {
            return FileChecksum.UNKNOWN;
        }
        long crc32c = Integer.toUnsignedLong(ByteBuffer.wrap(total.getBytes()).getInt());
        return new FileChecksum(null, crc32c, null, false);
    }

    /** How checksums are added is a setting of the client. A new one must look up the NameNodes and find the active one. */
    private synchronized FileSystem addingClient() throws IOException {
        if (addingClient == null || !addingClient.getClient().isClientRunning()) {
            var settings = new Configuration(hdfs().getConf());
            settings.setEnum(
                    HdfsClientConfigKeys.DFS_CHECKSUM_COMBINE_MODE_KEY, Options.ChecksumCombineMode.COMPOSITE_CRC);
            addingClient =
                    (DistributedFileSystem) FileSystem.newInstance(disk.root().toUri(), settings);
        }
        return addingClient;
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
