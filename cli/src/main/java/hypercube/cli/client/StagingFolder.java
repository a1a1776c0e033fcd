package hypercube.cli.client;

import static hypercube.cli.client.ResultDestination.REPORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.result.ResultParts;
import hypercube.store.disk.FolderSync;
import hypercube.store.disk.LocationParser;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.UUID;
import java.util.stream.Collectors;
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

    /** @param owner the {@code --out} of the command that writes the draft, which is the target or a folder above it */
    static StagingFolder of(Path target, Path owner) {
        requireFree(target);
        var absolute = LocationParser.absolute(target);
        var nearest = absolute.getParent();
        while (!Files.exists(nearest)) {
            nearest = nearest.getParent();
        }
        try {
            return new StagingFolder(
                    absolute, Files.createDirectory(nearest.resolve(prefixOf(owner) + UUID.randomUUID())));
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

    /**
     * Removes the drafts that a killed command left below its {@code --out}, which the caller must have locked. Other
     * commands may be writing below the same folder, so their drafts stay, and files may vanish during the walk.
     */
    public static void sweep(Path owner) throws IOException {
        String own = prefixOf(owner);
        Files.walkFileTree(owner, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                if (!folder.toFile().getName().startsWith(own)) {
                    return FileVisitResult.CONTINUE;
                }
                FileUtils.deleteQuietly(folder.toFile());
                return FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path gone, IOException failure) {
                return FileVisitResult.CONTINUE;
            }
        });
    }

    /** Adds the report and publishes, unless the draft's files are not those that the report describes. */
    void publishWith(JsonNode report) {
        append(REPORT, Json.write(report).getBytes(UTF_8));
        try (var files = Files.list(folder)) {
            ResultParts.requireWhole(
                    report,
                    files.map(Path::toFile)
                            .filter(file -> !file.getName().equals(REPORT))
                            .collect(Collectors.toMap(File::getName, File::length)));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
        publish();
    }

    void publish() {
        try (var paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                sync(path);
            }
            Files.createDirectories(target.getParent());
            Files.move(folder, target, ATOMIC_MOVE);
            FolderSync.upwardsFrom(target.getParent());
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

    private static String prefixOf(Path owner) {
        return PREFIX
                + UUID.nameUUIDFromBytes(
                        LocationParser.absolute(owner).toString().getBytes(UTF_8)) + "-";
    }

    static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
