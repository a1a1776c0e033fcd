package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nights that lose their client or their gateway. Query n has n rows on version 1, and more on any later one. */
@Tag("slow")
class NightTest {
    private static final int QUERIES = 60;

    /** This query waits at the gate, so no night can end before its fault has struck. */
    private static final int HELD = 1;

    private Terminal terminal;
    private PipeGate gate;

    @BeforeEach
    void writeBatch(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        gate = new PipeGate(folder);
        var ring = new StringBuilder("src,dst\n");
        IntStream.range(0, 99).forEach(node -> ring.append(node + "," + (node / 3 * 3 + (node + 1) % 3) + "\n"));
        terminal.write("edges/ring.csv", ring.toString());
        for (int number = 0; number < QUERIES; number++) {
            String waiting =
                    number == HELD ? " UNION ALL SELECT id FROM range(0, 1, 1, 1) WHERE NOT " + gate.sql() : "";
            terminal.write("batch/" + name(number) + ".sql", """
                    SELECT a.src FROM edges a JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst
                    WHERE c.dst = a.src AND a.src < """ + number + waiting);
        }
    }

    @AfterEach
    void closeGate() throws IOException {
        gate.close();
    }

    @Test
    void aKilledNightResumesOnItsVersionAndOneBadQueryStopsNoOther() throws Exception {
        terminal.write("batch/analyst-0/bad.sql", "SELECT * FROM nowhere");
        terminal.json("load", "edges=edges");
        var night = terminal.start("night", "batch", "--out", "out", "--parallel", "2");
        night.await(() -> published().size() >= 5);
        terminal.killNight(night, "out");
        var before = published();
        assertFalse(before.containsKey(name(HELD)), "The kill came too late.");
        gate.open();
        assertEquals("failed", terminal.read("out/night.json").get("status").asText());
        assertEquals(
                "CANCELLED", terminal.read("out/night.json").at("/error/code").asText());

        terminal.json("load", "--append", "edges=edges");
        var resumed = terminal.run("night", "batch", "--out", "out", "--deadline", "06:00", "--json");
        assertEquals(terminal.read("out/night.json"), resumed.with(1).json());
        assertTrue(terminal.has("out/night.html"));
        assertTrue(resumed.err().contains("analyst-0/bad failed:"), resumed.err());
        assertEquals(QUERIES, resumed.json().get("complete").asInt());
        assertFalse(terminal.has("out/analyst-0/bad"));
        assertExact(before);

        terminal.write("batch/analyst-0/bad.sql", "SELECT * FROM edges");
        assertEquals(
                "complete",
                terminal.json("night", "batch", "--out", "out").get("status").asText());
        assertEquals(
                99,
                terminal.read("out/analyst-0/bad/_report.json")
                        .get("result_rows")
                        .asLong());

        terminal.write("batch/analyst-0/bad.sql", "SELECT 'another question'");
        assertTrue(terminal.run("night", "batch", "--out", "out").with(1).err().contains("another text"));
    }

    @Test
    void aNightWithoutReductionSetsThatForItsSessionAndRecordsIt() throws Exception {
        terminal.json("load", "edges=edges");
        terminal.write("asking/setting.sql", "SELECT 1 WHERE '${spark.hypercube.reduce}' = 'false'");

        var pure = terminal.json("night", "asking", "--out", "pure", "--no-reduce");
        assertFalse(pure.get("reduce").asBoolean());
        assertEquals(1, pure.at("/queries/0/result_rows").asLong());

        var usual = terminal.json("night", "asking", "--out", "usual");
        assertTrue(usual.get("reduce").asBoolean());
        assertEquals(0, usual.at("/queries/0/result_rows").asLong());
        assertTrue(usual.get("busy_fraction").asDouble() > 0, usual::toString);
    }

    @Test
    void aSweepGivesOneResultWithItsParametersAsColumns() throws Exception {
        terminal.json("load", "edges=edges");
        terminal.write(
                "scenarios/few.sql",
                "SELECT count(*) AS found FROM range(9) WHERE id < :most + :extra AND :word <> ''");
        terminal.write("values.csv", "\uFEFFmost,word,day\r\n2,\"it's, ${x}\",2026-01-02\r4,007,\"\"\r\n");
        terminal.json("night", "scenarios", "--name", "swept", "--sweep", "values.csv", "--param", "extra=1");
        String rows = terminal.run("query", "SELECT concat_ws('/', *) AS line FROM results('few')")
                .with(0)
                .out();
        assertTrue(rows.contains("2/it's, ${x}/2026-01-02/3") && rows.contains("4/007/5"), rows);

        terminal.write("values.csv", "most,word\n2\n");
        var refused = terminal.run("night", "scenarios", "--out", "never", "--sweep", "values.csv")
                .with(2);
        assertTrue(refused.err().contains("row 1 has 1 values"), refused.err());
        assertFalse(terminal.has("never"));
    }

    @Test
    void aNightRecordsWhatItsLayoutAndItsGatewayCost() throws Exception {
        terminal.json("load", "edges=edges");
        terminal.write("rings/ring.sql", Files.readString(terminal.folder().resolve("batch/analyst-1/7.sql")));

        var night = terminal.json("night", "rings", "--out", "reduced");
        assertEquals(night.at("/queries/0/completion_seconds"), night.get("first_result_seconds"));
        double waited = night.get("layout_seconds").asDouble();
        assertTrue(0 < waited && waited < night.get("first_result_seconds").asDouble(), night::toString);
        assertTrue(night.get("layout_rows").asLong() >= 99, night::toString);
        assertTrue(night.get("spark_tasks").asLong() > 0, night::toString);
        assertTrue(night.get("gateway_cpu_seconds").asDouble() > 0, night::toString);

        var pure = terminal.json("night", "rings", "--out", "pure", "--no-reduce");
        assertEquals(0, pure.get("layout_seconds").asDouble());
        assertEquals(0, pure.get("layout_rows").asLong());
    }

    @Test
    void aNightOutlivesAFrozenGateway() throws Exception {
        try {
            var cluster = terminal.json("cluster", "up", "--machines", "3", "--cores", "4", "--memory", "1g");
            var gateways = cluster.get("gateways").get(0).asText() + ","
                    + cluster.get("gateways").get(1).asText();
            terminal.json("load", "edges=edges", "--connect", gateways);

            var night = terminal.start("night", "batch", "--out", "out", "--connect", gateways, "--json");
            night.await(() -> !published().isEmpty() && gate.arrivals() > 0 && logShowsTheHeldQuery());
            var first = terminal.read("out/night.json").findValue("gateway").asText();
            var frozen = gatewayAt(first, cluster).get("pid").asText();
            terminal.startProgram(List.of("kill", "-STOP", frozen)).end().with(0);
            var before = published();
            terminal.json("load", "--append", "edges=edges", "--connect", gateways);
            gate.open();

            var summary = night.end().with(0).json();
            assertTrue(summary.findValuesAsText("code").contains("GATEWAY_UNAVAILABLE"), "The freeze came too late.");
            assertNotEquals(
                    1, summary.findValuesAsText("gateway").stream().distinct().count());
            assertTrue(summary.get("busy_fraction").asDouble() > 0, "The executors' CPU time was not counted.");
            assertExact(before);

            terminal.write(
                    "batch/analyst-1/again.sql",
                    Files.readString(terminal.folder().resolve("batch/analyst-1/7.sql")));
            var onCluster = new String[] {"night", "batch/analyst-1", "--out", "hdfs://hypercube/nights/1"};
            var written = terminal.json(onCluster);
            assertEquals(List.of("7"), written.findValuesAsText("copied_from"));
            assertEquals(written.get("queries"), terminal.json(onCluster).get("queries"));
        } finally {
            terminal.json("cluster", "down");
        }
    }

    /** The next gateway learns from the log which runs were cut short, and the log is saved only now and then. */
    private boolean logShowsTheHeldQuery() throws IOException {
        return terminal.read("out/night.json")
                .get("queries")
                .valueStream()
                .anyMatch(query -> query.get("name").asText().equals(name(HELD)) && query.findValue("gateway") != null);
    }

    private void assertExact(Map<String, JsonNode> publishedEarlier) throws IOException {
        var reports = published();
        for (int number = 0; number < QUERIES; number++) {
            assertEquals(1, reports.get(name(number)).get("version").asLong());
            assertEquals(number, reports.get(name(number)).get("result_rows").asLong());
        }
        publishedEarlier.forEach((name, report) -> assertEquals(report, reports.get(name), "Published twice."));
    }

    private Map<String, JsonNode> published() throws IOException {
        var reports = new HashMap<String, JsonNode>();
        for (int number = 0; number < QUERIES; number++) {
            if (terminal.has("out/" + name(number))) {
                reports.put(name(number), terminal.read("out/" + name(number) + "/_report.json"));
            }
        }
        return reports;
    }

    private static JsonNode gatewayAt(String address, JsonNode cluster) {
        return StreamSupport.stream(cluster.get("processes").spliterator(), false)
                .filter(process -> process.get("role").asText().equals("gateway"))
                .filter(process -> address.startsWith(process.get("address").asText() + ":"))
                .findFirst()
                .orElseThrow();
    }

    private static String name(int number) {
        return "analyst-" + number / 5 + "/" + number;
    }
}
