package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each means of shipping fewer rows pays for itself, and EXPLAIN says so in words. */
@Tag("slow")
class OptimizerFeaturesTest {
    private static final String WORKERS = "spark.hypercube.workers";

    @ParameterizedTest(name = "{0}: {1}")
    @CsvSource(delimiter = '|', textBlock = """
            01-triangle       | Folding sends a row to a cell once
            01-triangle       | textbook cube
            08-payee-star     | Heavy value 4000002654435762
            08-payee-star     | split over
            11-watchlist-ring | key filters
            13-ring-of-eight  | Bands of
            13-ring-of-eight  | Filters derived from the conditions
            """)
    void explainSays(String query, String words) throws IOException {
        var text = explain(Tidemark.query(query));
        assertTrue(text.contains(words), text);
        assertFalse(text.contains("--pairwise"), text);
    }

    /** Each step of the chain keeps as many rows as it had, while the cube must copy them many times or leave workers idle. */
    @Test
    void explainSaysWhenOneRoundIsTheWrongTool() throws IOException {
        var text = explain("""
                WITH t AS (SELECT id AS src, (id * 7919 + 1) % 20000 AS dst FROM range(20000))
                SELECT count(*) FROM t a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst JOIN t d ON d.src = c.dst
                                         JOIN t e ON e.src = d.dst JOIN t f ON f.src = e.dst JOIN t g ON g.src = f.dst""");
        assertTrue(text.contains("--pairwise"), text);
    }

    @ParameterizedTest(name = "{0} on {1} workers")
    @CsvSource({"07-layering-chain, 16", "11-watchlist-ring, 16", "11-watchlist-ring, 250", "12-closed-today, 16"})
    void keyFiltersCostFewerBytesThanTheySave(String query, int workers) throws IOException {
        var spark = Tidemark.session(Map.of(WORKERS, workers));
        var pruned = Outcome.of(spark, Tidemark.query(query));
        spark.conf().set("spark.hypercube.prune", false);
        var plain = Outcome.of(spark, Tidemark.query(query)).assertAnswer(pruned.answer());
        var text = pruned.report().estimate().text();
        assertTrue(text.contains("key filters"), text);
        assertFalse(plain.report().estimate().text().contains("key filters"), text);
        assertTrue(bytes(pruned) < bytes(plain), text);
    }

    @Test
    void withoutSkewHandlingTheMerchantSwampsOneWorker() throws IOException {
        var spark = Tidemark.session(Map.of(WORKERS, 2000, "spark.hypercube.skew", false));
        var outcome = Outcome.of(spark, Tidemark.query("08-payee-star"));
        assertTrue(outcome.figure("worker_rows_max") > 25 * outcome.figure("worker_rows_mean"));
    }

    private static String explain(String sql) throws IOException {
        return Hypercube.explain(Tidemark.session(Map.of(WORKERS, 250)).sql(sql))
                .text();
    }

    private static double bytes(Outcome outcome) {
        return outcome.figure("survey_bytes") + outcome.figure("shuffled_bytes");
    }
}
