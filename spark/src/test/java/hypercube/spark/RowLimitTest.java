package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryReport;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.query.QueryStats;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit is held against all the rows that a query moves, before they move. */
@Tag("slow")
@Timeout(300)
class RowLimitTest {
    private static final long LIMIT = 1000;

    private final SparkSession spark = LocalSpark.session(Map.of("spark.sql.autoBroadcastJoinThreshold", -1));
    private final AtomicBoolean isRefused = new AtomicBoolean();

    @BeforeEach
    void defineTables() {
        Snapshots.define(spark, "t", """
            SELECT id, id % 1000 AS src, pmod(xxhash64(id), 1000) AS dst, id % 100 AS kind, if(id % 100 = 0, 'n/a', string(id)) AS ref
            FROM range(12000)""");
        Snapshots.define(spark, "kinds", "SELECT id AS kind FROM range(1, 100)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(b.id) FROM t a LEFT JOIN t b ON b.src = a.dst",
                "SELECT count(*) FROM t a ANTI JOIN t b ON b.id = a.dst",
                "SELECT count(*) FROM kinds WHERE kind NOT IN (SELECT nullif(dst, -1) FROM t)",
                "SELECT count(b.id) FROM kinds a LEFT JOIN t b ON b.src < a.kind",
                "SELECT (SELECT count(b.id) FROM t a FULL JOIN t b ON b.src = a.dst)",
                "SELECT count(*) FROM t a JOIN kinds k ON k.kind = a.kind JOIN t b ON b.id = CAST(a.ref AS BIGINT)",
                "SELECT count(*) FROM (SELECT DISTINCT id FROM t) a JOIN kinds k ON k.kind = a.id",
                "WITH RECURSIVE r(n) AS (SELECT 0L UNION ALL SELECT n + 1 FROM r LEFT JOIN (SELECT * FROM t WHERE id < 300) ON id = n * 2 WHERE n < 9) SELECT count(*) FROM r"
            })
    void aQueryIsRefusedBeforeItPassesTheLimit(String sql) {
        assertRefused(sql);
    }

    @Test
    void soIsOneThatIsReduced() {
        var sql = "SELECT count(b.id) FROM t a LEFT JOIN t b ON b.src = a.dst WHERE a.id < 500";
        Hypercube.expect(spark.sql(sql));
        assertRefused(sql);
    }

    /** Each of four tasks sends its 5,000 first rows to the one that chooses among them. */
    @Test
    void soIsASortWithALargeLimit() throws Exception {
        var fetched = new AtomicLong();
        var listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd task) {
                if (task.taskMetrics() != null) {
                    fetched.addAndGet(task.taskMetrics().shuffleReadMetrics().recordsRead());
                }
            }
        };
        var context = spark.sparkContext();
        context.listenerBus().waitUntilEmpty(60_000);
        context.addSparkListener(listener);
        try (var watch = watch()) {
            spark.sql("SELECT sum(id) FROM (SELECT id FROM range(0, 40000, 1, 4) ORDER BY hash(id) LIMIT 5000)")
                    .collectAsList();
        } catch (Exception failure) {
            if (!isRefused.get()) throw failure;
        } finally {
            context.listenerBus().waitUntilEmpty(60_000);
            context.removeSparkListener(listener);
        }
        assertTrue(fetched.get() <= LIMIT, "The query has passed its limit, with " + fetched + " rows");
    }

    /** The copied input is bounded by its 3,000 rows, and has 10 groups. */
    @Test
    void aLooseEstimateRefusesNobody() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        spark.conf().set("spark.hypercube.stayRows", 1);
        Snapshots.define(spark, "large", "SELECT id % 10 AS kind FROM range(1000000)");
        Snapshots.define(spark, "small", "SELECT id % 10 AS kind FROM range(3000)");
        try (var watch = watch()) {
            spark.sql("SELECT count(*) FROM large JOIN (SELECT DISTINCT kind FROM small) USING (kind)")
                    .collectAsList();
            var block = watch.report().estimate().blocks().get(0);
            assertTrue(block.rows() > LIMIT, block::toString);
            assertEquals(10, watch.report().shuffledRows());
        }
    }

    private void assertRefused(String sql) {
        try (var watch = watch()) {
            assertThrows(Exception.class, () -> spark.sql(sql).collectAsList());
            QueryReport report = watch.report();
            assertTrue(isRefused.get());
            assertTrue(report.shuffledRows() + report.otherRows() <= LIMIT, report.fields()::toString);
        }
    }

    private QueryStats watch() {
        return Hypercube.watch(spark, estimate -> {}, LIMIT, rows -> {
            isRefused.set(true);
            throw new IllegalStateException(rows + " rows are too many");
        });
    }
}
