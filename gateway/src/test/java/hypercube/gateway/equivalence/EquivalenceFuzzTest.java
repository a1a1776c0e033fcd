package hypercube.gateway.equivalence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Features that are nested in each other give what DuckDB gives with all of them written out. {@code
 * -Dequivalence.first=100 -Dequivalence.seeds=20 -Dequivalence.cases=60} runs other histories, more of them, and more
 * cases in each of their rounds.
 */
@Tag("slow")
class EquivalenceFuzzTest {
    private static final List<String> FEATURES = List.of(
            "function",
            "table function",
            "view",
            "DataFrame",
            "WITH",
            "correlation",
            "BETWEEN",
            "nullif",
            "VERSION AS OF",
            "pinned version",
            "results",
            "result_changes",
            "SINCE",
            "SWEEP",
            "overtaken UPDATE",
            "restored backup",
            "layout with appends");

    @Test
    void eachFeatureEqualsWhatItStandsFor(@TempDir Path folder) throws SQLException {
        var findings = new Findings();
        long first = Long.getLong("equivalence.first", 0);
        System.setProperty("spark.master", "local[2]");
        try {
            for (long seed = first; seed < first + Long.getLong("equivalence.seeds", 2); seed++) {
                Path own = folder.resolve("seed-" + seed);
                try (var stores = new TwinStores(own.resolve("home"))) {
                    new TwinHistory(seed, stores, findings).live(Integer.getInteger("equivalence.cases", 24), own);
                }
                System.out.printf("Seed %d: %d faults, %s%n", seed, findings.faults.size(), findings);
            }
        } finally {
            System.clearProperty("spark.master");
        }
        assertEquals(List.of(), findings.faults);
        FEATURES.forEach(feature -> assertTrue(findings.countOf(feature) > 0, "No answer with " + feature));
        assertTrue(findings.countOf("with rows") > findings.countOf("answered") / 2, findings::toString);
        int unanswered = findings.countOf("refused") + findings.countOf("DuckDB has no answer");
        assertTrue(unanswered < findings.countOf("answered") / 4, findings::toString);
    }
}
