package hypercube.cli;

import hypercube.cli.client.SqlFile;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.LocationParser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** A query on the command line. */
final class SqlArgument {
    @Parameters(paramLabel = "SQL-OR-FILE", description = "A query, a file that holds one, or - for standard input.")
    String sqlOrFile;

    String sql() throws IOException {
        if (sqlOrFile.isBlank()) {
            throw new CodedException(ErrorCode.BAD_SQL, "The query is empty.");
        } else if (sqlOrFile.equals("-")) {
            return SqlFile.read(Path.of("/dev/stdin"), System.in::readAllBytes);
        }
        boolean namesFile = new File(sqlOrFile).exists() || sqlOrFile.matches("\\S*/\\S*|.*\\.sql");
        return namesFile ? SqlFile.read(LocationParser.local(sqlOrFile)) : sqlOrFile;
    }
}
