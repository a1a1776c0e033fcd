package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import hypercube.spark.query.QueryStats;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A block's largest input stays where it is when the others are small enough to copy. */
@Tag("slow")
class BroadcastJoinsTest {
    static final String TABLES = """
            WITH sales AS (SELECT id, id % 50 AS shop, nullif(id % 7, 0) AS day, id % 11 AS amount FROM range(20000)),
            shops AS (SELECT id % 40 AS shop, id % 5 AS town, id % 3 AS size FROM range(60)),
            towns AS (SELECT id AS town, 'town ' || id AS name FROM range(4)),
            days AS (SELECT id AS day, id - 2 AS rate FROM range(7))
            """;
    static final String STAR = "SELECT s.id, name FROM sales s JOIN shops USING (shop) JOIN towns USING (town)";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.stayRows", 1000));

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a snowflake           | 64 | SELECT s.id, name FROM sales s JOIN shops USING (shop) JOIN towns USING (town)
            the large input last  | 64 | SELECT s.id, name FROM towns JOIN shops USING (town) JOIN sales s USING (shop)
            a filtered lookup     | 20 | SELECT count(*), sum(amount) FROM sales JOIN shops USING (shop) WHERE size = 1
            a looked-up value     |  7 | SELECT id FROM sales JOIN days USING (day) WHERE amount * rate > 9
            null-safe keys        |  7 | SELECT id, rate FROM sales s JOIN days d ON s.day <=> nullif(d.day, 0)
            a guard in a lookup   | 54 | SELECT id FROM shops h JOIN days d ON d.day = h.town AND rate <> 0 JOIN sales s ON s.shop = h.shop AND amount / rate > 2
            a computed large side |  7 | SELECT n, rate FROM (SELECT id, max(day) AS day, count(*) AS n FROM sales GROUP BY id) JOIN days USING (day)
            """)
    void onlyTheSmallInputsMove(String name, int rows, String query) {
        var outcome = run(query).assertOneRound();
        assertTrue(stays(outcome), outcome.report().estimate()::text);
        assertEquals(rows, outcome.report().shuffledRows());
        assertEquals(rows, Hypercube.explain(spark.sql(TABLES + query)).blockRows());
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            two large inputs | SELECT a.id FROM sales a JOIN sales b ON a.id = b.amount
            a cycle          | SELECT id FROM sales s JOIN shops h USING (shop) JOIN days d ON d.day = s.day AND d.rate = h.town
            a product        | SELECT count(*) FROM sales s JOIN days d ON d.rate > s.amount
            """)
    void othersKeepTheirGrid(String name, String query) {
        assertFalse(stays(run(query).assertOneRound()));
    }

    @Test
    void givenWorkersHaveAGrid() {
        spark.conf().set("spark.hypercube.workers", 5);
        assertFalse(stays(run(STAR).assertOneRound()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"spark.sql.adaptive.enabled", "spark.sql.codegen.wholeStage", "spark.hypercube.prune"})
    void blocksSideBySideAreEstimatedBeforeAnyRowMoves(String switchedOff) {
        spark.conf().set(switchedOff, false);
        var told = new CopyOnWriteArrayList<QueryEstimate>();
        var moved = new CopyOnWriteArrayList<Long>();
        var watch = new QueryStats[1];
        try (var stats = Hypercube.watch(spark, estimate -> {
            told.add(estimate);
            moved.add(watch[0].report().shuffledRows());
        })) {
            watch[0] = stats;
            spark.sql(TABLES + STAR + " UNION ALL SELECT a.id, '' FROM sales a JOIN sales b ON a.id = b.amount")
                    .collectAsList();
            assertEquals(told.get(0).rows(), stats.report().shuffledRows());
            assertEquals(0, stats.report().otherRows());
        }
        assertEquals(List.of(0L), moved);
    }

    static boolean stays(Outcome outcome) {
        return outcome.report().estimate().text().contains("stays where it is");
    }

    private Outcome run(String query) {
        return Outcome.of(spark, TABLES + query).assertAnswer(Outcome.pairwise(spark, TABLES + query));
    }
}
