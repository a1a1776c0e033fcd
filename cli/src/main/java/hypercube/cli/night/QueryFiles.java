package hypercube.cli.night;

import hypercube.cli.client.SqlFile;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;

/** Reads a night's queries from a folder. */
public final class QueryFiles {
    private QueryFiles() {}

    /**
     * Every .sql file below the folder, as the JSON object that the gateway takes. A query's name is its file's path without
     * ".sql". A file that cannot be read has null for its text, which fails that query alone.
     */
    public static String asJson(Path batch) throws IOException {
        if (!Files.isDirectory(batch)) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no folder " + batch + ".");
        }
        var texts = new TreeMap<String, String>();
        try (var paths = Files.walk(batch, FileVisitOption.FOLLOW_LINKS)) {
            paths.filter(path -> path.toFile().getName().matches(".+\\.sql") && !Files.isDirectory(path))
                    .forEach(file ->
                            texts.put(batch.relativize(file).toString().replaceFirst("\\.sql$", ""), textOf(file)));
        }
        if (texts.isEmpty()) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no .sql file below " + batch + ".");
        }
        return Json.write(texts);
    }

    private static String textOf(Path file) {
        try {
            return SqlFile.read(file);
        } catch (CodedException unreadable) {
            return null;
        }
    }
}
