package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A join whose forecast misses nearly all of its work gets one task, and must use the other cores all the same. Its
 * condition is slow for as long as only one thread has evaluated it, so no test here depends on a time.
 */
@Tag("slow")
class IdleCoresTest {
    private static final int PAIRS = 20_000;
    private static final String JOIN =
            "FROM range(2000) a JOIN range(10000) b ON a.id % 1000 = b.id % 1000 WHERE costly(a.id, b.id)";

    private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();
    private static final Set<Long> TASKS = ConcurrentHashMap.newKeySet();
    private static final AtomicLong CALLS = new AtomicLong();

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.workers", 1));

    private static final class Costly implements UDF2<Long, Long, Boolean> {
        private final boolean failsOnExtraThreads;
        /** Makes a copy that has been used impossible to serialise, like one that has opened a file. */
        private Thread user;

        Costly(boolean failsOnExtraThreads) {
            this.failsOnExtraThreads = failsOnExtraThreads;
        }

        @Override
        public Boolean call(Long a, Long b) {
            assertFalse(
                    user != null && isExtra(user) != isExtra(Thread.currentThread()), "Two threads share one function");
            user = Thread.currentThread();
            THREADS.add(user);
            TASKS.add(TaskContext.get().taskAttemptId());
            CALLS.incrementAndGet();
            if (failsOnExtraThreads && isExtra(user)) {
                throw new ArithmeticException("An extra thread has failed");
            }
            if (THREADS.size() == 1) {
                LockSupport.parkNanos(1_000_000);
            }
            return true;
        }
    }

    @BeforeEach
    void forget() {
        THREADS.clear();
        TASKS.clear();
        CALLS.set(0);
        define(false);
    }

    @AfterEach
    void theExtraThreadsEnd() throws Exception {
        Eventually.holds(
                "no extra thread is left",
                () -> Thread.getAllStackTraces().keySet().stream().noneMatch(IdleCoresTest::isExtra));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.id, b.id", "a.id, count(*), sum(b.id)"})
    void oneTaskJoinsOnSeveralThreadsAndEachPairOnce(String columns) {
        var query = "SELECT " + columns + " " + JOIN + (columns.contains("count") ? " GROUP BY 1" : "");
        var rows = sorted(spark, query);
        assertEquals(1, TASKS.size());
        assertTrue(THREADS.size() > 1);
        assertEquals(PAIRS, CALLS.get());
        assertEquals(sorted(LocalSpark.stockSession(spark), query.replace("costly(a.id, b.id)", "true")), rows);
    }

    @Test
    void anErrorOnAnExtraThreadFailsTheQuery() {
        define(true);
        Throwable cause = assertThrows(Exception.class, () -> sorted(spark, "SELECT count(*) " + JOIN));
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        assertEquals("An extra thread has failed", cause.getMessage());
    }

    @Test
    void aLimitStopsTheExtraThreads() {
        assertEquals(
                PAIRS / 2,
                sorted(spark, "SELECT a.id, b.id " + JOIN + " LIMIT " + PAIRS / 2).stream()
                        .distinct()
                        .count());
        assertTrue(THREADS.size() > 1);
    }

    private void define(boolean failsOnExtraThreads) {
        spark.udf().register("costly", udf(new Costly(failsOnExtraThreads), DataTypes.BooleanType));
    }

    private static boolean isExtra(Thread thread) {
        return thread.getName().startsWith("hypercube-join");
    }

    private static List<String> sorted(SparkSession spark, String query) {
        return spark.sql(query).collectAsList().stream()
                .map(Object::toString)
                .sorted()
                .toList();
    }
}
