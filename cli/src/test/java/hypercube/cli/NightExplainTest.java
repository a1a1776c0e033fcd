package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code night --explain}, held against the night that it explains. */
@Tag("slow")
class NightExplainTest {
    private static final String PATHS = "SELECT a.src, b.dst FROM edges a JOIN edges b ON b.src = a.dst";

    @TempDir
    Path folder;

    private Terminal terminal;

    @BeforeEach
    void load() throws Exception {
        terminal = new Terminal(folder);
        terminal.write("edges.csv", "src,dst\n1,2\n2,3\n3,1\n");
        terminal.json("load", "edges=edges.csv");
        terminal.write("batch/ada/paths.sql", PATHS);
        terminal.write("batch/bob/paths.sql", PATHS);
    }

    @Test
    void theNightKeepsToItsPlan() throws Exception {
        var plan = terminal.json("night", "batch", "--out", "out", "--explain", "--deadline", "06:00");
        assertFalse(terminal.has("out"));
        assertEquals(
                "[[\"ada/paths\",\"bob/paths\"]]", plan.get("equal_queries").toString());
        assertTrue(plan.get("forecast_seconds").asDouble() > 0 && plan.hasNonNull("deadline_epoch_millis"));

        var night = terminal.json("night", "batch", "--out", "out");
        var report = terminal.read("out/ada/paths/_report.json");
        assertEquals(plan.at("/queries/0/ceilings"), report.get("ceilings"));
        assertEquals(plan.at("/layout/memory_bytes"), report.at("/layout/memory_bytes"));
        assertEquals(
                plan.at("/layout/rows").asLong() + report.get("shuffled_rows").asLong(),
                night.get("physical_rows").asLong());
    }

    @Test
    void aJoinThatMultipliesAHubsRowsIsWarnedOf() throws Exception {
        var rows = new StringBuilder("payer,payee,at\n");
        for (int row = 0; row < 40_000; row++) {
            rows.append("%d,%d,%d\n".formatted(row, row % 2 == 0 ? -1 : row + 1, row));
        }
        terminal.write("payments.csv", rows.toString());
        terminal.json("load", "payments=payments.csv");
        var fan =
                "SELECT sum(hash(a.at, b.at, c.at)) FROM payments a JOIN payments b USING (payee) JOIN payments c USING (payee)";
        terminal.write("batch/cyd/fan.sql", fan);
        terminal.write("batch/cyd/without-hub.sql", fan + " WHERE payee > 0");
        terminal.write(
                "batch/cyd/bounded.sql", fan + " WHERE b.at - a.at BETWEEN 0 AND 9 AND c.at - b.at BETWEEN 0 AND 9");

        var runaways = terminal.json("night", "batch", "--explain").get("runaways");
        assertEquals(1, runaways.size(), runaways.toString());
        assertEquals(8e12, runaways.get("cyd/fan").asDouble(), 7e12);

        var night = terminal.run("night", "batch", "--out", "out", "--timeout", "20s")
                .with(1);
        assertTrue(night.out().contains("cyd/fan."), night.out());
        assertEquals(
                "[\"cyd/fan\"]", terminal.read("out/night.json").get("runaways").toString());
        assertEquals(4, terminal.read("out/night.json").get("complete").asInt());
    }

    @Test
    void aBadQueryIsNamedAndTheOthersArePlanned() throws Exception {
        terminal.write("batch/cyd/typo.sql", "SELECT * FROM edgs");
        terminal.write("secret", "classified");
        Files.createSymbolicLink(folder.resolve("batch/cyd/link.sql"), folder.resolve("secret"));
        String text = terminal.run("night", "batch", "--explain", "--no-reduce", "--deadline", "06:00")
                .with(2)
                .out();
        assertTrue(text.startsWith("cyd/link cannot run:") && text.contains("\ncyd/typo cannot run:"), text);
        assertFalse(text.contains("classified"), text);
        assertTrue(text.contains("No layout: reduction is turned off."), text);
        assertTrue(text.contains("bob/paths: an estimated") && text.contains("the deadline"), text);
    }
}
