package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One reader has a third of the loans, and as many have none. The plans are those for a cluster. */
@Tag("slow")
class HeavyKeySplitTest {
    private static final int LOANS = 60_000;
    private static final int HEAVY_READER = 5;
    private static final Map<Long, Integer> HEAVY_ROWS_BY_TASK = new ConcurrentHashMap<>();

    private static SparkSession spark;

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 8, "spark.hypercube.magnify", 100_000));
        Snapshots.define(spark, "loans", """
                SELECT id, CASE id %% 3 WHEN 0 THEN %d WHEN 1 THEN NULL ELSE pmod(hash(id), 21000L) END AS reader, id %% 23 AS branch
                FROM range(%d)""".formatted(HEAVY_READER, LOANS));
        Snapshots.define(
                spark, "cards", "SELECT id % 20000 AS reader, id % 19 AS age, 'c' || id AS card FROM range(30000)");
        UDF2<Long, Long, Long> noting = (reader, other) -> {
            if (reader != null && reader == HEAVY_READER) {
                HEAVY_ROWS_BY_TASK.merge(TaskContext.get().taskAttemptId(), 1, Integer::sum);
            }
            return other;
        };
        spark.udf().register("noting", noting, DataTypes.LongType);
        Hypercube.expect(spark.sql("SELECT * FROM loans JOIN cards USING (reader)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT noting(l.reader, age), id, card FROM loans l LEFT JOIN cards c ON l.reader = c.reader",
                "SELECT noting(l.reader, age), id, card FROM cards c RIGHT JOIN loans l ON l.reader = c.reader AND age < branch",
                "SELECT noting(l.reader, age), id FROM loans l LEFT JOIN cards c ON l.reader <=> c.reader WHERE branch > 2",
                "SELECT branch, sum(noting(l.reader, age)) FROM loans l LEFT JOIN cards c ON l.reader = c.reader GROUP BY 1",
                "SELECT noting(reader, id) FROM loans l WHERE EXISTS (SELECT 1 FROM cards c WHERE l.reader = c.reader AND age < branch)",
                "SELECT noting(reader, id) FROM loans l WHERE NOT EXISTS (SELECT 1 FROM cards c WHERE l.reader = c.reader AND age > branch)",
                "SELECT noting(reader, id), EXISTS (SELECT 1 FROM cards c WHERE l.reader = c.reader AND age > branch) FROM loans l"
            })
    void aHeavyKeyWithFewPartnersIsSharedOut(String sql) {
        assertSharedOut(sql);
    }

    @Test
    @KnownIssue(name = "heavy-key-on-one-worker", failsWith = "of the heavy key's rows")
    void andSoIsOneWithMany() {
        assertSharedOut("SELECT noting(c.reader, id), card FROM cards c LEFT JOIN loans l ON l.reader = c.reader");
    }

    @Test
    void aGroupingByTheKeyStillHasEachKeyWhole() {
        answer("SELECT l.reader, count(*), max(card) FROM loans l LEFT JOIN cards c ON l.reader = c.reader GROUP BY 1");
    }

    private static void assertSharedOut(String sql) {
        answer(sql);
        int all =
                HEAVY_ROWS_BY_TASK.values().stream().mapToInt(Integer::intValue).sum();
        int most = Collections.max(HEAVY_ROWS_BY_TASK.values());
        assertTrue(most <= all / 2, "one task has %d of %d of the heavy key's rows".formatted(most, all));
    }

    private static void answer(String sql) {
        var expected = Outcome.pairwise(spark, sql);
        HEAVY_ROWS_BY_TASK.clear();
        Outcome.of(spark, sql).assertAnswer(expected);
    }
}
