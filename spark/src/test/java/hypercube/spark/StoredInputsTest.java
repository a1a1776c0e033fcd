package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.RDDBlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** The executors store an input that cannot be computed again. A DataFrame that is kept may outlive all of them. */
@Tag("slow")
@Timeout(300)
class StoredInputsTest {
    /** Every row ties, so the numbering is arbitrary. Each id is in the result once all the same. */
    private static final String NUMBERED =
            "SELECT id, row_number() OVER (PARTITION BY id % 10 ORDER BY id % 2) AS place FROM range(0, 1000, 1, 4)";

    private static final String JOINED =
            "SELECT n.id, n.place FROM (" + NUMBERED + ") n JOIN range(0, 101, 1, 2) b ON b.id = n.place";

    /** As in Spark, each reader may number the rows anew, so each takes whole groups. */
    private static final String WITHOUT_A_JOIN = "WITH n AS (" + NUMBERED
            + ") SELECT * FROM n WHERE id % 10 + 0 * place < 5 UNION ALL SELECT * FROM n WHERE id % 10 + 0 * place >= 5";

    private static final Answer EACH_ID_ONCE = new Answer(List.of("1000 | 499500 | 50500"));
    private static final String WARNING = "only one executor";

    private static SparkSession spark;

    @BeforeAll
    static void startExecutors() throws Exception {
        spark = LocalSpark.cluster(2, 2, 1024, Map.of());
        Eventually.holds("both have come", () -> executors().size() == 2);
        // Spark counts what is killed and requested from zero, unless it has been told the number.
        spark.sparkContext().requestExecutors(2);
    }

    @AfterAll
    static void stopExecutors() {
        spark.stop();
    }

    @AfterEach
    void clearCache() {
        spark.catalog().clearCache();
    }

    @ParameterizedTest
    @ValueSource(strings = {JOINED, WITHOUT_A_JOIN})
    void aCacheIsFilledAgainWhenItsExecutorsHaveLeft(String sql) throws Exception {
        var cached = spark.sql(sql).cache();
        var onTop = cached.where("place > 0").cache();
        assertEquals(EACH_ID_ONCE, totals(onTop));

        replaceExecutors(2);
        assertEquals(EACH_ID_ONCE, totals(onTop));
        assertEquals(
                1000,
                asARequest(() -> cached.as("p")
                        .join(cached.as("q"), new String[] {"id", "place"})
                        .count()));
        assertTrue(cached.storageLevel().isValid() && onTop.storageLevel().isValid(), "both are still cached");
    }

    @ParameterizedTest
    @ValueSource(strings = {JOINED, WITHOUT_A_JOIN})
    void aLazyCheckpointIsFilledByALaterRequest(String sql) throws Exception {
        var checkpoint = asARequest(() -> spark.sql(sql).localCheckpoint(false));
        // What a request frees goes in the background.
        Thread.sleep(1000);
        assertEquals(EACH_ID_ONCE, totals(checkpoint));
    }

    @Test
    void anInputWithOnlyOneCopyIsReported() throws Exception {
        var twice = Outcome.of(spark, JOINED).report();
        assertFalse(twice.estimate().text().contains(WARNING));

        replaceExecutors(1);
        try {
            var once = Outcome.of(spark, JOINED).report();
            assertTrue(once.estimate().text().contains(WARNING), once.estimate().text());
            assertEquals(1000, twice.otherRows() - once.otherRows(), "the rows that were copied");
        } finally {
            replaceExecutors(2);
        }
    }

    @Test
    void theStoredInputOfAShuffleGoesWithItsRequest() throws Exception {
        var master = spark.sparkContext().env().blockManager().master();
        int firstRdd = spark.sparkContext().newRddId();
        Supplier<Boolean> isStored = () -> master.getMatchingBlockIds(
                        block -> block instanceof RDDBlockId id && id.rddId() > firstRdd, false)
                .nonEmpty();
        assertTrue(asARequest(() -> {
            Answer.of(spark.sql("SELECT id % 7, sum(id / 3) FROM range(0, 99, 1, 2) GROUP BY 1 ORDER BY 2"));
            return isStored.get();
        }));
        Eventually.holds("its blocks are gone", () -> !isStored.get());
    }

    /** Each of these shuffles moves its 1,000 rows once to a second executor, and once to their reducers. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "-1; 4000; SELECT * FROM drawn a LEFT JOIN (SELECT id + 1 AS id FROM drawn) b ON b.id = a.id",
                "100; 2002; SELECT * FROM (SELECT id, count(*) FROM drawn GROUP BY id) a LEFT JOIN range(1) b ON b.id = a.id"
            })
    void theSecondCopyOfAShufflesInputIsInTheEstimate(int broadcastBytes, long movedRows, String sql) {
        var session = withDrawnRows();
        session.conf().set("spark.sql.autoBroadcastJoinThreshold", broadcastBytes);
        var run = FirstEstimate.of(session, sql, () -> {});
        assertEquals(movedRows, run.outcome().report().otherRows());
        run.assertKept();
    }

    /** Each of the two map tasks has 500 rows to copy. */
    @ParameterizedTest
    @CsvSource({"499, 500", "1999, 2000"})
    void andCountsAgainstALimitBeforeItIsMade(long limitRows, long refusedAt) {
        var session = withDrawnRows();
        var sql = "SELECT /*+ REPARTITION(2, id) */ id FROM drawn";
        var refused = new LongAccumulator(Math::min, Long.MAX_VALUE);
        try (var watch = Hypercube.watch(session, estimate -> {}, limitRows, rows -> {
            refused.accumulate(rows);
            throw new IllegalStateException("Too many rows");
        })) {
            assertThrows(Exception.class, session.sql(sql)::collectAsList);
        }
        assertEquals(refusedAt, refused.get());
    }

    private static SparkSession withDrawnRows() {
        var session = spark.newSession();
        UDF1<Long, Long> same = id -> id;
        session.udf().register("draw", functions.udf(same, DataTypes.LongType).asNondeterministic());
        session.sql("SELECT draw(id) AS id FROM range(0, 1000, 1, 2)").createOrReplaceTempView("drawn");
        return session;
    }

    private static Answer totals(Dataset<Row> rows) {
        return asARequest(() -> Answer.of(rows.selectExpr("count(*)", "sum(id)", "sum(place)")));
    }

    /** A gateway opens a scope for each request. */
    private static <T> T asARequest(Supplier<T> work) {
        try (var scope = Hypercube.scope(spark)) {
            return work.get();
        }
    }

    private static void replaceExecutors(int count) throws Exception {
        executors().forEach(executor -> assertTrue(spark.sparkContext().killExecutor(executor)));
        Eventually.holds("they have left", () -> executors().isEmpty());
        spark.sparkContext().requestExecutors(count);
        Eventually.holds("others have come", () -> executors().size() == count);
    }

    private static Set<String> executors() {
        return CollectionConverters.asJava(new SparkSchedulerState(spark.sparkContext()).locations())
                .keySet();
    }
}
