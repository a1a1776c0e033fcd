package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cli.client.BackgroundThreads;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Detached nights on a real cluster, with their results on HDFS. Query n has n rows on its night's version, and more on any later one. */
@Tag("slow")
@Execution(ExecutionMode.SAME_THREAD)
class DetachedNightTest {
    private static final int QUERIES = 40;

    /** Only a guard against hanging, on the slowest machine. */
    private static final Duration LIMIT = Duration.ofMinutes(5);

    @TempDir
    static Path folder;

    private static Terminal terminal;
    private JsonNode cluster;
    private long version;
    private String out;

    @BeforeAll
    static void startCluster() throws Exception {
        terminal = new Terminal(folder);
        var ring = new StringBuilder("src,dst\n");
        IntStream.range(0, 99).forEach(node -> ring.append(node + "," + (node / 3 * 3 + (node + 1) % 3) + "\n"));
        terminal.write("ring.csv", ring.toString());
        for (int number = 0; number < QUERIES; number++) {
            // The pause keeps the night going until the fault has struck.
            terminal.write("batch/" + number + ".sql", """
                    SELECT a.src FROM edges a JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst
                    WHERE c.dst = a.src AND a.src < %d
                    UNION ALL SELECT id FROM range(0, 1, 1, 1) WHERE reflect('java.lang.Thread', 'sleep', 700L) = ''""".formatted(number));
        }
        terminal.json("cluster", "up", "--machines=3", "--cores=2", "--memory=1g", "--set=gateway.memory=1g");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        terminal.json("cluster", "down");
    }

    @BeforeEach
    void detach() throws Exception {
        cluster = terminal.json("cluster", "status", "--wait");
        version = terminal.json("load", "edges=ring.csv").get("version").asLong();
        out = "hdfs://hypercube/nights/" + version;
        var accepted = terminal.json("night", "batch", "--out", out, "--parallel=2", "--detach");
        assertEquals("accepted", accepted.get("status").asText());
    }

    @Test
    void itOutlivesItsFollowerAndItsGateway() throws Exception {
        var follower = terminal.start("night", "batch", "--out", out);
        follower.await(() -> Files.readString(follower.err()).contains("queries to run"));
        follower.process().destroyForcibly().waitFor();
        terminal.json("load", "--append", "edges=ring.csv");

        JsonNode before = awaitLog(gateways(), log -> log.get("complete").asInt() >= 3);
        assertEquals("running", before.get("status").asText(), "The kill would come too late.");
        signal("KILL", before.findValue("gateway").asText());

        // No client asks for the takeover.
        JsonNode after = awaitLog(gateways(), log -> !log.get("status").asText().equals("running"));
        assertTakenOverOnceAndExact(before, after);
    }

    @Test
    void aFrozenGatewayThatWakesChangesNothing() throws Exception {
        JsonNode before = awaitLog(gateways(), log -> log.get("complete").asInt() >= 3);
        String frozen = before.findValue("gateway").asText();
        signal("STOP", frozen);
        JsonNode takenOver;
        try {
            takenOver =
                    awaitLog(gatewaysBut(frozen), log -> !log.get("takeovers").isEmpty());
        } finally {
            signal("CONT", frozen);
        }
        assertEquals("running", takenOver.get("status").asText(), "The gateway woke too late.");

        var follower = terminal.start("night", "batch", "--out", out, "--json");
        var complete = new AtomicInteger();
        JsonNode after = awaitLog(gatewaysBut(frozen), log -> {
            assertEquals(1, log.get("takeovers").size(), "An older log has come back.");
            assertTrue(
                    complete.getAndSet(log.get("complete").asInt()) <= complete.get(), "An older log has come back.");
            return !log.get("status").asText().equals("running");
        });
        assertEquals(QUERIES, follower.end().with(0).json().get("complete").asInt());
        assertTakenOverOnceAndExact(before, after);
    }

    private void assertTakenOverOnceAndExact(JsonNode before, JsonNode after) throws Exception {
        assertEquals("complete", after.get("status").asText(), after.toString());
        assertEquals(1, after.get("takeovers").size());
        assertTrue(after.get("busy_fraction").asDouble() > 0);
        SparkSession session =
                SessionFactory.remote("sc://" + after.at("/takeovers/0/gateway").asText());
        for (int index = 0; index < QUERIES; index++) {
            JsonNode query = after.get("queries").get(index);
            JsonNode report = recall(session, query.get("name").asText() + "/_report.json");
            assertEquals(version, report.get("version").asLong());
            assertEquals(query.get("name").asLong(), report.get("result_rows").asLong());
            assertEquals(
                    1,
                    query.get("runs")
                            .valueStream()
                            .filter(run -> !run.has("error"))
                            .count(),
                    query.toString());
            if (before.get("queries").get(index).get("status").asText().equals("complete")) {
                assertEquals(before.get("queries").get(index), query, "It was run again.");
            }
        }
        assertEquals(
                QUERIES * (QUERIES - 1) / 2,
                session.read().parquet(out + "/*/part-*").count());
        session.stop();
    }

    /** Reads night.json through any of these gateways that answers. */
    private JsonNode awaitLog(Stream<JsonNode> gateways, Predicate<JsonNode> condition) throws InterruptedException {
        List<String> urls = gateways.map(
                        gateway -> "sc://" + gateway.get("address").asText() + ":15002")
                .toList();
        var limit = Instant.now().plus(LIMIT);
        for (int turn = 0; ; turn++) {
            SparkSession session = SessionFactory.remote(urls.get(turn % urls.size()));
            try {
                for (; Instant.now().isBefore(limit); Thread.sleep(100)) {
                    JsonNode log = recall(session, "night.json");
                    if (condition.test(log)) {
                        return log;
                    }
                }
                throw new AssertionError("It never came to that: " + recall(session, "night.json"));
            } catch (Exception lost) {
                assertTrue(Instant.now().isBefore(limit), lost::toString);
                Thread.sleep(100);
            } finally {
                BackgroundThreads.run(session::stop);
            }
        }
    }

    private JsonNode recall(SparkSession session, String file) {
        var text = SessionFactory.call(session, "CALL recall(:url)", Map.of("url", out + "/" + file));
        return Json.read(text.get(0).getString(0), JsonNode.class);
    }

    private void signal(String signal, String address) throws Exception {
        JsonNode gateway =
                gateways().filter(process -> isAt(process, address)).findAny().orElseThrow();
        terminal.startProgram(List.of("kill", "-" + signal, gateway.get("pid").asText()))
                .end()
                .with(0);
    }

    private Stream<JsonNode> gateways() {
        return cluster.get("processes")
                .valueStream()
                .filter(process -> process.get("role").asText().equals("gateway"));
    }

    private Stream<JsonNode> gatewaysBut(String address) {
        return gateways().filter(process -> !isAt(process, address));
    }

    private static boolean isAt(JsonNode process, String address) {
        return address.startsWith(process.get("address").asText() + ":");
    }
}
