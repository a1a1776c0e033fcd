package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a real cluster, a client that is stopped or killed takes its queries' work and scratch files along. */
@Tag("slow")
class StoppedClientTest {
    /** Only a guard against hanging. Each query would run for hours. */
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private static final int QUERIES = 12;

    /** The constant makes them differ, and the grouping gives each a shuffle of Spark's before its join. */
    private static final String ENDLESS = """
            SELECT a.id %% 7, count(*) FROM range(1000000) a
            JOIN (SELECT id %% 999999 AS id FROM range(1000000) GROUP BY 1) b ON a.id %% 2 = b.id %% 2
            WHERE xxhash64(a.id, b.id) = %d GROUP BY 1""";

    @TempDir
    static Path folder;

    private static Terminal terminal;

    @BeforeAll
    static void startCluster() throws Exception {
        terminal = new Terminal(folder);
        for (int number = 0; number < QUERIES; number++) {
            terminal.write("batch/" + number + ".sql", ENDLESS.formatted(number));
        }
        terminal.write("t.csv", "id\n1\n");
        terminal.json("cluster", "up", "--machines", "3", "--cores", "2", "--memory", "1g");
        terminal.json("load", "t=t.csv");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        terminal.json("cluster", "down");
    }

    /** The JVM takes SIGTERM as it takes Ctrl-C, and unlike SIGINT no shell above the test can have it ignored. */
    @ParameterizedTest(name = "{0}, killed: {1}")
    @CsvSource({"query batch/0.sql, true", "night batch --out stopped, false", "night batch --out killed, true"})
    void theExecutorsComeToRest(String command, boolean isKilled) throws Exception {
        var client = terminal.start(command.split(" "));
        client.await(() -> scratchFiles().size() > 6 && !executorsAreIdle());
        if (isKilled) client.process().destroyForcibly();
        else client.process().destroy();
        client.end();

        awaitRest();
    }

    @Test
    void queriesThatEndLeaveNoScratchFiles() throws Exception {
        var grouped = "SELECT a.id % 7, count(*) FROM range(3000000) a JOIN range(3000000) b ON a.id = b.id GROUP BY 1";
        assertEquals(7, terminal.json("query", grouped).get("result_rows").asInt());
        assertEquals(
                7,
                terminal.json("query", grouped, "--pairwise").get("result_rows").asInt());
        awaitRest();
    }

    private static void awaitRest() throws Exception {
        var limit = Instant.now().plus(LIMIT);
        while (!executorsAreIdle() || !scratchFiles().isEmpty()) {
            assertTrue(Instant.now().isBefore(limit), () -> "The executors work on, or keep " + scratchFiles());
        }
    }

    /** Idle is less than a fifth of one core among them, for a second. */
    private static boolean executorsAreIdle() throws Exception {
        var executors = executors();
        var before = cpuOf(executors);
        Thread.sleep(1000);
        return cpuOf(executors).minus(before).toMillis() < 200;
    }

    private static List<ProcessHandle> executors() throws Exception {
        return StreamSupport.stream(
                        terminal.json("cluster", "status").get("processes").spliterator(), false)
                .filter(process -> process.get("role").asText().equals("executor"))
                .flatMap(process -> ProcessHandle.of(process.get("pid").asLong()).stream())
                .toList();
    }

    private static Duration cpuOf(List<ProcessHandle> processes) {
        return processes.stream()
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    private static List<File> scratchFiles() {
        return below(folder.toFile())
                .filter(file -> file.getName().matches("(shuffle|temp|rdd)_.*"))
                .toList();
    }

    /** {@code Files.walk} fails on a file that is deleted under it. */
    private static Stream<File> below(File file) {
        File[] inside = file.listFiles();
        return inside == null ? Stream.of(file) : Stream.of(inside).flatMap(StoppedClientTest::below);
    }
}
