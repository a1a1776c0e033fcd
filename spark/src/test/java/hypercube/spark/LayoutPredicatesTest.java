package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several threads of an executor test a layout's rows at once, and must not share the state of an expression. */
@Tag("slow")
class LayoutPredicatesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "aggregate(split(a.pair, ','), 0L, (sum, part) -> sum + CAST(part AS BIGINT)) % 7 = 0",
                "exists(split(a.pair, ','), part -> part LIKE '%7')",
                "from_json('[' || a.pair || ']', 'ARRAY<BIGINT>')[1] % 7 = 0",
                "regexp_replace(a.pair, '.*,', '') LIKE '%7'",
                "aggregate(split(a.pair, ','), 0L, (sum, part) -> sum + CAST(part AS BIGINT)) = 2 * b.id + 1",
                "from_json('[' || a.pair || ']', 'ARRAY<BIGINT>')[1] = b.id + 1",
                "regexp_replace(a.pair, '.*,', '') = CAST(b.id + 1 AS STRING)"
            })
    void givesWhatSparkGives(String condition) {
        var spark = LocalSpark.session(Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 8));
        Snapshots.hold(spark.sql("SELECT id, id || ',' || (id + 1) AS pair FROM range(100000)"), 8)
                .createOrReplaceTempView("t");
        var sql = "SELECT count(*), sum(a.id) FROM t a JOIN t b ON a.id = b.id AND " + condition;
        var expected = Outcome.pairwise(spark, sql);
        // The second run finds the filter's result remembered.
        for (int run = 0; run < 2; run++) {
            assertEquals(
                    1,
                    Outcome.inABatch(spark, sql)
                            .assertAnswer(expected)
                            .assertOneRound()
                            .reducedBlocks());
        }
    }

    /** Those threads are no tasks, so Spark does not hand them the session's settings. */
    @Test
    void expressionsFollowTheSessionsSettings() {
        var spark = LocalSpark.session(Map.of("spark.hypercube.eager", true));
        Snapshots.hold(spark.sql("SELECT id, '2026-01-0' || (1 + id % 2) || ' or so' AS day FROM range(10)"), 2)
                .createOrReplaceTempView("t");
        var sql =
                "SELECT count(*) FROM t a JOIN t b ON a.id = b.id WHERE day(try_to_timestamp(a.day, 'yyyy-MM-dd')) = 2";
        for (String policy : List.of("LEGACY", "CORRECTED", "LEGACY")) {
            spark.conf().set("spark.sql.legacy.timeParserPolicy", policy);
            var outcome = Outcome.inABatch(spark, sql);
            outcome.assertAnswer(new Answer(List.of(policy.equals("LEGACY") ? "5" : "0")));
            assertEquals(1, outcome.reducedBlocks());
        }
    }
}
