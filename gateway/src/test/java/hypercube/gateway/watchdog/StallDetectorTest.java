package hypercube.gateway.watchdog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.QuerySubmission;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import hypercube.spark.query.QueryStatsRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.Pool;
import org.apache.spark.scheduler.SchedulingMode;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.TaskSetManager;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.collection.mutable.ArrayBuffer;

/** Each test really blocks one part of a driver, or keeps it honestly busy, and looks at it as the watchdog does. */
@Tag("slow")
@Timeout(value = 2, unit = TimeUnit.MINUTES)
class StallDetectorTest {
    private static final int LOOKS = 15;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    @TempDir
    static Path home;

    private static SparkSession session;
    private static SparkContext spark;
    private static Map<String, Runnable> probes;
    private static volatile CountDownLatch blocked;
    private static volatile CountDownLatch released;

    private final ExecutorService clients = Executors.newCachedThreadPool();

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        spark = session.sparkContext();
        probes = Watchdog.probes(spark, ServerContext.current());
        UDF0<Integer> block = () -> {
            block();
            return 1;
        };
        session.udf().register("block", block, DataTypes.IntegerType);
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @BeforeEach
    void arm() {
        blocked = new CountDownLatch(1);
        released = new CountDownLatch(1);
    }

    /** Whatever was blocked goes on, and every probe must then return. */
    @AfterEach
    void recover() throws InterruptedException {
        released.countDown();
        clients.shutdown();
        assertTrue(clients.awaitTermination(5, TimeUnit.MINUTES));
        probes.values().forEach(Runnable::run);
    }

    @Test
    void aLongTaskIsNoStallEvenWithJobsWaitingBehindIt() throws Exception {
        clients.submit(() -> show("SELECT sum(block()) FROM range(0, 8, 1, 8)"));
        blocked.await();
        clients.submit(() -> show("SELECT count(*) FROM range(9) a JOIN range(9) b USING (id)"));
        assertNoStall();
    }

    /** As when it plans, waits for storage or sends its result. */
    @Test
    void aQueryThatIsBusyOnTheDriverIsNoStall() throws Exception {
        clients.submit(() -> show("SELECT block() FROM VALUES (1)"));
        blocked.await();
        assertEquals(1, ServerContext.current().queries().count(TrackedQuery.State.RUNNING));
        assertFalse(new SparkMasterClient(spark).hasJobs());
        assertNoStall();
    }

    @Test
    void timeThatPassesBetweenTwoLooksDoesNotCount() throws Exception {
        try (var woken = new StallDetector(Map.of("it", StallDetectorTest::block), 2)) {
            woken.look();
            Thread.sleep(2500);
            assertEquals(0.5, woken.look().orElseThrow().share());
        }
    }

    @Test
    void theDagSchedulerBlocks() throws Exception {
        LongAccumulator accumulator = new BlockingAccumulator();
        spark.register(accumulator);
        clients.submit(() -> session.range(1).javaRDD().foreach(row -> accumulator.add(1)));
        assertStall("Spark's DAG scheduler");
    }

    @Test
    void aListenerBlocks() throws Exception {
        var listener = new SparkListener() {
            @Override
            public void onJobStart(SparkListenerJobStart job) {
                block();
            }
        };
        spark.addSparkListener(listener);
        show("SELECT count(*) FROM range(9)");
        assertStall("Spark's listener bus");
        released.countDown();
        spark.removeSparkListener(listener);
    }

    @Test
    void theTaskSchedulersLockIsHeld() throws Exception {
        clients.execute(() -> blockHolding(spark.taskScheduler()));
        assertStall("Spark's task scheduler");
    }

    @Test
    void theSchedulersThreadIsStuck() throws Exception {
        ServerContext.current().scheduler().whenSettled(() -> {
            block();
            return null;
        });
        assertStall("the scheduler");
    }

    @Test
    void theLockThatTheEnginesEndpointNeedsIsHeld() throws Exception {
        clients.execute(() -> blockHolding(ServerContext.current().scheduler()));
        assertStall("the engine's endpoint");
    }

    @Test
    void aJobIsOfferedNoExecutor() throws Exception {
        var pool = new Pool("forgotten", SchedulingMode.FIFO(), 0, 1) {
            @Override
            public ArrayBuffer<TaskSetManager> getSortedTaskSetQueue() {
                return released.getCount() > 0 ? new ArrayBuffer<>() : super.getSortedTaskSetQueue();
            }
        };
        spark.taskScheduler().rootPool().addSchedulable(pool);
        clients.submit(() -> {
            spark.setLocalProperty("spark.scheduler.pool", pool.name());
            return session.range(9).javaRDD().count();
        });
        blocked.countDown();
        assertStall("the work that waits for idle executors");
        released.countDown();
        spark.schedulerBackend().reviveOffers();
    }

    @Test
    void everyQueryIsHeldBackAndNoneRuns() throws Exception {
        clients.submit(() -> {
            var classic = (org.apache.spark.sql.classic.SparkSession) session;
            var user = ServerContext.current().caller(classic);
            var run = new QueryLifecycle(
                    ServerContext.current(),
                    classic,
                    new QuerySubmission("held", user, "all", "run", "SELECT 42", false));
            run.admit();
            QueryStatsRegistry.current(classic).get().listener().heldBack(() -> {
                block();
                return null;
            });
            run.succeed();
            return null;
        });
        assertStall("the work that waits for idle executors");
        assertTrue(dump().matches("(?s).*\nheld of \\S+: running, surveying, held back, for \\d+ s: SELECT 42\n.*"));
    }

    @Test
    void twoThreadsDeadlock() throws Exception {
        var locks = List.of(new ReentrantLock(), new ReentrantLock());
        var both = new CountDownLatch(2);
        var one = clients.submit(() -> takeBoth(locks.get(0), locks.get(1), both));
        clients.submit(() -> takeBoth(locks.get(1), locks.get(0), both));
        blocked.countDown();
        assertStall("threads are deadlocked");
        assertTrue(dump().matches("(?s).*Deadlocked threads\n[^\n]*owned by.*holds [^\n]*ReentrantLock.*takeBoth.*"));
        one.cancel(true);
    }

    /** The DAG scheduler's thread merges what tasks have added. */
    private static final class BlockingAccumulator extends LongAccumulator {
        private static final long serialVersionUID = 1;

        @Override
        public void merge(org.apache.spark.util.AccumulatorV2<Long, Long> other) {
            block();
        }
    }

    private static Object takeBoth(Lock first, Lock second, CountDownLatch both) throws InterruptedException {
        first.lock();
        try {
            both.countDown();
            both.await();
            second.lockInterruptibly();
            second.unlock();
            return null;
        } finally {
            first.unlock();
        }
    }

    private static void block() {
        blocked.countDown();
        Uninterruptibles.awaitUninterruptibly(released);
    }

    private static void blockHolding(Object monitor) {
        synchronized (monitor) {
            block();
        }
    }

    private static Object show(String sql) {
        return SessionFactory.call(session, "CALL show(:sql)", Map.of("sql", sql));
    }

    private static String dump() throws Exception {
        return Files.readString(new StallDump(
                        home,
                        ServerContext.current().queries()::live,
                        ServerContext.current().scheduler(),
                        new SparkMasterClient(spark))
                .write("a test"));
    }

    /** Other probes may be stuck behind the same fault, so only the one that is named is asked. */
    private void assertStall(String part) throws InterruptedException {
        blocked.await();
        try (var detector = new StallDetector(Maps.filterKeys(probes, part::equals), LOOKS)) {
            while (detector.look()
                    .filter(seen -> seen.share() >= 1 && seen.what().startsWith(part))
                    .isEmpty()) {
                Thread.sleep(BETWEEN_LOOKS.toMillis());
            }
        }
    }

    /** Every probe returns, again and again, however long the machine takes over it. */
    private void assertNoStall() throws InterruptedException {
        for (int look = 0; look < 10; look++) {
            probes.values().forEach(Runnable::run);
            Thread.sleep(BETWEEN_LOOKS.toMillis());
        }
    }
}
