package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;

/**
 * Lists folders of a local disk for a {@link FileListing}. Hadoop's local file system leaves out the entries that it
 * cannot examine, and follows links in circles; this refuses both.
 */
final class LocalFolderReader {
    private LocalFolderReader() {}

    static List<FileStatus> entries(FileSystem system, org.apache.hadoop.fs.Path folder, Predicate<String> wanted)
            throws IOException {
        List<FileStatus> entries = new ArrayList<>();
        try (DirectoryStream<Path> all = Files.newDirectoryStream(onDisk(folder))) {
            for (Path entry : all) {
                if (wanted.test(entry.getFileName().toString())) {
                    requireUsable(entry);
                    entries.add(system.getFileStatus(new org.apache.hadoop.fs.Path("file", null, entry.toString())));
                }
            }
        } catch (DirectoryIteratorException failure) {
            throw failure.getCause();
        }
        return entries;
    }

    /** Refuses what is not a readable, regular file, and a link to a file that the listing also has by its own name. */
    static void requireEachReadableOnce(FileListing listing) throws IOException {
        Path base = onDisk(listing.base()).toRealPath();
        Set<Path> named = listing.files().stream()
                .map(file -> base.resolve(listing.nameOf(file)))
                .collect(Collectors.toSet());
        for (FileStatus listed : listing.files()) {
            Path file = onDisk(listed.getPath());
            if (!Files.isRegularFile(file)) {
                throw new CodedException(ErrorCode.UNSUPPORTED_INPUT, file + " is not a regular file.");
            } else if (file.getFileName().toString().contains(":")) {
                throw new CodedException(
                        ErrorCode.UNSUPPORTED_INPUT,
                        "Hadoop cannot open %s, whose name has a colon. Rename it.".formatted(file));
            } else if (!Files.isReadable(file)) {
                throw new CodedException(
                        ErrorCode.FILE_NOT_FOUND, "Cannot read %s: permission denied.".formatted(file));
            }
            Path target = file.toRealPath();
            if (named.contains(target) && !target.equals(base.resolve(listing.nameOf(listed)))) {
                throw new CodedException(
                        ErrorCode.UNSUPPORTED_INPUT,
                        "%s is a link to %s, whose rows would be loaded twice. Give a path that has only one of them."
                                .formatted(file, target));
            }
        }
    }

    /** Where the file is once all links have been followed. */
    static org.apache.hadoop.fs.Path targetOf(FileStatus file) throws IOException {
        return new org.apache.hadoop.fs.Path(
                "file", null, onDisk(file.getPath()).toRealPath().toString());
    }

    private static void requireUsable(Path entry) throws IOException {
        if (!survivesAsText(entry)) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT, "The name of %s is not UTF-8. Rename it.".formatted(entry));
        } else if (!Files.isSymbolicLink(entry)) {
            return;
        } else if (!Files.exists(entry)) {
            throw new CodedException(
                    ErrorCode.FILE_NOT_FOUND,
                    "%s is a link to %s, which cannot be found.".formatted(entry, Files.readSymbolicLink(entry)));
        } else if (entry.getParent().toRealPath().startsWith(entry.toRealPath())) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "%s is a link to a folder that holds it. Give a path that leaves it out.".formatted(entry));
        }
    }

    /** Hadoop holds paths as text, and so cannot name a file whose name does not decode. */
    private static boolean survivesAsText(Path entry) {
        try {
            return Path.of(entry.toString()).equals(entry);
        } catch (InvalidPathException undecodable) {
            return false;
        }
    }

    private static Path onDisk(org.apache.hadoop.fs.Path path) {
        return Path.of(path.toUri().getPath());
    }
}
