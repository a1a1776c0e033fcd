package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Few survivors can make many pairs, and it is by those that a block is left to one task or not. */
@Tag("slow")
class ManyPairsTest {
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
}
