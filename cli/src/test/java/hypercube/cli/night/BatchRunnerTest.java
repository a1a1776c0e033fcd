package hypercube.cli.night;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewayProcess;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.terminal.ProgressLine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class BatchRunnerTest {
    @TempDir
    Path folder;

    @Test
    void aNightThatIsStillRunningRenewsItsPin() throws Exception {
        Path batch = folder.resolve("batch");
        Files.writeString(
                Files.createDirectories(batch.resolve("ada")).resolve("endless.sql"),
                "SELECT sum(hash(id)) AS n FROM range(0, 1e15, 1, 1)");
        Path rows = Files.writeString(folder.resolve("t.csv"), "x\n1\n");
        var progress = new ProgressLine(System.err, ProgressLine.Screen.PLAIN);
        var gateway = new GatewayProcess(folder);
        gateway.start();
        var gateways = FailoverSession.remote(gateway.urls(), progress);
        var out = new LocalResultFolder(folder.resolve("results"));
        var runner = new BatchRunner(BatchQuery.allIn(batch), out, BatchOptions.usualFor(1), gateways, progress);
        var night = new FutureTask<>(() -> runner.run(Duration.ZERO));
        var thread = new Thread(night);
        try {
            gateways.current().execute("CALL load(map('t', array('%s')))".formatted(rows), Map.of());
            thread.start();
            // Deleting the lease stands for the day after which it lapses.
            Files.delete(awaitLease(night, "The night has not pinned its version"));
            awaitLease(night, "The night has not renewed its pin");
        } finally {
            gateways.close().join();
            gateway.kill();
            thread.join();
        }
    }

    private Path awaitLease(FutureTask<?> night, String otherwise) throws Exception {
        String term = ".%d.".formatted(Duration.ofDays(1).toSeconds());
        for (var limit = Instant.now().plusSeconds(120); ; Thread.sleep(20)) {
            assertFalse(night.isDone(), night::toString);
            assertTrue(Instant.now().isBefore(limit), otherwise);
            var leases = folder.resolve("store/leases")
                    .toFile()
                    .listFiles((parent, name) -> name.contains(term) && !name.startsWith("."));
            if (leases != null && leases.length > 0) {
                return leases[0].toPath();
            }
        }
    }
}
