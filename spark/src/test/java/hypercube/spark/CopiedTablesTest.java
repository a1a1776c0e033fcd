package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.hypercube.ExecutorStorage;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BroadcastBlockId;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import scala.jdk.javaapi.CollectionConverters;

/** The table of a join's copied side, which the tasks of an executor share, is in Spark's memory pool. */
@Tag("slow")
class CopiedTablesTest {
    private static final int LOANS = 400_000;
    private static final int FEES = 50_000;
    private static final String JOIN = """
            SELECT count(fee), sum(fee), min(pooled(id, fee)) FROM loans LEFT JOIN fees ON id >= since AND id < since + 8""";

    private static SparkSession spark;

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 5, "spark.hypercube.stayRows", 1));
        Snapshots.define(spark, "loans", "SELECT id FROM range(%d)".formatted(LOANS));
        Snapshots.define(spark, "fees", "SELECT id * 8 AS since, id AS fee FROM range(%d)".formatted(FEES));
        UDF2<Long, Long, Long> pooled = (id, fee) -> id % 1000 == 0 ? pooledBytes() : null;
        spark.udf().register("pooled", pooled, DataTypes.LongType);
        Hypercube.expect(spark.sql(JOIN));
    }

    @Test
    void itIsCountedWhileItIsUsedAndNoLonger() throws Exception {
        long bytes = joined().getLong(2);

        assertTrue(bytes >= 2L * Long.BYTES * FEES, "the pool has a table of %d bytes".formatted(bytes));
        Eventually.holds("the table is dropped", () -> pooledBytes() == 0);
    }

    @Test
    void whereThePoolHasNoRoomEachTaskJoinsByItself() throws Exception {
        joined();
        Eventually.holds("the table is dropped", () -> pooledBytes() == 0);
        var storage = new ExecutorStorage(SparkEnv.get());
        long held = 0;
        try {
            while (storage.tryReserve(1 << 20)) {
                held += 1 << 20;
            }
            assertEquals(0, joined().getLong(2));
        } finally {
            storage.release(held);
        }
    }

    private static Row joined() {
        Row answer = spark.sql(JOIN).collectAsList().get(0);
        assertEquals(LOANS, answer.getLong(0));
        assertEquals(4L * FEES * (FEES - 1), answer.getLong(1));
        return answer;
    }

    private static long pooledBytes() {
        var blocks = SparkEnv.get().blockManager();
        return CollectionConverters.asJava(blocks.getMatchingBlockIds(CopiedTablesTest::isATable)).stream()
                .mapToLong(block -> blocks.getStatus(block).fold(() -> 0L, status -> status.memSize()))
                .sum();
    }

    private static boolean isATable(BlockId block) {
        return block instanceof BroadcastBlockId part && part.field().equals("derived");
    }
}
