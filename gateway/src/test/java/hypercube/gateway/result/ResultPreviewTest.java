package hypercube.gateway.result;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.BlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.jdk.javaapi.CollectionConverters;

@Tag("slow")
@Timeout(300)
class ResultPreviewTest {
    private static final AtomicBoolean HAS_LOST_ROWS = new AtomicBoolean();

    private static SparkSession spark;

    /** Its tasks run one after another. */
    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.maxResultSize", "32m")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource({"200, 1000", "200, 2500", "200, 0", "1, 1000", "7, 30001"})
    void theDriverGetsLittleMoreThanTheFirstRows(int tasks, int maxRows) throws InterruptedException {
        var preview = ResultPreview.of(
                spark.sql("SELECT id, repeat('x', 600) FROM range(0, 200000, 1, %d)".formatted(tasks)), maxRows);

        assertEquals(200_000, preview.rows());
        assertEquals(LongStream.range(0, maxRows).boxed().toList(), idsOf(preview));
        awaitNoStoredRows();
    }

    @Test
    void theFirstRowsMayComeFromSmallAndLargePartitions() throws InterruptedException {
        String sql =
                "SELECT id, repeat('x', 600) FROM range(0, 100000, 1, 100) WHERE id % 1000 = 0 OR id % 3000 > 2000";
        var preview = ResultPreview.of(spark.sql(sql), 2500);

        var all = LongStream.range(0, 100_000)
                .filter(id -> id % 1000 == 0 || id % 3000 > 2000)
                .boxed()
                .toList();
        assertEquals(all.size(), preview.rows());
        assertEquals(all.subList(0, 2500), idsOf(preview));
        awaitNoStoredRows();
    }

    @Test
    void firstRowsThatAreLostAreComputedAgain() throws InterruptedException {
        UDF1<Long, Long> losing = id -> {
            if (id == 99_000) {
                assertFalse(storedRows().isEmpty());
                storedRows().forEach(block -> SparkEnv.get().blockManager().removeBlock(block, true));
                HAS_LOST_ROWS.set(true);
            }
            return id;
        };
        spark.udf().register("losing", losing, DataTypes.LongType);
        var preview =
                ResultPreview.of(spark.sql("SELECT losing(id), repeat('x', 600) FROM range(0, 100000, 1, 100)"), 1500);

        assertTrue(HAS_LOST_ROWS.get());
        assertEquals(100_000, preview.rows());
        assertEquals(LongStream.range(0, 1500).boxed().toList(), idsOf(preview));
        awaitNoStoredRows();
    }

    private static void awaitNoStoredRows() throws InterruptedException {
        while (!storedRows().isEmpty()) {
            Thread.sleep(10);
        }
    }

    private static List<Long> idsOf(ResultPreview preview) {
        return preview.first().stream().map(row -> row.getLong(0)).toList();
    }

    private static List<BlockId> storedRows() {
        return CollectionConverters.asJava(SparkEnv.get().blockManager().getMatchingBlockIds(BlockId::isRDD));
    }
}
