package hypercube.gateway;

import com.google.common.io.ByteStreams;
import com.google.common.io.FileBackedOutputStream;
import hypercube.gateway.internals.SparkInternals;
import hypercube.store.disk.ConfirmedReads;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.FolderSync;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.VerifiedOutput;
import hypercube.store.disk.VerifiedRename;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStreamBuilder;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options.CreateFileOptionKeys;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** The files that a gateway keeps beside the store's, on HDFS or a local disk, and results in S3. Works on executors too. */
public final class GatewayFiles {
    private static final int MAX_NAME_BYTES = 240;
    private static final int TAIL_BYTES_IN_MEMORY = 1 << 20;
    private static final int COPY_CHUNK_BYTES = 8 << 20;
    private static final Configuration HADOOP = SparkInternals.hadoopSettings();
    private static final FileSystem LOCAL = new PlainLocalFileSystem();

    private GatewayFiles() {}

    /** For writing. Its own reads can be stale, unlike those of this class. */
    public static FileSystem of(Path path) throws IOException {
        String scheme = path.toUri().getScheme();
        return scheme == null || scheme.equals("file") ? LOCAL : LocationParser.fileSystemOf(path, HADOOP);
    }

    /** Whether file systems take each of the path's names, with room for what our staging folders add to one. */
    public static boolean canName(String path) {
        return path.chars().noneMatch(Character::isISOControl)
                && Stream.of(path.split("/"))
                        .allMatch(name -> name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES);
    }

    /** Atomic, and fails if the target exists. Hadoop's plain rename would move the source into it instead. */
    public static void rename(Path source, Path target) throws IOException {
        VerifiedRename.rename(of(target), source, target, Rename.NONE);
    }

    /** Makes the names in a folder, and the way to it, outlast a power cut. HDFS has logged them by the time it answers. */
    public static void syncFolders(Path folder) throws IOException {
        if (of(folder) instanceof PlainLocalFileSystem local) {
            FolderSync.upwardsFrom(local.pathToFile(folder).toPath());
        }
    }

    public static VerifiedOutput create(Path file) throws IOException {
        return VerifiedOutput.of(of(file), file, of(file).create(file));
    }

    /**
     * On HDFS each append begins a new block, since a DataNode that reopens one counts its bytes as used once more,
     * until it believes its disk full. A file may have only so many blocks, so the short ones at its end are rewritten as
     * one when they would fill it. A failure may therefore leave the file shorter than it was.
     */
    public static void append(Path file, byte[] bytes) throws IOException {
        var disk = of(file);
        if (!(disk instanceof DistributedFileSystem hdfs)) {
            try (var out = VerifiedOutput.of(disk, file, disk.append(file))) {
                out.write(bytes);
            }
            return;
        }
        FileStatus status = status(file);
        long tailBytes = status.getLen() % status.getBlockSize();
        var tail = new FileBackedOutputStream(TAIL_BYTES_IN_MEMORY);
        try {
            if (tailBytes > 0 && tailBytes + bytes.length >= status.getBlockSize()) {
                cutOff(hdfs, file, status.getLen() - tailBytes, tail);
            }
            try (var out = VerifiedOutput.of(hdfs, file, hdfs.append(file, true))) {
                tail.asByteSource().copyTo(out);
                out.write(bytes);
            }
        } finally {
            tail.reset();
        }
    }

    /** Moves the end of a file into {@code tail}. HDFS truncates at once only where a block ends. */
    private static void cutOff(FileSystem hdfs, Path file, long offset, OutputStream tail) throws IOException {
        try (var in = hdfs.open(file)) {
            in.seek(offset);
            in.transferTo(tail);
        }
        if (!hdfs.truncate(file, offset)) {
            throw new IOException("No block of %s ends at %,d.".formatted(file, offset));
        }
    }

    public static void write(Path file, byte[] bytes) throws IOException {
        try (var out = create(file)) {
            out.write(bytes);
            out.hsync();
        }
    }

    /**
     * @param beforeChunk may stop the copying by throwing
     * @return the checksum of what was copied
     */
    public static FileChecksum copy(Path source, Path target, Runnable beforeChunk) throws IOException {
        var copied = new FileChecksum.Sink();
        try (var in = ask(source, disk -> disk.open(source));
                var out = create(target)) {
            do {
                beforeChunk.run();
            } while (ByteStreams.limit(in, COPY_CHUNK_BYTES).transferTo(new TeeOutputStream(out, copied)) > 0);
            out.hsync();
        }
        return copied.checksum();
    }

    /** Readers see the old text or the new one, whole. */
    public static void replace(Path file, String text) throws IOException {
        publish(
                file,
                text,
                true,
                (draft, target) -> VerifiedRename.rename(of(target), draft, target, Rename.OVERWRITE));
    }

    /** Of several callers at once, one writes the file, and it appears whole. */
    public static void createIfAbsent(Path file, String text) throws IOException {
        publish(file, text, false, (draft, target) -> {
            try {
                if (of(target) instanceof PlainLocalFileSystem local) {
                    local.linkOrRename(draft, target);
                } else {
                    rename(draft, target);
                }
            } catch (FileAlreadyExistsException anotherWasFirst) {
                // Its text stays.
            }
        });
    }

    private static void publish(Path file, String text, boolean replaces, IOBiConsumer<Path, Path> lastStep)
            throws IOException {
        if (LocationParser.isObjectStore(file)) {
            FencedFiles.requireNoSuccessor();
            put(file, text.getBytes(StandardCharsets.UTF_8), replaces);
            return;
        }
        var draft = new Path(file.getParent(), "." + UUID.randomUUID());
        write(draft, text.getBytes(StandardCharsets.UTF_8));
        try {
            FencedFiles.moveIn(draft, file, lastStep);
        } finally {
            IOUtils.closeQuietly(() -> of(file).delete(draft, false));
        }
        syncFolders(file.getParent());
    }

    /** Writes an object of an object store, which appears whole. Unless it replaces, the store keeps one that is there. */
    public static void put(Path file, byte[] bytes, boolean replaces) throws IOException {
        FSDataOutputStreamBuilder<?, ?> object = of(file).createFile(file).overwrite(replaces);
        if (!replaces) {
            object.must(CreateFileOptionKeys.FS_OPTION_CREATE_CONDITIONAL_OVERWRITE, true);
        }
        try (var out = object.build()) {
            try {
                out.write(bytes);
            } catch (IOException | RuntimeException failure) {
                // Closing would publish what has been written so far.
                out.abort();
                throw failure;
            }
        } catch (IOException failure) {
            if (replaces || !of(file).exists(file)) {
                throw failure;
            }
        }
    }

    public static byte[] read(Path file, long offset, int maxBytes) throws IOException {
        try (var in = ask(file, disk -> disk.open(file))) {
            in.seek(offset);
            return in.readNBytes(maxBytes);
        }
    }

    public static boolean exists(Path path) throws IOException {
        return ask(path, disk -> disk.exists(path));
    }

    public static FileStatus status(Path path) throws IOException {
        return ask(path, disk -> disk.getFileStatus(path));
    }

    public static FileStatus[] list(Path folder) throws IOException {
        return ask(folder, disk -> disk.listStatus(folder));
    }

    public static FileStatus[] list(Path folder, PathFilter filter) throws IOException {
        return ask(folder, disk -> disk.listStatus(folder, filter));
    }

    /** A deletion that finds nothing journals nothing, and so is as much in doubt as a read. */
    public static void delete(Path path, boolean isRecursive) throws IOException {
        ask(path, disk -> disk.delete(path, isRecursive));
    }

    /** The answer has all that any gateway did before, even on another site's HDFS that has a deposed NameNode. */
    private static <T> T ask(Path path, IOFunction<FileSystem, T> request) throws IOException {
        FileSystem disk = of(path);
        return ConfirmedReads.readLatest(disk, path.getParent(), () -> request.apply(disk));
    }

    /**
     * Hadoop's own local file system writes checksum files, forks {@code chmod} for each file, and copies where a
     * rename fails.
     */
    private static final class PlainLocalFileSystem extends RawLocalFileSystem {
        PlainLocalFileSystem() {
            try {
                initialize(URI.create("file:///"), HADOOP);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Only a link fails atomically if its name is taken. The rename reports that, and serves where there are no links. */
        void linkOrRename(Path source, Path target) throws IOException {
            try {
                Files.createLink(pathToFile(target).toPath(), pathToFile(source).toPath());
            } catch (FileSystemException takenOrUnsupported) {
                rename(source, target, Rename.NONE);
            }
        }

        @Override
        public void setPermission(Path path, FsPermission permission) {}

        @Override
        @SuppressWarnings("deprecation")
        protected void rename(Path source, Path target, Rename... options) throws IOException {
            if (options[0] == Rename.NONE && exists(target)) {
                throw new FileAlreadyExistsException(target.toString());
            }
            Files.move(pathToFile(source).toPath(), pathToFile(target).toPath(), StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
