package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.TaskAttempt;
import hypercube.spark.exec.grid.JoinRdd;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.SurvivorLocation;
import hypercube.spark.layout.reduction.SurvivorRdd;
import hypercube.spark.runtime.DriverRequest;
import hypercube.spark.runtime.DriverRuntime;
import hypercube.spark.runtime.ExecutorRuntime;
import hypercube.spark.runtime.FailureReply;
import hypercube.spark.runtime.MapOutputLocations;
import hypercube.spark.runtime.MessageSerializer;
import hypercube.spark.runtime.RemapCommand;
import hypercube.spark.runtime.RequestHandler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.executor.CommitDeniedException;
import org.apache.spark.executor.Executor;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.Lineage;
import org.apache.spark.sql.hypercube.ReplicatedRdd;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;
import scala.collection.immutable.IndexedSeq;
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
            var failure = assertThrows(CodedException.class, () -> {
                for (int fetch = 0; fetch < MANY; fetch++) {
                    Eventually.holds("they are found", () -> ((Option<?>) service.answer(locate)).isDefined());
                    var location = (SurvivorLocation) ((Option<?>) service.answer(locate)).get();
                    service.answer(
                            new DriverRequest.SurvivorsUnreadable(location.survivors(), "none", "Java heap space"));
                }
            });
            assertEquals(ErrorCode.WORKERS_LOST, failure.code());
        }
    }

    /** The second query has a reserve of its own, although the layout has been built three times by then. */
    @Test
    void eachQueryHasTheLayoutBuiltThreeTimesAtMost() throws Exception {
        Hypercube.expect(spark.sql(PAIRS));
        for (int queries = 0; queries < 2; queries++) {
            try (var query = Hypercube.scope(spark);
                    var watch = Hypercube.watch(spark, estimate -> {})) {
                var service = find(
                                SurvivorRdd.class,
                                spark.sql(PAIRS).queryExecution().toRdd())
                        .service();
                var locate = new DriverRequest.LocateSurvivors(0);
                long told = watch.reduction().layout().orElseThrow().rows();
                Executable survivesALoss = () -> {
                    BatchLayouts.lose(spark);
                    Eventually.holds("they are found", () -> ((Option<?>) service.answer(locate)).isDefined());
                };

                assertDoesNotThrow(survivesALoss);
                assertDoesNotThrow(survivesALoss);
                assertEquals(
                        ErrorCode.WORKERS_LOST,
                        assertThrows(CodedException.class, survivesALoss).code());
                assertEquals(1.5 * told, watch.report().layoutRows());
            }
        }
    }

    /** The driver's checksums are falsified, which looks the same as a scan that has given its rows in another order. */
    @Test
    void shardsAreKeptUnlessOneHasComeOutDifferently() throws Exception {
        spark.conf().set("spark.hypercube.shards", 4);
        var expected = Outcome.pairwise(spark, PAIRS);
        long whole = Outcome.inABatch(spark, PAIRS).report().layoutRows();
        BatchLayouts.of(spark).ready().get().halt("A link was cut");
        assertEquals(0, Outcome.of(spark, PAIRS).assertAnswer(expected).report().layoutRows());

        var generation = BatchLayouts.of(spark).ready().get();
        var digests = (IndexedSeq<?>) FieldUtils.readField(generation, "digests", true);
        FieldUtils.writeField(generation, "digests", digests.reverse(), true);
        generation.halt("A link was cut");
        assertEquals(
                whole, Outcome.of(spark, PAIRS).assertAnswer(expected).report().layoutRows());
    }

    /** A task that maps a split again is declined if that split is another join's output, whose cells are elsewhere. */
    @Test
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
    void aSpentBudgetFailsItsTasksAlthoughTheLastOneWasOnlyDeclined() {
        try (var query = Hypercube.scope(spark)) {
            var handler = find(JoinRdd.class, spark.sql(PAIRS).queryExecution().toRdd())
                    .handler();
            byte[] declined = MessageSerializer.write(new CommitDeniedException("Not now", 0, 0, 0));
            handler.answer(new DriverRequest.Failed(new TaskAttempt(0, -2, "none", 0, 0), Option.apply(declined)));

            var refusal = (FailureReply) handler.answer(new DriverRequest.Refetch("none", 1_000_000_000, 0));
            Throwable cause = MessageSerializer.read(refusal.cause());
            assertTrue(cause.getMessage().contains("SLACK_EXHAUSTED"), cause::toString);
        }
    }

    /** The executor that can make the split again may not need it for any cell of its own. */
    @Test
    void aSplitWhoseTaskWasDeclinedGoesToTheNextTaskThatStarts() {
        try (var query = Hypercube.scope(spark)) {
            var handler = find(JoinRdd.class, spark.sql(PAIRS).queryExecution().toRdd())
                    .handler();
            var known = (MapOutputLocations)
                    handler.answer(new DriverRequest.Locate(-1, -1, Map$.MODULE$.empty(), new BitSet()));
            var lost = known.outputs().get()[0];
            var wanted = new BitSet();
            wanted.set(lost.splits()[0]);
            assertEquals(Option.empty(), handler.answer(new DriverRequest.AdoptSplit(-2)));

            handler.answer(new DriverRequest.Locate(-3, -1, new Map1<>(lost.id(), "Its executor was lost"), wanted));
            var adopted = (RemapCommand) ((Option<?>) handler.answer(new DriverRequest.AdoptSplit(-4))).get();
            assertEquals(lost.splits()[0], adopted.split());
        }
    }

    /** The mapper's file is cut short, so that a cell gets its first tiles and not its last. */
    @Test
    void aFetchThatBreaksOffCostsNoRow() {
        Snapshots.define(spark, "t", "SELECT id, id % 900 AS src, id * 7 % 800 AS dst FROM range(2000)");
        var sql = "SELECT count(*) FROM t a JOIN t b ON b.src = a.dst JOIN t c ON c.id = b.dst AND c.dst = a.src + 1";
        var expected = Outcome.pairwise(spark, sql);
        spark.conf().set("spark.hypercube.workers", 8);
        var disk = spark.sparkContext().env().blockManager().diskBlockManager();
        var others = Set.copyOf(CollectionConverters.asJava(disk.getAllFiles()));
        Runnable cutShort = () -> CollectionConverters.asJava(disk.getAllFiles()).stream()
                .filter(file -> file.getName().endsWith(".data") && !others.contains(file))
                .forEach(file -> assertDoesNotThrow(() -> {
                    try (var data = new RandomAccessFile(file, "rw")) {
                        data.setLength(data.length() - 1);
                    }
                }));

        var first = FirstEstimate.of(spark, sql, cutShort);
        var report = first.outcome().assertAnswer(expected).report();
        assertTrue(report.toString().contains("is unreadable"), "The fault struck");
        assertEquals(first.rows(), report.shuffledRows());
    }

    /** A fetch that breaks off may waste a whole output, and the estimate has a reserve for only one split. */
    @Test
    void largeSplitsShareNoMapOutput() {
        spark.conf().set("spark.hypercube.workers", 4);
        var sql = """
            SELECT a.text FROM (SELECT id, rpad(id, 600, 'x') AS text FROM range(0, 48000, 1, 24)) a
            JOIN range(48000) b ON b.id = a.id AND substr(a.text, int(b.id % 100) + 1, 1) != ''""";
        try (var query = Hypercube.scope(spark)) {
            var handler =
                    find(JoinRdd.class, spark.sql(sql).queryExecution().toRdd()).handler();
            var known = (MapOutputLocations)
                    handler.answer(new DriverRequest.Locate(-1, -1, Map$.MODULE$.empty(), new BitSet()));
            assertTrue(known.outputs().get().length >= 24, "Some large splits share an output");
        }
    }

    /** One task would otherwise fetch every cell, and its loss would cost them all. */
    @Test
    void aCoalesceDoesNotGatherTheCells() {
        spark.conf().set("spark.hypercube.workers", 4);
        spark.conf().set("spark.hypercube.slices", 2);
        try (var query = Hypercube.scope(spark)) {
            var rows = spark.sql(PAIRS).coalesce(1).queryExecution().toRdd();
            var join = find(JoinRdd.class, rows);
            assertFalse(CollectionConverters.asJava(rows.getNarrowAncestors()).contains(join));
        }
    }

    @Test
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
            var coded = ExceptionUtils.throwableOfType(failure, CodedException.class);
            assertEquals(ErrorCode.WORKERS_LOST, coded == null ? null : coded.code(), failure::getMessage);
        }
    }

    /** The numbers are the same in each computation, but nothing in the plan says so. */
    @Test
    void storedRowsAreComputedAgainForAsLongAsTheEstimateAllows() {
        var sql = "SELECT * FROM (SELECT row_number() OVER (PARTITION BY src ORDER BY id) AS place FROM t) n"
                + " JOIN t ON t.id = n.place";
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var joined = spark.sql(sql);
            joined.collect();
            long told = watch.report().estimate().rows();
            ReplicatedRdd<?> stored =
                    find(ReplicatedRdd.class, joined.queryExecution().toRdd());
            Executable survivesALoss = () -> {
                spark.sparkContext().unpersistRDD(stored.id(), true);
                stored.count();
            };

            long before = watch.report().otherRows();
            assertDoesNotThrow(survivesALoss);
            assertEquals(before + stored.rows(), watch.report().otherRows(), "The shuffle was fetched again");
            var failure = assertThrows(Exception.class, () -> {
                for (int loss = 0; loss < MANY; loss++) survivesALoss.execute();
            });
            assertTrue(failure.getMessage().contains("over 1.5 times its estimate"), failure::getMessage);
            assertTrue(watch.report().shuffledRows() + watch.report().otherRows() <= 1.5 * told);
        }
    }

    @Test
    void storedRowsThatComeOutDifferentlyAreNeverRead() {
        var chosen = "(SELECT id, java_method('java.lang.System', 'nanoTime') AS chosen FROM t)";
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var joined = spark.sql("SELECT * FROM " + chosen + " n JOIN t ON t.src = n.id");
            ReplicatedRdd<?> stored =
                    find(ReplicatedRdd.class, joined.queryExecution().toRdd());
            spark.sparkContext().unpersistRDD(stored.id(), true);

            for (int reader = 0; reader < 2; reader++) {
                var failure = assertThrows(Exception.class, stored::count);
                assertTrue(failure.getMessage().contains("Every copy was lost"), failure::getMessage);
            }
        }
    }

    @Test
    void tasksThatWaitForALostStagesTableLeaveItASlot() {
        spark.conf().set("spark.hypercube.eager", true);
        var sql = "SELECT a.id, b.id FROM (SELECT * FROM t ORDER BY id LIMIT 20) a JOIN t b ON b.src = a.dst";
        Hypercube.expect(spark.sql(sql));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var joined = spark.sql(sql);
            joined.collect();
            RDD<?> survivors = find(SurvivorRdd.class, joined.queryExecution().toRdd());
            var slots = JavaSparkContext.fromSparkContext(spark.sparkContext())
                    .parallelize(Collections.nCopies(MANY, 0), MANY);
            var readers = survivors.toJavaRDD().cartesian(slots);
            long expected = readers.count();

            spark.sparkContext()
                    .unpersistRDD(ReplicatedRdd.under(survivors).head().id(), true);
            BatchLayouts.lose(spark);

            assertEquals(expected, readers.count());
        }
    }

    /** Spark's slots are free here, so a task would be let wait. But the stage may need every lane. */
    @Test
    void aLaneGivesWayToALostStage(@TempDir Path signals) throws Exception {
        spark.conf().set("spark.hypercube.eager", true);
        var gate = new Tripwire(signals, Executor.class, Tripwire.Effect.WAIT).defineIn(spark);
        var sql = "SELECT a.id, b.id FROM (SELECT * FROM t ORDER BY tripwire(id) LIMIT 20) a JOIN t b ON b.src = a.dst";
        gate.release();
        Hypercube.expect(spark.sql(sql));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var joined = spark.sql(sql);
            joined.collect();
            var survivors = find(SurvivorRdd.class, joined.queryExecution().toRdd());
            var service = survivors.service();
            var asALane = new DriverRequest.AwaitSurvivors(Long.MAX_VALUE);
            gate.reset();
            try {
                spark.sparkContext()
                        .unpersistRDD(ReplicatedRdd.under(survivors).head().id(), true);
                BatchLayouts.lose(spark);
                Eventually.holds(
                        "the stage is being computed",
                        () -> service.locationOf(0).isEmpty() && gate.wasReached());
                assertEquals(false, service.answer(asALane));
            } finally {
                gate.release();
            }
            Eventually.holds("they are found", () -> service.locationOf(0).isDefined());
            assertEquals(true, service.answer(asALane));
        }
    }

    /** Mending it moves only the lost shards, and here none. */
    @Test
    void aQueryOutlivesManyLossesThatLeaveTheShards() throws Exception {
        Hypercube.expect(spark.sql(PAIRS));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var service = find(
                            SurvivorRdd.class, spark.sql(PAIRS).queryExecution().toRdd())
                    .service();
            var locate = new DriverRequest.LocateSurvivors(0);
            for (int loss = 0; loss < 5; loss++) {
                BatchLayouts.of(spark).ready().get().halt("A link was cut");
                Eventually.holds("they are found", () -> ((Option<?>) service.answer(locate)).isDefined());
            }
            assertTrue(watch.report().layoutRows()
                    <= 1.5 * watch.reduction().layout().orElseThrow().rows());
        }
    }

    /** Three whole buildings have spent all the rows, and a mending that keeps every shard moves none. */
    @Test
    void aMendingCostsOnlyTheRowsThatItMoves() throws Exception {
        Hypercube.expect(spark.sql(PAIRS));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var service = find(
                            SurvivorRdd.class, spark.sql(PAIRS).queryExecution().toRdd())
                    .service();
            var locate = new DriverRequest.LocateSurvivors(0);
            for (int loss = 0; loss < 5; loss++) {
                if (loss < 2) BatchLayouts.lose(spark);
                else BatchLayouts.of(spark).ready().get().halt("A link was cut");
                Eventually.holds("they are found", () -> ((Option<?>) service.answer(locate)).isDefined());
            }
            assertEquals(
                    1.5 * watch.reduction().layout().orElseThrow().rows(),
                    watch.report().layoutRows());
        }
    }

    @Test
    void aBrokenLayoutIsReportedUntilTheDriverKnows() throws Exception {
        Outcome.inABatch(spark, PAIRS);
        var generation = BatchLayouts.of(spark).ready().get();
        var hasStruck = new AtomicBoolean();
        RequestHandler losesOneReport = request -> {
            if (!hasStruck.getAndSet(true)) throw new IllegalStateException("The report did not get through");
            return generation.answer(request);
        };
        DriverRuntime.of(spark.sparkContext()).open(generation.id(), losesOneReport);

        ExecutorRuntime.here().layouts().member(generation.id()).exchange().close(new IOException("A link was cut"));

        Eventually.holds("the driver gives the layout up", generation::isLost);
        assertTrue(hasStruck.get());
        Reference.reachabilityFence(losesOneReport);
    }

    static <T> T find(Class<T> kind, RDD<?> rows) {
        return CollectionConverters.asJava(Lineage.of(
                        CollectionConverters.asScala(List.<RDD<?>>of(rows)).toSeq()))
                .stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .findFirst()
                .orElseThrow();
    }
}
