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
