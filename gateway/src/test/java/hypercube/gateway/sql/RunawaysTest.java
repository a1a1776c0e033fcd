package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryDemand;
import hypercube.core.schedule.QueryLease;
import hypercube.core.schedule.UserLimits;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRole;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.QuerySubmission;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.Hypercube;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries beside one whose tasks have every slot of a real Spark, and never end. */
@Tag("slow")
@Timeout(120)
class RunawaysTest {
    private static final String ENDLESS = "SELECT sum(hash(a.id, b.id, c.id)) FROM range(100000) a "
            + "JOIN range(100000) b ON a.id % 9 = b.id % 9 JOIN range(100000) c ON c.id % 9 = b.id % 9";
    private static final String QUICK = "SELECT sum(id) FROM range(0, 100, 1, 5)";

    private static final BlockingQueue<String> BEGUN = new LinkedBlockingQueue<>();
    private static final Semaphore MAY_END = new Semaphore(0);

    private static SparkSession driver;

    private final SparkSession session = driver.newSession();
    private final ExecutorService clients = Executors.newCachedThreadPool();

    @BeforeAll
    static void start(@TempDir Path home) {
        System.setProperty("spark.master", "local[2]");
        driver = SessionFactory.embedded(home);
    }

    @AfterEach
    void cancel() throws InterruptedException {
        ServerContext.current().queries().live().forEach(query -> query.stop(ErrorCode.CANCELLED, "The test is over."));
        clients.shutdown();
        awaitTasks(0);
    }

    @AfterAll
    static void stop() {
        driver.stop();
        System.clearProperty("spark.master");
    }

    @Test
    void aBatchGetsTheSlotsOfItsRunawayAndGivesThemBack() throws Exception {
        List<QueryLease> turns = turnsOf("ann", "bob");
        Future<?> endless = clients.submit(() -> inTurn(turns.get(0), ENDLESS));
        awaitTasks(2);
        Future<?> quick = clients.submit(() -> inTurn(turns.get(1), QUICK));
        quick.get();
        assertTrue(state().contains("is held to 1.00 cores"), state());
        assertFalse(endless.isDone());

        turns.get(1).close();
        while (state().contains("is held")) {
            Thread.sleep(10);
        }
        cancel();
        turns.get(0).close();
        assertEquals(2, freeSlots(), "The slots that were lent have not come back");
    }

    /** Each of its tasks ends soon, and the next must not get the slot that a paused one has lent. */
    @Test
    void aRunawayOfManyTasksTakesNoMoreSlotsThanThereAre() throws Exception {
        List<QueryLease> turns = turnsOf("ann", "bob");
        clients.submit(() -> inTurn(turns.get(0), "SELECT sum(hash(id)) FROM range(0, 200000000000, 1, 10000)"));
        var spark = new SparkSchedulerState(driver.sparkContext());
        for (int looksWhileHeld = 0; looksWhileHeld < 100; looksWhileHeld += state().contains("is held") ? 1 : 0) {
            assertTrue(spark.runningTasks() <= 2, state());
            Thread.sleep(20);
        }
        turns.forEach(QueryLease::close);
    }

    @Test
    void anInteractiveQueryWaitsForNoTaskToEnd() throws Exception {
        List<QueryLease> turns = turnsOf("ann");
        clients.submit(() -> inTurn(turns.get(0), ENDLESS));
        awaitTasks(2);
        assertEquals(
                4950,
                SessionFactory.call(session, "CALL show(:sql)", Map.of("sql", QUICK))
                        .get(0)
                        .getLong(0));
        turns.get(0).close();
    }

    @Test
    void aFreeSlotGoesToTheAnalystWhoRunsFewestTasks() throws Exception {
        var terms = Optional.of(new BatchTerms("of two", Optional.empty(), OptionalInt.empty()));
        var leases = ServerContext.current()
                .scheduler()
                .submitAll(Stream.of("ann", "bob")
                        .map(name -> new QueryDemand(name, UserLimits.none("operator"), name, terms, "", 0))
                        .toList());
        var jobs = new ArrayList<Future<?>>();
        try {
            jobs.add(startTasks(leases.get(0), 5));
            assertEquals(List.of("ann", "ann"), List.of(BEGUN.take(), BEGUN.take()));
            jobs.add(startTasks(leases.get(1), 1));
            while (driver.sparkContext()
                            .getPoolForName("hypercube")
                            .get()
                            .schedulableQueue()
                            .size()
                    < 2) {
                Thread.sleep(1);
            }
            MAY_END.release();
            assertEquals("bob", BEGUN.take());
        } finally {
            MAY_END.release(6);
            leases.forEach(QueryLease::close);
        }
        for (Future<?> job : jobs) {
            job.get();
        }
    }

    @Test
    void anAnalystWithAFullQueueIsToldToTryLater() {
        var ann = new User("ann", UserRole.ANALYST, 1, 1);
        var gateway = ServerContext.current();
        var demand = QueryDemand.interactive("earlier", new UserLimits("ann", 1, 32), "ann");
        var earlier = gateway.scheduler().submitAll(Collections.nCopies(1 + 32, demand));
        var run = new QueryLifecycle(
                gateway,
                (org.apache.spark.sql.classic.SparkSession) session,
                new QuerySubmission("one too many", ann, "ann", "run", QUICK, false));
        var refusal = run.fail(assertThrows(CodedException.class, run::admit));
        earlier.forEach(QueryLease::close);
        assertEquals(ErrorCode.LIMIT_REACHED, refusal.code());
        assertEquals(3, refusal.code().exitCode());
    }

    @Test
    void aSessionsTimeoutEndsItsQueryAndTheReportNamesIt() {
        session.conf().set("spark.hypercube.gateway.queryTimeout", "1s");
        var failure = assertThrows(
                CodedException.class,
                () -> SessionFactory.call(session, "CALL run(:sql, id => 'late')", Map.of("sql", ENDLESS)));
        assertEquals(ErrorCode.CANCELLED, failure.code());
        assertTrue(failure.reason().contains("timeout of 1 second"), failure.reason());
        String report = SessionFactory.call(session, "CALL report('late')", Map.of())
                .get(0)
                .getAs("report");
        assertTrue(report.contains("\"runaway\":true"), report);
    }

    /** Spark starts all the tasks that it can at once. */
    private int freeSlots() throws InterruptedException {
        var job = session.range(0, 4, 1, 4).javaRDD().foreachAsync(id -> Thread.sleep(3000));
        var spark = new SparkSchedulerState(driver.sparkContext());
        while (spark.runningTasks() == 0) {
            Thread.sleep(1);
        }
        int running = spark.runningTasks();
        job.cancel(true);
        return running;
    }

    private Future<?> startTasks(QueryLease lease, int count) {
        String analyst = lease.demand().analyst();
        var context = JavaSparkContext.fromSparkContext(driver.sparkContext());
        var properties = Hypercube.propertiesOf(driver.sparkContext(), lease);
        properties.forEach(context::setLocalProperty);
        try {
            return context.parallelize(Collections.nCopies(count, analyst), count)
                    .foreachAsync(name -> {
                        BEGUN.add(name);
                        MAY_END.acquire();
                    });
        } finally {
            properties.keySet().forEach(name -> context.setLocalProperty(name, null));
        }
    }

    private static String state() {
        return ServerContext.current().scheduler().describe().join();
    }

    private static void awaitTasks(int count) throws InterruptedException {
        while (new SparkSchedulerState(driver.sparkContext()).runningTasks() != count
                || count > 0 && !state().contains("is joining")) {
            Thread.sleep(10);
        }
    }

    private Object inTurn(QueryLease turn, String sql) {
        var grant = new NightGrant(Optional.of(turn), GatewayFiles::rename);
        return DirectCalls.call((org.apache.spark.sql.classic.SparkSession) session, "run", Map.of("sql", sql), grant)
                .orElseThrow();
    }

    /** The turns of a batch that has one query of each analyst, once all have come. */
    private static List<QueryLease> turnsOf(String... analysts) {
        var terms = Optional.of(new BatchTerms("night", Optional.empty(), OptionalInt.empty()));
        List<QueryLease> turns = ServerContext.current()
                .scheduler()
                .submitAll(Stream.of(analysts)
                        .map(name -> new QueryDemand(name, UserLimits.none("operator"), name, terms, name, 0))
                        .toList());
        turns.forEach(turn -> turn.started().join());
        return turns;
    }
}
