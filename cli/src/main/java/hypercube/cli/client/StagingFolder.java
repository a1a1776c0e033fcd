package hypercube.cli.client;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import hypercube.gateway.CodedFailure;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.commons.io.FileUtils;

/**
 * A hidden folder that takes its real name by one rename, once all of it is on disk. Until then nothing else is made,
 * not even the target's parents, so closing it unpublished leaves no trace.
 */
public final class StagingFolder implements AutoCloseable {
    private static final String PREFIX = ".hypercube-draft-";

    private final Path target;
    private final Path folder;

    private StagingFolder(Path target, Path folder) {
        this.target = target;
        this.folder = folder;
    }

    static StagingFolder of(Path target) {
        requireFree(target);
        var absolute = target.toAbsolutePath().normalize();
        var nearest = absolute.getParent();
        while (!Files.exists(nearest)) {
            nearest = nearest.getParent();
        }
        try {
            return new StagingFolder(absolute, Files.createDirectory(nearest.resolve(PREFIX + UUID.randomUUID())));
        } catch (IOException unwritable) {
            var failure = CodedFailure.of(unwritable);
            if (failure.code() == ErrorCode.DISK_FULL) {
                throw failure.exception(unwritable);
            }
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "Cannot write %s, since %s is not a writable folder.".formatted(target, nearest));
        }
    }

    /** An empty folder will do, as {@code mktemp -d} makes one: the rename replaces it. */
    public static void requireFree(Path target) {
        String[] inside = Files.isSymbolicLink(target) ? null : target.toFile().list();
        if (Files.exists(target, NOFOLLOW_LINKS) && (inside == null || inside.length > 0)) {
            throw new CodedException(
                    ErrorCode.OUTPUT_EXISTS, target + " already exists. Remove it, or choose another --out.");
        }
    }

    /** Removes the staging folders that a killed process left anywhere below a folder that the caller alone writes. */
    public static void sweep(Path owned) throws IOException {
        try (var paths = Files.walk(owned)) {
            paths.filter(path -> path.toFile().getName().startsWith(PREFIX))
                    .toList()
                    .forEach(staging -> FileUtils.deleteQuietly(staging.toFile()));
        }
    }

    void publish() {
        try (var paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                sync(path);
            }
            Files.createDirectories(target.getParent());
            Files.move(folder, target, ATOMIC_MOVE);
            sync(target.getParent());
        } catch (IOException failed) {
            requireFree(target);
            throw new UncheckedIOException(failed);
        }
    }

    @Override
    public void close() {
        FileUtils.deleteQuietly(folder.toFile());
    }

    void append(String file, byte[] bytes) {
        try {
            Files.write(folder.resolve(file), bytes, CREATE, APPEND);
        } catch (IOException unwritable) {
            throw new UncheckedIOException(unwritable);
        }
    }

    void copyIn(Path file) {
        try {
            Files.copy(file, folder.resolve(file.getFileName()));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
