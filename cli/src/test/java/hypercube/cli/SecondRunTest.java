package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run whose optimistic plan fails is reported as failed, and the command line makes a second one. */
@Tag("slow")
class SecondRunTest {
    /** Each account pays twice, but the payees' partitions bring in single payments, which divide by zero. */
    private static final String SHARES = """
            SELECT b.id, b.share FROM pay a JOIN (
                SELECT *, 1 / (count(*) OVER (PARTITION BY src) - 1) AS share
                FROM (SELECT *, count(*) OVER (PARTITION BY dst) AS receipts FROM pay) WHERE receipts > 0) b
            ON b.src = a.dst WHERE a.id = 7""";

    private Terminal terminal;

    @BeforeEach
    void load(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        var payments = new StringBuilder("id,src,dst\n");
        IntStream.range(0, 2000).forEach(id -> payments.append(id + "," + id / 2 + "," + id % 401 + "\n"));
        terminal.write("pay.csv", payments.toString());
        terminal.json("load", "pay=pay.csv");
    }

    @Test
    void aNightListsBothRunsAndTellsAFalseErrorFromATrueOne() throws Exception {
        terminal.write("batch/false.sql", SHARES);
        terminal.write("batch/true.sql", SHARES.replace("- 1)", "- 2)"));
        var night = terminal.run("night", "batch", "--out", "out", "--set", "spark.hypercube.eager=true", "--json")
                .with(1)
                .json();
        assertEquals(2, night.at("/queries/0/result_rows").asLong(), night::toString);
        assertEquals("BAD_SQL", night.at("/queries/1/error/code").asText(), night::toString);
        for (var query : night.get("queries")) {
            assertEquals(2, query.get("runs").size(), query::toString);
            assertEquals(
                    "OPTIMISTIC_PLAN_FAILED", query.at("/runs/0/error/code").asText());
            query.get("runs")
                    .forEach(run -> assertTrue(run.get("shuffled_rows").asLong()
                            <= run.get("estimated_rows").asLong()));
        }
    }

    @Test
    void theShellPrintsTheSecondRunsEstimate() throws Exception {
        var shell = terminal.start("shell");
        try (var input = shell.process().outputWriter()) {
            input.write("""
                    .mode csv
                    SET spark.hypercube.eager = true;
                    CALL check('%s', expect => true);
                    %s ORDER BY 1;
                    """.formatted(SHARES, SHARES));
        }
        var ended = shell.end().with(0);
        assertTrue(ended.out().endsWith("14,1.0\n15,1.0\n"), ended.out());
        assertTrue(ended.err().matches("(?s).*Estimate: .*The first run failed.*Estimate: .*"), ended.err());
    }
}
