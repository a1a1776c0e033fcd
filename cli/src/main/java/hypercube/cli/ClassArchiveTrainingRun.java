package hypercube.cli;

import hypercube.gateway.client.SessionFactory;
import java.util.Map;

/** What the launcher runs to learn which classes belong in its archive: the demo, and a call to a remote gateway. */
final class ClassArchiveTrainingRun {
    private static final String NOBODY = "sc://127.0.0.1:1";

    private ClassArchiveTrainingRun() {}

    /** @param arguments a folder for the demo's store */
    public static void main(String[] arguments) {
        int exitCode = Main.run("demo", "--json", "--home", arguments[0]);
        try {
            SessionFactory.call(SessionFactory.remote(NOBODY), "SELECT :one", Map.of("one", 1));
        } catch (Exception unanswered) {
            // The call was made only to load its classes, so its failure does not matter.
        }
        System.exit(exitCode);
    }
}
