package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.query.QueryStats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** EXPLAIN covers every block of a query, or says which it has left out. It runs none of them. */
@Tag("slow")
class ExplainTest {
    private static final String T = "WITH t AS (SELECT id AS src, id * 7 % 300 AS dst FROM range(300)) ";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.workers", 8));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t JOIN LATERAL (SELECT b.dst FROM t a JOIN t b ON b.src = a.dst WHERE a.src = t.dst)",
                "SELECT * FROM t LEFT JOIN LATERAL (SELECT b.dst FROM t a JOIN t b ON b.src = a.dst WHERE a.src < t.dst)",
                "SELECT (SELECT max(b.dst) FROM t a JOIN t b ON b.src = a.dst WHERE a.src = t.dst) FROM t",
                "SELECT * FROM t a JOIN t b ON b.src = a.dst AND b.src > a.src JOIN t c ON c.src = 900 DIV a.src - a.src % a.dst"
            })
    void agreesWithTheRun(String query) {
        var explained = Hypercube.explain(spark.sql(T + query));
        var run = Outcome.of(spark, T + query).report().estimate();

        assertEquals(run.blockRows(), explained.blockRows());
        assertEquals(run.rows(), explained.rows());
        assertEquals(run.fallbacks().size(), explained.fallbacks().size());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 1 AS a",
                "WITH one AS (SELECT 1 AS a) INSERT OVERWRITE DIRECTORY '%s' USING parquet FROM one"
            })
    void aStatementThatWritesIsNotCarriedOut(String statement, @TempDir Path folder) throws IOException {
        Path kept = Files.createFile(folder.resolve("kept"));

        String plan =
                spark.sql("EXPLAIN " + statement.formatted(folder)).first().getString(0);

        assertTrue(plan.startsWith("== Physical Plan =="), plan);
        assertTrue(Files.exists(kept));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXECUTE IMMEDIATE \"%s\"",
                "FORMATTED EXECUTE IMMEDIATE concat(\"%s\", ' + ?') USING 1",
                "EXECUTE IMMEDIATE \"%s + :more\" USING 1 AS more",
                "EXECUTE IMMEDIATE 'EXECUTE IMMEDIATE \"%s\"'"
            })
    void norIsOneThatIsGivenAsText(String statement, @TempDir Path folder) throws IOException {
        Path kept = Files.createFile(folder.resolve("kept"));
        String write = "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 1".formatted(folder);
        String text = statement.contains("'EXECUTE") ? write.replace("'", "\\'") : write;

        var refusal = assertThrows(CodedException.class, () -> {
            try {
                spark.sql("EXPLAIN " + statement.formatted(text));
            } finally {
                assertTrue(Files.exists(kept), "the folder was overwritten");
            }
        });

        assertEquals(ErrorCode.BAD_SQL, refusal.code());
    }

    @ParameterizedTest
    @ValueSource(strings = {"'FROM range(3)'", "'SELECT id FROM range(3) WHERE id > ?' USING 1"})
    void aQueryThatIsGivenAsTextIsExplained(String query) {
        String plan = spark.sql("EXPLAIN EXECUTE IMMEDIATE " + query).first().getString(0);

        assertTrue(plan.contains("Range (0, 3"), plan);
    }

    /** Spark gives each of these blocks a stage of its own, and the subquery's comes first. */
    @Test
    void blocksSideBySideAreAllEstimatedBeforeAnyRowMoves() {
        var count = "SELECT count(*) FROM t a JOIN t b ON b.src = a.dst WHERE a.src > ";
        var query = T + "%1$s 1 UNION ALL %1$s 2 UNION ALL SELECT (%1$s 3)".formatted(count);
        var watch = new AtomicReference<QueryStats>();
        var movedByEstimate = new CopyOnWriteArrayList<Long>();
        watch.set(Hypercube.watch(
                spark, estimate -> movedByEstimate.add(watch.get().report().shuffledRows())));
        try (var open = watch.get()) {
            assertEquals(3, spark.sql(query).collectAsList().size());
            assertEquals(open.report().estimate().rows(), open.report().shuffledRows());
        }
        assertEquals(List.of(0L), movedByEstimate);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t JOIN LATERAL (SELECT count(*) AS n FROM t a JOIN t b ON b.src = a.dst) ON n > src",
                "SELECT count(*) FROM t a JOIN t b ON b.src = a.dst UNION ALL (WITH RECURSIVE r(n) AS"
                        + " (SELECT 3L UNION ALL SELECT dst FROM r JOIN t ON src = n WHERE n < 99) SELECT * FROM r)",
                ", top AS (SELECT a.* FROM t a JOIN t b ON b.src = a.dst LIMIT 9) SELECT * FROM top x JOIN top y ON x.src < y.dst"
            })
    void boundsWhatMustWaitForOtherRows(String query) {
        var explained = Hypercube.explain(spark.sql(T + query));

        assertEquals(1, explained.blocks().size(), explained::text);
        assertTrue(explained.isBound(), explained::text);
    }
}
