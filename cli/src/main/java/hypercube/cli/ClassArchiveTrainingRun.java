package hypercube.cli;

import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.IOUtils;

/**
 * What the launcher runs to learn which classes belong in its archive: the demo, a night that has the common parts of SQL, and
 * a call to a remote gateway.
 */
final class ClassArchiveTrainingRun {
    private static final String NOBODY = "sc://127.0.0.1:1";

    private ClassArchiveTrainingRun() {}

    /** @param arguments a folder for the demo's store */
    public static void main(String[] arguments) throws IOException {
        int exitCode = Math.max(Main.run("demo", "--json", "--home", arguments[0]), runNight(Path.of(arguments[0])));
        try {
            SessionFactory.call(SessionFactory.remote(NOBODY), "SELECT :one", Map.of("one", 1));
        } catch (Exception unanswered) {
            // The call was made only to load its classes, so its failure does not matter.
        }
        System.exit(exitCode);
    }

    private static int runNight(Path home) throws IOException {
        String[] queries = IOUtils.resourceToString("/hypercube/cli/training-night.sql", StandardCharsets.UTF_8)
                .split(";\n");
        Path batch = Files.createDirectories(home.resolve("training"));
        for (int number = 0; number < queries.length; number++) {
            Files.writeString(batch.resolve(number + ".sql"), queries[number]);
        }
        return Main.run("night", batch.toString(), "--out", batch + "-results", "--json", "--home", home.toString());
    }
}
