package hypercube.store.disk;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;

/**
 * A local folder. Hadoop's local file system neither syncs nor renames exclusively, so this goes straight to Java's.
 *
 * <p>A file that is created here has a {@link ChecksumFile}, which is never listed and is deleted with it. A file without
 * one is not verified here, but against the checksum in its snapshot.
 */
final class LocalDisk implements StoreDisk {
    private final Path root;
    private final Configuration hadoop;

    LocalDisk(Path root, Configuration hadoop) {
        this.root = LocationParser.absolute(root);
        this.hadoop = hadoop;
    }

    @Override
    public Configuration hadoop() {
        return hadoop;
    }

    @Override
    public org.apache.hadoop.fs.Path root() {
        return new org.apache.hadoop.fs.Path("file", null, root.toString());
    }

    @Override
    public Optional<Instant> modified(String name) throws IOException {
        try {
            return Optional.of(Files.getLastModifiedTime(root.resolve(name)).toInstant());
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(String name) throws IOException {
        Path path = root.resolve(name);
        byte[] bytes;
        try (InputStream in = new FileInputStream(path.toFile())) {
            bytes = in.readAllBytes();
        }
        try {
            if (!ChecksumFile.matches(Files.readAllBytes(ChecksumFile.beside(path)), bytes)) {
                throw new ChecksumException(path + " fails its checksums", 0);
            }
        } catch (NoSuchFileException unverified) {
            // The file has no checksums.
        }
        return bytes;
    }

    @Override
    public boolean hasChecksums(String name) {
        return Files.exists(ChecksumFile.beside(root.resolve(name)));
    }

    @Override
    public List<Entry> list(String folder) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (Path child : children(root.resolve(folder))) {
            if (ChecksumFile.isOne(child)) {
                continue;
            }
            try {
                entries.add(new Entry(
                        child.getFileName().toString(),
                        Files.getLastModifiedTime(child).toInstant()));
            } catch (NoSuchFileException deletedMeanwhile) {
                // No longer an entry.
            }
        }
        return entries;
    }

    @Override
    public Map<String, BlockHosts> hosts(String folder) {
        return Map.of();
    }

    @Override
    public void makeFolder(String folder) throws IOException {
        Path path = Files.createDirectories(root.resolve(folder));
        // Only a look after the folder is made cannot miss a rename.
        if (Files.exists(Path.of(root + MOVING_SUFFIX))) {
            throw new IOException("it has been renamed " + root + MOVING_SUFFIX + ", for a cluster to take over");
        }
        // Any ancestor may be new, and made by a process that died before it synced.
        for (Path parent = path.getParent(); parent != null && Files.isWritable(parent); parent = parent.getParent()) {
            sync(parent);
        }
    }

    @Override
    public OutputStream create(String name) throws IOException {
        Path path = root.resolve(name);
        var checksums = new ChecksumFile();
        return new TeeOutputStream(syncedOnClose(path), checksums) {
            @Override
            public void close() throws IOException {
                super.close();
                try (OutputStream beside = syncedOnClose(ChecksumFile.beside(path))) {
                    beside.write(checksums.finish());
                }
            }
        };
    }

    @Override
    public void touch(String name) throws IOException {
        Path path = root.resolve(name);
        Files.createDirectories(path.getParent());
        new FileOutputStream(path.toFile()).close();
    }

    /** A hard link fails if its name exists, which rename(2) does not. */
    @Override
    public boolean renameIfAbsent(String from, String to) throws IOException {
        if (!exists(to)) {
            Files.deleteIfExists(ChecksumFile.beside(root.resolve(to))); // Those of a lost file of this name.
        }
        try {
            Files.createLink(root.resolve(to), root.resolve(from));
        } catch (FileAlreadyExistsException taken) {
            return false;
        }
        delete(from);
        return true;
    }

    @Override
    public boolean renameFolder(String from, String to) throws IOException {
        try {
            Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (IOException failure) {
            if (Files.isRegularFile(root.resolve(to))
                    || !children(root.resolve(to)).isEmpty()) {
                return false;
            }
            throw failure;
        }
    }

    @Override
    public void sync(String folder) throws IOException {
        sync(root.resolve(folder));
    }

    @Override
    public void catchUp(String folder) throws IOException {
        if (Files.isWritable(root.resolve(folder))) {
            sync(folder);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Path path = root.resolve(name);
        Files.deleteIfExists(ChecksumFile.beside(path));
        delete(path);
    }

    static OutputStream syncedOnClose(Path path) throws IOException {
        return new FileOutputStream(path.toFile()) {
            @Override
            public void close() throws IOException {
                try {
                    if (getFD().valid()) {
                        getFD().sync();
                    }
                } finally {
                    super.close();
                }
            }
        };
    }

    static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    /** Unlike the libraries' recursive deletes, this one may race with another. */
    private static void delete(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path child : children(path)) {
                delete(child);
            }
        }
        Files.deleteIfExists(path);
    }

    private static List<Path> children(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.toList();
        } catch (NoSuchFileException absent) {
            return List.of();
        }
    }
}
