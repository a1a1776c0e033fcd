package hypercube.cli.night;

import hypercube.cli.client.SqlFile;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One query of a night.
 *
 * @param name its file's path within the batch, without ".sql", which is also its result's path within OUT
 */
public record BatchQuery(String name, Path file) {
    /** Every .sql file below the folder, by name. */
    public static List<BatchQuery> allIn(Path batch) throws IOException {
        if (!Files.isDirectory(batch)) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no folder " + batch + ".");
        }
        try (var paths = Files.walk(batch, FileVisitOption.FOLLOW_LINKS)) {
            var all = paths.filter(path -> path.toFile().getName().matches(".+\\.sql") && !Files.isDirectory(path))
                    .sorted()
                    .map(file ->
                            new BatchQuery(batch.relativize(file).toString().replaceFirst("\\.sql$", ""), file))
                    .toList();
            if (all.isEmpty()) {
                throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no .sql file below " + batch + ".");
            }
            return all;
        }
    }

    /** The first-level folder. Files outside any folder count as one analyst's. */
    String analyst() {
        return name.contains("/") ? name.substring(0, name.indexOf('/')) : ".";
    }

    /** Reads the file, as it is now. */
    PendingQuery read() {
        return new PendingQuery(name, analyst(), SqlFile.read(file));
    }
}
