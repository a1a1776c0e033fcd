package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user's own Spark may send results and broadcasts by Kryo, which cannot write Java's records or immutable lists. */
@Tag("slow")
class KryoTest {
    private static final String ROWS =
            "SELECT id, id * 7 % 100 AS src, id * 13 % 100 AS dst, string(id) AS memo FROM range(500)";

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = LocalSpark.start("local[2]", Map.of("spark.serializer", KryoSerializer.class.getName()));
        Snapshots.define(spark, "t", ROWS);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(a.memo), count(*) FROM t a JOIN t b ON a.dst = b.src JOIN t c ON b.dst = c.src AND c.dst = a.src",
                "SELECT count(*) FROM (SELECT * FROM t LIMIT 500) a JOIN t b ON a.dst = b.src WHERE b.id < 9"
            })
    void aJoinIsAnsweredAloneAndInABatch(String sql) {
        var expected = Outcome.pairwise(spark, sql);
        Outcome.of(spark, sql).assertAnswer(expected);
        var reduced = Outcome.inABatch(spark, sql);
        reduced.assertAnswer(expected);
        assertEquals(1, reduced.reducedBlocks(), reduced.report().estimate().text());
    }
}
