package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Few survivors can make many pairs, and it is by those that a block is left to one task or not. */
@Tag("slow")
class ManyPairsTest {
    private static final AtomicLong TESTED_PAIRS = new AtomicLong();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            50   | levenshtein(b.name, w.name) < 1 | 1
            5000 | levenshtein(b.name, w.name) < 1 | 0
            5000 | (b.id + w.id) % 5000 = 0        | 1
            """)
    void aSlowConditionOnACrossedTableIsNotLeftToOneTask(int watched, String condition, int singleCells) {
        var spark = LocalSpark.session();
        Snapshots.define(spark, "pays", "SELECT id, (id + 1) % 1500 AS next, string(id) AS name FROM range(1500)");
        Snapshots.define(spark, "watched", "SELECT id, string(id * 3) AS name FROM range(%d)".formatted(watched));
        var sql = "SELECT a.id, w.id FROM pays a JOIN pays b ON b.id = a.next JOIN watched w ON " + condition;
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(singleCells, outcome.singleCells());
    }

    /** Each row has at most three partners, or needs only one. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(b.id) FROM pays a LEFT JOIN pays b ON tested(a.id, b.id) AND (a.next = b.id OR b.id BETWEEN a.id - 2 AND a.id - 1)",
                "SELECT sum((SELECT max(b.id) FROM pays b WHERE b.payer = a.payer AND b.id < a.id AND tested(a.id, b.id))) FROM pays a"
            })
    @KnownIssue(name = "quadratic-cliffs", failsWith = "pairs were tested")
    void theWorkDoesNotGrowWithTheSquareOfTheRows(String sql) {
        var spark = LocalSpark.session();
        Snapshots.define(spark, "pays", "SELECT id, id + 1 AS next, id % 2 AS payer FROM range(1000)");
        UDF2<Long, Long, Boolean> tested = (one, other) -> TESTED_PAIRS.incrementAndGet() > 0;
        spark.udf().register("tested", tested, DataTypes.BooleanType);
        TESTED_PAIRS.set(0);
        Outcome.inABatch(spark, sql);
        assertTrue(TESTED_PAIRS.get() < 20 * 1000, TESTED_PAIRS + " pairs were tested");
    }
}
