package hypercube.cli.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.night.PendingQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One query of a night.
 *
 * @param name its file's path within the batch, without ".sql", which is also its result's path within OUT
 * @param asked makes the text that is run out of the file's
 */
public record BatchQuery(String name, Path file, BatchFolder folder, UnaryOperator<String> asked) {
    /** What Java puts in place of a byte of a file's name that it cannot decode. */
    private static final String UNDECODED = "\uFFFD";

    BatchQuery(String name, Path file, BatchFolder folder) {
        this(name, file, folder, UnaryOperator.identity());
    }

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

    public BatchQuery askedAs(UnaryOperator<String> question) {
        return new BatchQuery(name, file, folder, question);
    }

    /** Reads the file, as it is now. */
    PendingQuery read() {
        if (folder.path().relativize(file).toString().contains(UNDECODED) || name.matches("(?s)(.*/)?\\.\\.?")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "No result can be named after %s, since its path is not UTF-8, or its name is only dots. Rename it."
                            .formatted(file));
        }
        return new PendingQuery(name, asked.apply(folder.read(file)));
    }
}
