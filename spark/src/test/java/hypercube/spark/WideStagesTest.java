package hypercube.spark;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.scheduler.hypercube.QueryPool;
import org.apache.spark.scheduler.hypercube.WideStageQueue;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.collection.immutable.Set$;
import scala.jdk.javaapi.CollectionConverters;

/** Spark's real scheduler, with two places for stages that have over two tasks waiting. At first every slot is taken. */
@Tag("slow")
@Timeout(value = 5, unit = MINUTES)
class WideStagesTest {
    private static final int SLOTS = 16;
    private static final int WIDE = 4;
    private static final VoidFunction<Integer> NOTHING = row -> {};

    private static volatile SparkContext context;
    private static volatile CountDownLatch slotsAreFreed;
    private static volatile CountDownLatch awaited;
    private static volatile CountDownLatch declines;

    private final AtomicLong nanos = new AtomicLong();
    private final List<Future<Void>> jobs = new ArrayList<>();
    private QueryPool pool;

    @BeforeEach
    void takeEverySlot() throws InterruptedException {
        context = LocalSpark.start("local[" + SLOTS + "]", Map.of("spark.scheduler.mode", "FAIR"))
                .sparkContext();
        pool = QueryPool.addTo(context, new WideStageQueue(2, 2, nanos::get, WideStagesTest::offerAgain));
        slotsAreFreed = new CountDownLatch(1);
        submit("first", false, SLOTS, row -> slotsAreFreed.await());
        await(() -> new SparkSchedulerState(context).runningTasks() == SLOTS);
    }

    @AfterEach
    void stop() {
        slotsAreFreed.countDown();
        context.stop();
    }

    @Test
    void onlySoManyWideStagesAreOfferedSlotsAndAllEnd() throws Exception {
        submitWide(NOTHING, "a", "b", "c", "d");
        assertEquals(List.of("a", "b"), offered());
        finish();
    }

    @Test
    void interactiveAndNarrowStagesNeedNoTurn() throws Exception {
        submitWide(NOTHING, "a", "b", "c");
        submit("narrow", false, 2, NOTHING);
        assertEquals(List.of("a", "b", "narrow"), offered());

        // It runs to its end although no slot is freed, and no turn ends.
        submit("interactive", true, WIDE, NOTHING).get();
        assertEquals(List.of("a", "b", "narrow"), offered());
        finish();
    }

    @Test
    void stagesThatCannotStartTheirTasksGiveUpTheirTurns() throws Exception {
        submitWide(NOTHING, "a", "b", "c", "d");
        assertEquals(List.of("a", "b"), offered());
        nanos.addAndGet(SECONDS.toNanos(1));
        assertEquals(List.of("c", "d"), offered());
        nanos.addAndGet(SECONDS.toNanos(1));
        assertEquals(List.of("a", "b"), offered());
        finish();
    }

    @Test
    void aStageThatKeepsStartingTasksGivesUpItsTurnLater() throws Exception {
        awaited = new CountDownLatch(1);
        for (String name : List.of("a", "b", "c")) submit(name, false, 10 * SLOTS, row -> awaited.await());
        assertEquals(List.of("a", "b"), offered());
        slotsAreFreed.countDown();
        jobs.get(0).get();
        await(() -> new SparkSchedulerState(context).runningTasks() == SLOTS);
        nanos.addAndGet(SECONDS.toNanos(10));
        assertEquals(List.of("a", "c"), offered());
        awaited.countDown();
        finish();
    }

    @Test
    void stagesThatWaitForOneAnotherAllGetToRun() throws Exception {
        awaited = new CountDownLatch(4 * WIDE);
        submitWide(
                row -> {
                    awaited.countDown();
                    awaited.await();
                },
                "a",
                "b",
                "c",
                "d");
        assertEquals(List.of("a", "b"), offered());
        finish();
    }

    @Test
    void stagesWhoseTasksDeclineDoNotStopTheStageThatTheyWaitFor() throws Exception {
        awaited = new CountDownLatch(WIDE);
        declines = new CountDownLatch(1);
        submitWide(
                row -> {
                    if (awaited.getCount() > 0) {
                        TaskContext task = TaskContext.get();
                        new SparkSchedulerState(context).holdBack(task.taskAttemptId(), Set$.MODULE$.empty());
                        declines.countDown();
                        SparkSchedulerState.decline(task);
                    }
                },
                "a",
                "b");
        submitWide(
                row -> {
                    declines.await();
                    awaited.countDown();
                },
                "c");
        assertEquals(List.of("a", "b"), offered());
        finish();
    }

    private void submitWide(VoidFunction<Integer> task, String... names) throws InterruptedException {
        for (String name : names) submit(name, false, WIDE, task);
    }

    /** Returns once the pool has the stage, or the job has ended. */
    private Future<Void> submit(String name, boolean isInteractive, int tasks, VoidFunction<Integer> task)
            throws InterruptedException {
        CollectionConverters.asJava(QueryPool.properties(name, name, isInteractive))
                .forEach(context::setLocalProperty);
        int before = pool.schedulableQueue().size();
        Future<Void> job = new JavaSparkContext(context)
                .parallelize(Collections.nCopies(tasks, 0), tasks)
                .foreachAsync(task);
        jobs.add(job);
        await(() -> job.isDone() || pool.schedulableQueue().size() > before);
        return job;
    }

    /** Waits first for the stages of jobs that have ended to leave the pool. */
    private List<String> offered() throws InterruptedException {
        await(() -> pool.schedulableQueue().size()
                == jobs.stream().filter(job -> !job.isDone()).count());
        return locked(() -> CollectionConverters.asJava(pool.getSortedTaskSetQueue()).stream()
                .map(stage -> stage.taskSet().properties().getProperty(QueryPool.LeaseProperty()))
                .sorted()
                .toList());
    }

    private void finish() throws Exception {
        slotsAreFreed.countDown();
        for (Future<Void> job : jobs) job.get();
        assertTrue(offered().isEmpty());
    }

    private static void offerAgain() {
        context.schedulerBackend().reviveOffers();
    }

    private static <T> T locked(Supplier<T> reading) {
        synchronized (context.taskScheduler()) {
            return reading.get();
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!locked(condition::getAsBoolean)) Thread.sleep(5);
    }
}
