package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.gateway.quarantine.QuarantineFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrashRecorderTest {
    @ParameterizedTest
    @CsvSource({"0, 0, false", "0, 1, true", "1, 1, false"})
    void aKillIsACrashIfTheKernelHasCountedOneSinceTheLastAnswer(
            int killsAtLastAnswer, int killsAtEnd, boolean isCrash, @TempDir Path folder) throws Exception {
        Path counters = Files.writeString(folder.resolve("vmstat"), "pgfault 1\noom_kill 0");
        Files.createFile(Files.createDirectory(folder.resolve("running")).resolve("a1.first"));
        var recorder = new CrashRecorder(new QuarantineFolder(folder), "m1", Duration.ofSeconds(12), counters);
        Process gateway = new ProcessBuilder("cat").start();
        try {
            recorder.started(gateway);
            Files.writeString(counters, "pgfault 2\noom_kill " + killsAtLastAnswer);
            recorder.beforeAsking().run();
            Files.writeString(counters, "pgfault 3\noom_kill " + killsAtEnd);
        } finally {
            // The process's own method would also close its input, at which it may exit by itself.
            gateway.toHandle().destroyForcibly();
            gateway.waitFor();
        }
        assertEquals(isCrash, recorder.report("a1").entries().containsKey("a1"));
    }
}
