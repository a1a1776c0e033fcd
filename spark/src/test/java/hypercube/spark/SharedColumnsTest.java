package hypercube.spark;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several threads of an executor pass over shared columns at once, and must not share the state of an expression. */
@Tag("slow")
class SharedColumnsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "aggregate(split(a.pair, ','), 0L, (sum, part) -> sum + CAST(part AS BIGINT)) = b.id",
                "a.id = b.id AND exists(split(a.pair, ','), part -> part LIKE '%7')",
                "from_json('[' || a.pair || ']', 'ARRAY<BIGINT>')[1] = b.id",
                "regexp_replace(a.pair, '.*,', '') = CAST(b.id AS STRING)"
            })
    void givesWhatSparkGives(String condition) {
        var spark = LocalSpark.session(Map.of("spark.hypercube.share", true));
        Snapshots.hold(spark.sql("SELECT id, id || ',' || (id + 1) AS pair FROM range(100000)"), 8)
                .createOrReplaceTempView("t");
        var sql = "SELECT count(*), sum(a.id) FROM t a JOIN t b ON " + condition;
        Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql)).assertOneRound();
    }

    /** Those threads are no tasks, so Spark does not hand them the session's settings. */
    @Test
    void expressionsFollowTheSessionsSettings() {
        var spark = LocalSpark.session(
                Map.of("spark.hypercube.share", true, "spark.sql.legacy.timeParserPolicy", "LEGACY"));
        Snapshots.hold(spark.sql("SELECT id, '2026-01-0' || (1 + id % 2) || ' or so' AS day FROM range(10)"), 2)
                .createOrReplaceTempView("t");
        Outcome.of(
                        spark,
                        "SELECT count(*) FROM t a JOIN t b ON try_to_timestamp(a.day, 'yyyy-MM-dd') = try_to_timestamp(b.day, 'yyyy-MM-dd')")
                .assertAnswer(new Answer(List.of("50")));
    }
}
