package hypercube.store.disk;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.function.IOFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.util.functional.RemoteIterators;

/** A folder on HDFS, whose NameNode syncs each change of a name before it answers. */
record HdfsDisk(Path root, Configuration hadoop) implements StoreDisk {
    private static final int BUFFER_BYTES = 1 << 16;

    @Override
    public Optional<Instant> modified(String name) throws IOException {
        try {
            return Optional.of(Instant.ofEpochMilli(
                    ask(hdfs -> hdfs.getFileStatus(path(name))).getModificationTime()));
        } catch (FileNotFoundException absent) {
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(String name) throws IOException {
        return ask(hdfs -> {
            try (InputStream in = hdfs.open(path(name))) {
                return in.readAllBytes();
            } catch (BlockMissingException missing) {
                throw MissingBlockProbe.damageBehind(missing, root, hadoop)
                        .map(IOException.class::cast)
                        .orElse(missing);
            }
        });
    }

    @Override
    public List<Entry> list(String folder) throws IOException {
        try {
            FileStatus[] files = ask(hdfs -> hdfs.listStatus(path(folder)));
            return Arrays.stream(files)
                    .map(file -> new Entry(file.getPath().getName(), Instant.ofEpochMilli(file.getModificationTime())))
                    .toList();
        } catch (FileNotFoundException absent) {
            return List.of();
        }
    }

    @Override
    public Map<String, BlockHosts> hosts(String folder) throws IOException {
        Map<String, BlockHosts> hosts = new HashMap<>();
        for (LocatedFileStatus file : ask(hdfs -> RemoteIterators.toList(hdfs.listLocatedStatus(path(folder))))) {
            if (file.getLen() > 0) {
                hosts.put(file.getPath().getName(), BlockHosts.of(file.getBlockLocations()));
            }
        }
        return hosts;
    }

    @Override
    public void makeFolder(String folder) throws IOException {
        ask(hdfs -> hdfs.mkdirs(path(folder)));
    }

    /** SYNC_BLOCK makes each DataNode sync the block and its folder, whatever {@code synconclose} says. */
    @Override
    public OutputStream create(String name) throws IOException {
        DistributedFileSystem hdfs = hdfs();
        EnumSet<CreateFlag> replacing = EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE, CreateFlag.SYNC_BLOCK);
        return SyncedOutput.create(
                hdfs,
                path(name),
                replacing,
                flags -> hdfs.createNonRecursive(
                        path(name),
                        FsPermission.getFileDefault(),
                        flags,
                        BUFFER_BYTES,
                        hdfs.getDefaultReplication(root),
                        hdfs.getDefaultBlockSize(root),
                        null));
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

    /** Our own cluster's HDFS needs nothing. Another shows a change before it is journalled, and may have a deposed NameNode. */
    @Override
    public void catchUp(String folder) throws IOException {
        ConfirmedReads.catchUp(hdfs(), path(folder));
    }

    /** Whether this is an HDFS, and not our own cluster's. */
    static boolean isForeign(FileSystem system) {
        return system instanceof DistributedFileSystem
                && !system.getConf()
                        .getBoolean(NEVER_STALE_PREFIX + system.getUri().getHost(), false);
    }

    @Override
    public void delete(String name) throws IOException {
        ask(hdfs -> hdfs.delete(path(name), true));
    }

    /** A change that finds nothing to do journals nothing, and so is as much in doubt as a read. */
    <T> T ask(IOFunction<DistributedFileSystem, T> request) throws IOException {
        DistributedFileSystem hdfs = hdfs();
        return ConfirmedReads.read(hdfs, root, () -> request.apply(hdfs));
    }

    private DistributedFileSystem hdfs() throws IOException {
        return (DistributedFileSystem) root.getFileSystem(hadoop);
    }
}
