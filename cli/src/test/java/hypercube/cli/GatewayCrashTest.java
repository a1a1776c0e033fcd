package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import hypercube.cluster.report.HttpRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of a real cluster's two gateways ends by its own fault, under the command line's clients. */
@Tag("slow")
class GatewayCrashTest {
    private static final String HELD = "SELECT id + %d AS answer FROM range(1, 2, 1, 1) WHERE %s";

    /** Spark evaluates this on the driver, where freeing a wild address is a segmentation fault. */
    private static final String FATAL =
            "SELECT %s, reflect('org.apache.spark.unsafe.Platform', 'freeMemory', 8L) FROM VALUES (1)";

    private static final HttpRequests HTTP = new HttpRequests(Duration.ofMinutes(1), Map.of());

    @TempDir
    Path folder;

    private Terminal terminal;
    private JsonNode cluster;
    private PipeGate gate;
    private PipeGate fatalGate;

    @BeforeEach
    void up() throws Exception {
        terminal = new Terminal(folder);
        gate = new PipeGate(folder);
        fatalGate = new PipeGate(folder);
        cluster =
                terminal.json("cluster", "up", "--machines=3", "--cores=2", "--memory=512m", "--set=gateway.memory=1g");
    }

    @AfterEach
    void down() throws Exception {
        terminal.json("cluster", "down");
        gate.close();
        fatalGate.close();
    }

    @Test
    void aDeadlockedGatewayIsUnreadyDumpsItsStateAndIsRestarted() throws Exception {
        String held = HELD.formatted(41, gate.sql());
        var client = terminal.start("shell", "--format=csv");
        try (var script = client.process().outputWriter()) {
            script.write("CREATE TEMP VIEW v AS SELECT 7 AS n;\n%s;\nSELECT n FROM v;\n".formatted(held));
        }
        client.await(() -> gateways(cluster).anyMatch(GatewayCrashTest::runsAQuery));
        JsonNode busy =
                gateways(cluster).filter(GatewayCrashTest::runsAQuery).findAny().orElseThrow();
        DeadlockAgent.loadInto(busy.get("pid").asLong(), folder);

        gate.open();
        client.await(() -> page(busy, "ready").equals("threads are deadlocked"));
        assertEquals(
                List.of("answer", "42", "n", "7"),
                client.end().with(0).out().lines().toList());

        try (var logs = Files.list(Path.of(busy.get("dir").asText()).resolveSibling("logs"))) {
            String dump = Files.readString(logs.filter(file -> file.toString().contains("gateway-stall-"))
                    .collect(MoreCollectors.onlyElement()));
            for (String part :
                    new String[] {"owned by \"other-way\"", held, "on 2 cores", "dag-scheduler-event-loop"}) {
                assertTrue(dump.contains(part), part);
            }
        }
        assertEquals(1, survivors());
    }

    @Test
    void aFatalQueryOfANightCausesTwoCrashesAndTheOthersAreAnswered() throws Exception {
        terminal.write("t.csv", "id\n1\n");
        terminal.json("load", "t=t.csv");
        String fatal = FATAL.formatted(fatalGate.sql());
        terminal.write("batch/fatal.sql", fatal);
        for (int query = 1; query <= 2; query++) {
            terminal.write("batch/slow" + query + ".sql", HELD.formatted(query, gate.sql()));
        }

        // Reduction would have the query optimised, and so crash, before any other has begun.
        var client = terminal.start("night", "batch", "--out", "out", "--no-reduce", "--json");
        client.await(() -> gate.arrivals() == 2 && fatalGate.arrivals() == 1);
        fatalGate.open();
        client.await(() -> gateways(cluster)
                .anyMatch(
                        gateway -> ProcessHandle.of(gateway.get("pid").asLong()).isEmpty()));
        gate.open();

        JsonNode night = client.end().with(1).json();
        var outcomes = new HashMap<String, String>();
        night.get("queries")
                .forEach(query -> outcomes.put(
                        query.get("name").asText(),
                        query.at("/error/code").asText(query.get("status").asText())));
        assertEquals(Map.of("fatal", "QUERY_QUARANTINED", "slow1", "complete", "slow2", "complete"), outcomes);
        assertTrue(night.toString().contains("QUERY_SUSPECTED"), "No query was a suspect");

        assertTrue(terminal.run("query", fatal).with(1).err().contains("met a fatal error of the JVM"));
        terminal.json("cluster", "status", "--wait");
        for (JsonNode gateway : gateways(cluster).toList()) {
            try (var files = Files.list(Path.of(gateway.get("dir").asText()).getParent())) {
                assertEquals(
                        1,
                        files.filter(file -> file.toString().contains("hs_err_pid"))
                                .count());
            }
        }
    }

    /** How many of the first gateways still run, once the cluster is whole again. */
    private long survivors() throws Exception {
        JsonNode now = terminal.json("cluster", "status", "--wait");
        assertTrue(now.get("whole").asBoolean(), now.toString());
        return gateways(now)
                .filter(gateway ->
                        gateways(cluster).anyMatch(first -> first.get("pid").equals(gateway.get("pid"))))
                .count();
    }

    private static Stream<JsonNode> gateways(JsonNode status) {
        return status.get("processes")
                .valueStream()
                .filter(process -> process.get("role").asText().equals("gateway"));
    }

    private static boolean runsAQuery(JsonNode gateway) {
        return page(gateway, "metrics").contains("hypercube_queries_running 1");
    }

    private static String page(JsonNode gateway, String name) {
        try {
            return new String(HTTP.send("GET", gateway.get("address").asText() + ":15003/" + name));
        } catch (IOException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }
}
