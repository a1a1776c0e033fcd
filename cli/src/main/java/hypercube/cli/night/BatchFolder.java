package hypercube.cli.night;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import hypercube.cli.client.SqlFile;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The folder of a night's queries. Analysts write its files, and an operator reads them, so a link must not lead to
 * what only the operator may read. The folder and its first-level folders may be links. Any other link must end at a
 * .sql file inside them.
 *
 * @param roots where the folder and its first-level folders really are
 */
record BatchFolder(Path path, List<Path> roots) {
    private static final int MAX_QUERY_MEBIBYTES = 16;

    static BatchFolder at(Path path) throws IOException {
        var roots = new ArrayList<>(List.of(path.toRealPath()));
        for (Path entry : entriesOf(path)) {
            if (Files.isDirectory(entry)) {
                roots.add(entry.toRealPath());
            }
        }
        return new BatchFolder(path, List.copyOf(roots));
    }

    static boolean hasQueryName(Path file) {
        return file.toFile().getName().matches(".+\\.sql");
    }

    /**
     * Every .sql file, and what may stand for queries but is not entered: a first-level link that leads nowhere, a
     * deeper link to a folder, or an unreadable folder.
     */
    List<Path> queryFiles() throws IOException {
        var files = new ArrayList<Path>();
        for (Path entry : entriesOf(path)) {
            if (Files.isDirectory(entry)) {
                addQueryFiles(entry, files);
            } else if (hasQueryName(entry) || !Files.exists(entry) && Files.isSymbolicLink(entry)) {
                files.add(entry);
            }
        }
        return files.stream().sorted().toList();
    }

    /** A refusal names neither what a link points to nor anything in it. */
    String read(Path file) {
        return SqlFile.read(file, () -> {
            try (var in = open(file)) {
                byte[] content = in.readNBytes(MAX_QUERY_MEBIBYTES << 20);
                if (in.read() >= 0) {
                    throw new CodedException(
                            ErrorCode.BAD_SQL,
                            "%s has more than %d MiB, which is the most for a night's query."
                                    .formatted(file, MAX_QUERY_MEBIBYTES));
                }
                return content;
            }
        });
    }

    private InputStream open(Path file) throws IOException {
        Path real = file.toRealPath();
        if (Files.isDirectory(real) && !canEnter(real)) {
            throw new CodedException(ErrorCode.FORBIDDEN, "The folder " + file + " cannot be read.");
        }
        Path root = roots.stream()
                .filter(real::startsWith)
                .findFirst()
                .filter(any -> hasQueryName(real) && Files.isRegularFile(real))
                .orElseThrow(() -> new CodedException(
                        ErrorCode.FORBIDDEN,
                        file + " is not a .sql file of this night, nor a link to one. Put the query itself there."));
        try (var folder = Files.newDirectoryStream(root)) {
            return folder instanceof SecureDirectoryStream<Path> secure
                    ? openWithoutLinks(secure, root.relativize(real))
                    : Files.newInputStream(real, NOFOLLOW_LINKS);
        }
    }

    /** Goes down one name at a time, since any of them may have become a link since the path was checked. */
    private static InputStream openWithoutLinks(SecureDirectoryStream<Path> folder, Path file) throws IOException {
        if (file.getNameCount() == 1) {
            return Channels.newInputStream(folder.newByteChannel(file, Set.of(READ, NOFOLLOW_LINKS)));
        }
        try (var inner = folder.newDirectoryStream(file.getName(0), NOFOLLOW_LINKS)) {
            return openWithoutLinks(inner, file.subpath(1, file.getNameCount()));
        }
    }

    private static void addQueryFiles(Path folder, List<Path> files) throws IOException {
        if (!canEnter(folder)) {
            files.add(folder);
            return;
        }
        for (Path entry : entriesOf(folder)) {
            if (Files.isDirectory(entry, NOFOLLOW_LINKS)) {
                addQueryFiles(entry, files);
            } else if (hasQueryName(entry) || Files.isDirectory(entry)) {
                files.add(entry);
            }
        }
    }

    private static boolean canEnter(Path folder) {
        return Files.isReadable(folder) && Files.isExecutable(folder);
    }

    private static List<Path> entriesOf(Path folder) throws IOException {
        try (var entries = Files.list(folder)) {
            return entries.toList();
        }
    }
}
