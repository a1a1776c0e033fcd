package hypercube.spark.limits;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.RLike;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Function0;

@Tag("slow")
@Timeout(300)
class TaskReaperTest {
    private final RLike endless = new RLike(
            Literal.create("a".repeat(70), DataTypes.StringType), Literal.create("(.*a){30}!", DataTypes.StringType));

    /** Java puts off most stops in compiled code, so a few rounds are enough to meet one. */
    @RepeatedTest(4)
    void oneLookAfterTheGraceStopsAnExpression() throws Exception {
        var threadId = new CompletableFuture<Long>();
        var evaluating = cancelled(() -> {
            threadId.complete(Thread.currentThread().getId());
            return endless.eval(null);
        });
        long id = threadId.get();
        var clock = ManagementFactory.getThreadMXBean();
        TaskReaper.reap();
        long graceEndsNanos = clock.getThreadCpuTime(id) + TimeUnit.MILLISECONDS.toNanos(2100);
        while (clock.getThreadCpuTime(id) < graceEndsNanos) Thread.sleep(20);

        TaskReaper.reap();
        long limitNanos = clock.getThreadCpuTime(id) + TimeUnit.MILLISECONDS.toNanos(300);
        while (!evaluating.isDone() && clock.getThreadCpuTime(id) < limitNanos) Thread.sleep(20);
        boolean hasStopped = evaluating.isDone();
        while (!evaluating.isDone()) TaskReaper.reap();
        assertTrue(hasStopped, "The thread went on after it was stopped");
    }

    @Test
    void ofThreeCancelledThreadsOnlyTheOneInAnExpressionIsStopped() throws Exception {
        var released = new CompletableFuture<String>();
        var mayEnd = new AtomicBoolean();
        var waiting = cancelled(released::join);
        var elsewhere = cancelled(() -> {
            while (!mayEnd.get()) Thread.onSpinWait();
            return "unharmed";
        });
        var evaluating = cancelled(() -> endless.eval(null));
        try {
            while (TaskReaper.reap().toMillis() < 2500 || !evaluating.isDone()) Thread.sleep(50);
        } finally {
            mayEnd.set(true);
        }
        assertInstanceOf(
                ThreadDeath.class,
                assertThrows(ExecutionException.class, evaluating::get).getCause());
        assertEquals("unharmed", elsewhere.get());
        assertTrue(TaskReaper.reap().toMillis() < 1000, "Time that a thread only waited was counted");
        released.complete("unharmed");
        assertEquals("unharmed", waiting.get());
    }

    private static FutureTask<Object> cancelled(Function0<Object> work) {
        var task = new FutureTask<>(() -> TaskReaper.watching(() -> true, work));
        var thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
        return task;
    }
}
