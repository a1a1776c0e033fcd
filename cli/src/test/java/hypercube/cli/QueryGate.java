package hypercube.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Holds a query up inside a gateway's process, until the test lets one run through at that process. */
public record QueryGate(Path folder) {
    /** An expression that waits at the gate, and then gives the id of its process. */
    String sql() {
        return "reflect('%s', 'pass', '%s')".formatted(QueryGate.class.getName(), folder);
    }

    boolean isReachedAt(long pid) {
        return Files.exists(folder.resolve("reached-" + pid));
    }

    void letOneThroughAt(long pid) throws IOException {
        Files.createFile(folder.resolve("open-" + pid));
    }

    /** Lets every run through from now on, so that one which is being cancelled cannot take another's pass. */
    void remove() throws IOException {
        Files.createFile(folder.resolve("removed"));
    }

    public static long pass(String folder) throws IOException, InterruptedException {
        long pid = ProcessHandle.current().pid();
        Files.writeString(Path.of(folder, "reached-" + pid), "");
        while (!Files.exists(Path.of(folder, "removed")) && !Files.deleteIfExists(Path.of(folder, "open-" + pid))) {
            Thread.sleep(5);
        }
        return pid;
    }
}
