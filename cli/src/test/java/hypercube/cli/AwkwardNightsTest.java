package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nights in which one query, or one file's name, must not cost the others their results. */
@Tag("slow")
class AwkwardNightsTest {
    private Terminal terminal;

    @BeforeEach
    void load(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        terminal.write("t.csv", "millis\n10000\n");
        terminal.json("load", "t=t.csv");
    }

    /** The optimiser matches the constants, which takes years. */
    @Test
    void aQueryWhosePlanningNeverEndsHoldsUpNoOther() throws Exception {
        terminal.write("batch/ada/good.sql", "SELECT count(*) FROM t");
        terminal.write("batch/bob/endless.sql", "SELECT * FROM t WHERE '" + "a".repeat(60) + "!' RLIKE '^(.*a){30}$'");

        var night = terminal.start("night", "batch", "--out", "out");
        try {
            night.await(() -> terminal.has("out/night.json"));
            var clock = new UnstarvedClock(night.process());
            night.await(() -> terminal.has("out/ada/good") || clock.elapsed().toSeconds() >= 20);
            assertTrue(terminal.has("out/ada/good"), "The good query has no result");
        } finally {
            terminal.killNight(night, "out");
        }
    }

    /** One query runs at a time and takes 10 s. The other is refused after each second in the queue. */
    @Test
    void aNightIsPatientWhileItsOwnQueriesRun() throws Exception {
        for (String name : List.of("one", "two")) {
            terminal.write(
                    "batch/" + name + ".sql",
                    "SELECT reflect('java.lang.Thread', 'sleep', millis) AS " + name + " FROM t");
        }
        var limits =
                "-Xmx1g -Dspark.master=local[2] -Dspark.hypercube.gateway.queries=1 -Dspark.hypercube.gateway.queueWait=1s";
        var launcher = Terminal.ROOT.resolve("hypercube").toString();

        var night = terminal.startProgram(List.of(
                        "env",
                        "HYPERCUBE_JAVA_OPTIONS=" + limits,
                        launcher,
                        "night",
                        "batch",
                        "--out",
                        "out",
                        "--patience",
                        "1",
                        "--json"))
                .end();
        assertEquals(0, night.exitCode(), night.out());
    }

    /** No direct buffer may be larger than the heap. That error ends the process as a full heap does, but without chance. */
    @Test
    void aNightThatRunsOutOfMemorySaysSo() throws Exception {
        terminal.write("batch/endless.sql", "SELECT sum(hash(id)) FROM range(0, 1e15, 1, 1)");
        terminal.write(
                "batch/greedy.sql",
                "SELECT reflect('java.nio.ByteBuffer', 'allocateDirect', 2000000000 + int(millis)) AS buffer FROM t");
        var options = "HYPERCUBE_JAVA_OPTIONS=-Xmx1g -Dspark.master=local[2]";
        var launcher = Terminal.ROOT.resolve("hypercube").toString();

        var night = terminal.startProgram(List.of("env", options, launcher, "night", "batch", "--out", "out"))
                .end();
        assertTrue(night.err().contains("This process has run out of memory"), night.err());
        assertFalse(night.err().contains("interrupted"), night.err());
        night.with(1);
    }

    @Test
    void aResultIsNotPublishedInsideAnEarlierOne() throws Exception {
        terminal.write("batch/ring.sql", "SELECT 1 AS x");
        terminal.json("night", "batch", "--out", "out");
        terminal.write("batch/ring/wider.sql", "SELECT 2 AS x");

        var resumed = terminal.run("night", "batch", "--out", "out", "--json").with(1);
        assertFalse(terminal.has("out/ring/wider"), "A result was published inside another");
        assertEquals(1, resumed.json().get("complete").asInt(), "The earlier result is still the night's");
    }
}
