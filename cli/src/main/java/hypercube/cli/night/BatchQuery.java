package hypercube.cli.night;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One query of a night.
 *
 * @param name its file's path within the batch, without ".sql", which is also its result's path within OUT
 */
public record BatchQuery(String name, Path file, BatchFolder folder) {
    /** What Java puts in place of a byte of a file's name that it cannot decode. */
    private static final String UNDECODED = "\uFFFD";

    /** Every .sql file below the folder, by name. */
    public static List<BatchQuery> allIn(Path batch) throws IOException {
        if (!Files.isDirectory(batch)) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no folder " + batch + ".");
        }
        var folder = BatchFolder.at(batch);
        var all = folder.queryFiles().stream()
                .map(file -> new BatchQuery(nameOf(file, batch), file, folder))
                .toList();
        if (all.isEmpty()) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no .sql file below " + batch + ".");
        }
        return all;
    }

    /** A folder that is not entered, or a path that is not text, is a query that fails, under a name that no other has. */
    private static String nameOf(Path file, Path batch) {
        String path = batch.relativize(file).toString();
        if (path.contains(UNDECODED)) {
            return batch.toUri().relativize(file.toUri()).getRawPath() + "/";
        }
        return Files.isDirectory(file) || !BatchFolder.hasQueryName(file)
                ? path + "/"
                : path.replaceFirst("\\.sql$", "");
    }

    /** The first-level folder. Files outside any folder count as one analyst's. */
    String analyst() {
        return name.contains("/") ? name.substring(0, name.indexOf('/')) : ".";
    }

    /** Reads the file, as it is now. */
    PendingQuery read() {
        if (folder.path().relativize(file).toString().contains(UNDECODED) || name.matches("(?s)(.*/)?\\.\\.?")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "No result can be named after %s, since its path is not UTF-8, or its name is only dots. Rename it."
                            .formatted(file));
        }
        return new PendingQuery(name, analyst(), folder.read(file));
    }
}
