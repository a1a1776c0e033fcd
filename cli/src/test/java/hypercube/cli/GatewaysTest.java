package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import hypercube.cluster.report.HttpRequests;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The active gateway of a real cluster, its standby, and three executors. */
@Tag("slow")
class GatewaysTest {
    private static final String ENDLESS = "SELECT sum(hash(id)) FROM range(1000000000000000)";
    private static final HttpRequests HTTP = new HttpRequests(Duration.ofMinutes(1), Map.of());

    /** Only a guard against hanging, on the slowest machine. */
    private static final Duration LIMIT = Duration.ofMinutes(5);

    private static Terminal terminal;

    private JsonNode active;
    private JsonNode standby;

    @BeforeAll
    static void up(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        terminal.json("cluster", "up", "--machines", "3", "--cores", "4", "--memory", "1g");
    }

    @AfterAll
    static void down() throws Exception {
        terminal.json("cluster", "down");
    }

    @BeforeEach
    void findTheGateways() throws Exception {
        terminal.json("cluster", "status", "--wait");
        active = only("gateway", true);
        standby = only("gateway", false);
        await(() -> gauge(active, "executors") == 3);
    }

    @Test
    void bothGatewaysAnswerAndNoExecutorMoves() throws Exception {
        List<Long> executors = executors();
        var throughStandby = SessionFactory.remote(url(standby));
        throughStandby.sql("CREATE TEMP VIEW wide AS SELECT id, repeat('x', 1000) AS text FROM range(50000)");
        queryDuring(() -> {
            assertEquals(50_000, throughStandby.table("wide").collectAsList().size());
            return null;
        });
        assertEquals(ErrorCode.BAD_SQL, failure(throughStandby, "SELECT * FROM absent"));
        assertEquals(executors, executors());
        assertEquals(0, gauge(standby, "executors"));
    }

    @Test
    void aQueryAtOneGatewayIsSeenAndCancelledThroughTheOther() throws Exception {
        var client = terminal.start("query", ENDLESS, "--connect", url(active));
        await(() -> gauge(active, "queries_running") == 1);
        var throughStandby = SessionFactory.remote(url(standby));
        assertTrue(throughStandby.sql("CALL gateway()").first().<Boolean>getAs("forwarded"));
        String id = SessionFactory.call(throughStandby, "CALL queries()", Map.of())
                .get(0)
                .getAs("id");
        SessionFactory.call(throughStandby, "CALL cancel(id => :id)", Map.of("id", id));
        client.end().with(1);
        await(() -> gauge(active, "queries_running") == 0);
    }

    @Test
    void aQueryEndsWithItsClientAtEitherGateway() throws Exception {
        for (JsonNode gateway : List.of(active, standby)) {
            var client = terminal.start("query", ENDLESS, "--connect", url(gateway));
            await(() -> gauge(active, "queries_running") == 1);
            client.process().destroyForcibly();
            await(() -> gauge(active, "queries_running") == 0);
        }
    }

    @Test
    void theStandbyTakesOverUnaskedFromAGatewayThatIsKilled() throws Exception {
        assertTakesOverAfter("-KILL");
    }

    /** Its supervisor is frozen too, or that would in the end kill it, and so hide a master that drops nobody. */
    @Test
    void theStandbyTakesOverUnaskedFromAGatewayThatIsFrozen() throws Exception {
        JsonNode supervisor = processes("node")
                .filter(node -> node.get("machine").equals(active.get("machine")))
                .collect(MoreCollectors.onlyElement());
        signal("-STOP", supervisor);
        try {
            assertTakesOverAfter("-STOP");
        } finally {
            signal("-CONT", active);
            signal("-CONT", supervisor);
        }
        await(() -> ProcessHandle.of(active.get("pid").asLong()).isEmpty());
        assertEquals(3, gauge(standby, "executors"));
    }

    @Test
    void losingZooKeepersLeaderDeposesNobodyAndFailsNoQuery() throws Exception {
        JsonNode leader = only("zookeeper", true);
        queryDuring(() -> {
            signal("-STOP", leader);
            try {
                // Longer than any session of ZooKeeper's lasts, and than its election takes.
                Thread.sleep(15_000);
            } finally {
                signal("-CONT", leader);
            }
            return null;
        });
        assertEquals(1, gauge(active, "active"));
        assertEquals(0, gauge(standby, "active"));
    }

    private void assertTakesOverAfter(String blow) throws Exception {
        var old = SessionFactory.remote(url(standby));
        old.sql("SET spark.sql.session.timeZone=Asia/Tokyo");
        signal(blow, active);
        await(() -> gauge(standby, "executors") == 3);
        assertEquals(
                ErrorCode.GATEWAY_UNAVAILABLE,
                failure(old, "SELECT current_timezone()"),
                "A session went on without its settings");
        assertSums(SessionFactory.remote(url(standby)));
    }

    /** Keeps both gateways busy, and checks every answer. */
    private void queryDuring(Callable<?> event) throws Exception {
        var done = new AtomicBoolean();
        ExecutorService threads = Executors.newCachedThreadPool();
        var clients = Stream.of(active, standby)
                .map(gateway -> SessionFactory.remote(url(gateway)))
                .map(session -> threads.submit(() -> {
                    do {
                        assertSums(session);
                    } while (!done.get());
                }))
                .toList();
        try {
            event.call();
        } finally {
            done.set(true);
            threads.shutdown();
        }
        for (Future<?> client : clients) {
            client.get();
        }
    }

    private static void assertSums(SparkSession session) {
        assertEquals(4950, session.sql("SELECT sum(id) FROM range(100)").first().getLong(0));
    }

    private static ErrorCode failure(SparkSession session, String sql) {
        return CodedFailure.of(
                        assertThrows(Exception.class, () -> session.sql(sql).collect()))
                .code();
    }

    private static void signal(String signal, JsonNode process) throws Exception {
        terminal.startProgram(List.of("kill", signal, process.get("pid").asText()))
                .end()
                .with(0);
    }

    private static Stream<JsonNode> processes(String role) throws Exception {
        return terminal.json("cluster", "status")
                .get("processes")
                .valueStream()
                .filter(process -> process.get("role").asText().equals(role));
    }

    private static JsonNode only(String role, boolean leader) throws Exception {
        return processes(role)
                .filter(process -> process.get("leader").asBoolean() == leader)
                .collect(MoreCollectors.onlyElement());
    }

    private static List<Long> executors() throws Exception {
        return processes("executor")
                .map(process -> process.get("pid").asLong())
                .sorted()
                .toList();
    }

    private static String url(JsonNode gateway) {
        return "sc://" + gateway.get("address").asText() + ":15002";
    }

    private static int gauge(JsonNode gateway, String name) throws Exception {
        var page = new String(HTTP.send("GET", gateway.get("address").asText() + ":15003/metrics"));
        var line = Pattern.compile("(?m)^hypercube_" + name + " (\\d+)").matcher(page);
        assertTrue(line.find(), page);
        return Integer.parseInt(line.group(1));
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        for (var limit = Instant.now().plus(LIMIT); !condition.call(); Thread.sleep(50)) {
            assertTrue(Instant.now().isBefore(limit), "It never came to that");
        }
    }
}
