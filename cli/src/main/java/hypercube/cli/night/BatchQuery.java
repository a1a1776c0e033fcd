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
    /** Every .sql file below the folder, by name. */
    public static List<BatchQuery> allIn(Path batch) throws IOException {
        if (!Files.isDirectory(batch)) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no folder " + batch + ".");
        }
        var folder = BatchFolder.at(batch);
        var all = folder.queryFiles().stream()
                .map(file -> new BatchQuery(nameOf(batch.relativize(file), Files.isDirectory(file)), file, folder))
                .toList();
        if (all.isEmpty()) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no .sql file below " + batch + ".");
        }
        return all;
    }

    /** A folder that is not entered is a query that fails, under a name that no file's query has. */
    private static String nameOf(Path file, boolean isFolder) {
        return isFolder ? file + "/" : file.toString().replaceFirst("\\.sql$", "");
    }

    /** The first-level folder. Files outside any folder count as one analyst's. */
    String analyst() {
        return name.contains("/") ? name.substring(0, name.indexOf('/')) : ".";
    }

    /** Reads the file, as it is now. */
    PendingQuery read() {
        return new PendingQuery(name, analyst(), folder.read(file));
    }
}
