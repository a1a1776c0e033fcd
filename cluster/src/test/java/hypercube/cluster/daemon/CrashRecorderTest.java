package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.quarantine.QuarantineFolder;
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
        assertFalse(isAccusedAfter(20, 0));
    }

    @Test
    void notEvenIfTheKernelOnceKilledAnotherProcess() throws Exception {
        assertFalse(isAccusedAfter(20, 1));
    }

    /** The test sends the signal that the kernel would, and counts it as the kernel does. */
    @Test
    void aQueryThatGetsEveryGatewayKilledIsAccused() throws Exception {
        assertTrue(isAccusedAfter(2, 2), "It is never suspected");
    }

    private boolean isAccusedAfter(int kills, int forMemory) throws Exception {
        Path counters = Files.writeString(folder.resolve("vmstat"), "pgfault 9\noom_kill 7\n");
        var recorder = new CrashRecorder(new QuarantineFolder(folder), "m1", Duration.ofSeconds(12), counters);
        for (int i = 0; i < kills; i++) {
            recorder.settlePredecessor();
            Files.createFile(Files.createDirectories(folder.resolve("running")).resolve("a1.run" + i));
            Process gateway = new ProcessBuilder("cat").start();
            recorder.started(gateway);
            Files.writeString(counters, "pgfault %d\noom_kill %d\n".formatted(10 + i, 7 + Math.min(i + 1, forMemory)));
            // The process's own method would also close its input, at which it may exit by itself.
            gateway.toHandle().destroyForcibly();
            gateway.waitFor();
        }
        return recorder.report("a1").entries().containsKey("a1");
    }
}
