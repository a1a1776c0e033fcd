package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An input that may differ each time it is computed is computed once, so the statistics and the shuffle see the same
 * rows.
 */
@Tag("slow")
class ChanceInputTest {
    private static final AtomicLong ROLLS = new AtomicLong();

    // Whatever key a row draws, it meets exactly one row of each other table.
    private static final String QUERY = """
            SELECT count(*), count(DISTINCT c.id)
            FROM (%s) c JOIN range(1000) a ON a.id = c.drawn JOIN range(1000) b ON b.id = c.id %% 1000""";
    private static final String ROLLED = "SELECT id, roll() AS drawn FROM range(300)";
    private static final Answer EACH_ROW_ONCE = new Answer(List.of("300 | 300"));

    private final SparkSession spark =
            LocalSpark.session(Map.of("spark.hypercube.workers", 16, "spark.hypercube.eager", true));

    @BeforeEach
    void registerDie() {
        ROLLS.set(0);
        UDF0<Long> roll = () -> {
            ROLLS.incrementAndGet();
            return ThreadLocalRandom.current().nextLong(1000);
        };
        spark.udf().register("roll", udf(roll, DataTypes.LongType).asNondeterministic());
    }

    @Test
    void isComputedOnce() {
        Outcome.of(spark, QUERY.formatted(ROLLED)).assertAnswer(EACH_ROW_ONCE).assertOneRound();
        assertEquals(300, ROLLS.get());
    }

    @Test
    void isBoundedByExplainButNotRun() {
        var estimate = Hypercube.explain(spark.sql(QUERY.formatted(ROLLED)));
        assertEquals(0, ROLLS.get());
        assertTrue(estimate.isBound(), estimate::text);
    }

    @Test
    void isNotTakenForTheSameTableWhenWrittenTwice() {
        var sql = "SELECT count(*) < 30 FROM (%s) a JOIN (%1$s) b ON a.id = b.id AND a.drawn = b.drawn";
        Outcome.of(spark, sql.formatted(ROLLED)).assertAnswer(new Answer(List.of("true")));
        assertEquals(600, ROLLS.get());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, floor(rand() * 1000) AS drawn FROM range(300)",
                "SELECT id, pmod(hash(uuid()), 1000) AS drawn FROM range(300)",
                "SELECT id, id % 1000 AS drawn FROM (SELECT /*+ REPARTITION(5) */ * FROM range(100000)) LIMIT 300",
                "SELECT id, id % 1000 AS drawn FROM range(100000) WHERE roll() < 500 LIMIT 300",
                "SELECT id, id % 1000 AS drawn FROM range(100000) ORDER BY roll() LIMIT 300"
            })
    void losesAndRepeatsNoRow(String input) {
        Outcome.of(spark, QUERY.formatted(input)).assertAnswer(EACH_ROW_ONCE).assertOneRound();
    }
}
