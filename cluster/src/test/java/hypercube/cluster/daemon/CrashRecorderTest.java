package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.quarantine.QuarantineFolder;
import hypercube.testing.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashRecorderTest {
    @TempDir
    Path folder;

    @Test
    void aKillAccusesNoQuery() throws Exception {
        assertFalse(isAccusedAfter(1));
    }

    /** The test sends the signal that the kernel would. */
    @Test
    @KnownIssue(name = "quarantine-has-gaps", failsWith = "It is never suspected")
    void aQueryThatGetsEveryGatewayKilledIsAccused() throws Exception {
        assertTrue(isAccusedAfter(20), "It is never suspected");
    }

    private boolean isAccusedAfter(int kills) throws Exception {
        var recorder = new CrashRecorder(new QuarantineFolder(folder), "m1", Duration.ofSeconds(12));
        for (int i = 0; i < kills; i++) {
            recorder.settlePredecessor();
            Files.createFile(Files.createDirectories(folder.resolve("running")).resolve("a1.run" + i));
            Process gateway = new ProcessBuilder("cat").start();
            recorder.started(gateway);
            // The process's own method would also close its input, at which it may exit by itself.
            gateway.toHandle().destroyForcibly();
            gateway.waitFor();
        }
        return recorder.report("a1").entries().containsKey("a1");
    }
}
