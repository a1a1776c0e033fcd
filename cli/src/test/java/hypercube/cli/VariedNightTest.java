package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Many different queries at once on a real cluster, through the night's benchmark, which holds every answer against
 * DuckDB's. Executors with one core take other paths through admission, so they get a shorter night of their own.
 */
@Tag("slow")
class VariedNightTest {
    @ParameterizedTest(name = "{1} queries on executors of {0} cores")
    @CsvSource({"4, 100", "1, 30"})
    void everyAnswerIsExactAndTakesOneRound(int cores, int queries, @TempDir Path folder) throws Exception {
        var terminal = new Terminal(folder);
        var command = new ArrayList<>(List.of(Terminal.ROOT.resolve("bench/run").toString()));
        command.addAll(List.of("night --transfers 1e6 --runs 1 --warm-up 0 --no-pairwise --work .".split(" ")));
        command.addAll(List.of("--machines=3", "--memory=1g", "--cores=" + cores, "--queries=" + queries));
        try {
            var screen = terminal.startProgram(command).end();
            assertEquals(0, screen.exitCode(), screen.out() + screen.err());
            assertTrue(screen.out().contains("All " + queries + " answers match DuckDB"), screen.out());
            assertTrue(screen.out().contains(" 0 reruns"), screen.out());
        } finally {
            terminal.json("cluster", "down", "--home", "home");
        }

        var reports = reportsOfTheNight(terminal);
        assertEquals(queries, reports.size());
        for (var report : reports) {
            assertEquals(1, report.get("shuffle_rounds").asInt(), report::toString);
            report.get("fallbacks").forEach(join -> assertTrue(join.asText().startsWith("LEFT"), report::toString));
        }
        long empty = reports.stream()
                .filter(report -> report.get("result_rows").asLong() == 0)
                .count();
        assertFalse(2 * empty > queries, empty + " answers are empty, and so prove little.");
    }

    private static List<JsonNode> reportsOfTheNight(Terminal terminal) throws Exception {
        var reports = new ArrayList<JsonNode>();
        try (var files = Files.walk(terminal.folder())) {
            for (Path file : files.toList()) {
                if (file.endsWith("_report.json") && file.toString().contains("analyst-")) {
                    reports.add(terminal.read(file.toString()));
                }
            }
        }
        return reports;
    }
}
