package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.report.JoinException;
import hypercube.spark.batch.SurvivorRdd;
import hypercube.spark.driver.JoinRdd;
import hypercube.spark.executor.DriverRequest;
import hypercube.spark.executor.MapOutputLocations;
import hypercube.spark.executor.SurvivorLocation;
import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.util.BitSet;
import java.util.List;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.Lineage;
import org.apache.spark.sql.hypercube.ReplicatedRdd;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Option;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Map.Map1;
import scala.jdk.javaapi.CollectionConverters;

/** The driver's services are asked as tasks ask them, so that the order of events is the test's to choose. */
@Tag("slow")
@Timeout(300)
class RepeatedLossesTest {
    private static final String PAIRS = "SELECT a.id, b.id FROM t a JOIN t b ON b.src = a.dst";
    private static final int MANY = 20;

    private final SparkSession spark = LocalSpark.session();

    @BeforeEach
    void defineTable() {
        Snapshots.define(spark, "t", "SELECT id, id % 50 AS src, id * 7 % 60 AS dst FROM range(200)");
    }

    /** As when a task runs out of heap whenever it fetches them. */
    @Test
    void survivorsThatCanNeverBeReadFailTheirQuery() throws Exception {
        Hypercube.expect(spark.sql(PAIRS));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var service = find(
                            SurvivorRdd.class, spark.sql(PAIRS).queryExecution().toRdd())
                    .service();
            var locate = new DriverRequest.LocateSurvivors(0);
            var failure = assertThrows(JoinException.class, () -> {
                for (int fetch = 0; fetch < MANY; fetch++) {
                    Eventually.holds("they are found", () -> ((Option<?>) service.answer(locate)).isDefined());
                    var location = (SurvivorLocation) ((Option<?>) service.answer(locate)).get();
                    service.answer(
                            new DriverRequest.SurvivorsUnreadable(location.survivors(), "none", "Java heap space"));
                }
            });
            assertEquals(JoinException.Code.WORKERS_LOST, failure.code());
        }
    }

    /** A task that maps a split again is declined if that split is another join's output, whose cells are elsewhere. */
    @Test
    @KnownIssue(name = "one-loss-under-nested-joins", failsWith = "was lost 17 times")
    void aMapOutputThatIsLostOnceCountsOnceHoweverManyTasksAreDeclined() {
        try (var query = Hypercube.scope(spark)) {
            var handler = find(JoinRdd.class, spark.sql(PAIRS).queryExecution().toRdd())
                    .handler();
            var known = (MapOutputLocations)
                    handler.answer(new DriverRequest.Locate(-1, -1, Map$.MODULE$.empty(), new BitSet()));
            var lost = known.outputs().get()[0];
            var reasons = new Map1<>(lost.id(), "Its executor was lost");

            assertDoesNotThrow(() -> {
                // Spark knows no task of these numbers, so each counts as ended.
                for (long task = -2; task > -2 - MANY; task--) {
                    var wanted = new BitSet();
                    wanted.set(lost.splits()[0]);
                    var request = new DriverRequest.Locate(task, -1, reasons, wanted);
                    Eventually.holds(
                            "the task is to map it",
                            () -> ((MapOutputLocations) handler.answer(request))
                                    .remap()
                                    .isDefined());
                }
            });
        }
    }

    @Test
    @KnownIssue(name = "lost-copies-have-no-code", failsWith = "Every copy was lost")
    void rowsThatCannotBeComputedAgainAreLostWithTheCodeForLostWorkers() {
        var context = spark.sparkContext();
        var chosen = "(SELECT id, row_number() OVER (PARTITION BY src ORDER BY dst % 2) AS place FROM t)";
        try (var query = Hypercube.scope(spark)) {
            var join = spark.sql("SELECT * FROM " + chosen + " n JOIN t ON t.id = n.place")
                    .queryExecution()
                    .toRdd();
            var stored = find(ReplicatedRdd.class, join);
            context.unpersistRDD(stored.id(), true);

            var failure = assertThrows(Exception.class, stored::count);
            var coded = ExceptionUtils.throwableOfType(failure, JoinException.class);
            assertEquals(JoinException.Code.WORKERS_LOST, coded == null ? null : coded.code(), failure::getMessage);
        }
    }

    private static <T> T find(Class<T> kind, RDD<?> rows) {
        return CollectionConverters.asJava(Lineage.of(
                        CollectionConverters.asScala(List.<RDD<?>>of(rows)).toSeq()))
                .stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .findFirst()
                .orElseThrow();
    }
}
