package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PriorityThreadPoolTest {
    private final List<String> order = new CopyOnWriteArrayList<>();

    @Test
    void aBatchsLongReductionsGoLastAndTheOldestOfThemFirst() {
        try (var pool = new PriorityThreadPool(1, Thread::new)) {
            var older = served(pool.newBatchAccount(), 200);
            var newer = served(pool.newBatchAccount(), 110);
            var analysts = served(pool.newInteractiveAccount(), 400);
            var gate = new CompletableFuture<Void>();
            var isHeld = new CompletableFuture<Void>();
            pool.newAccount().forEach(1, any -> {
                isHeld.complete(null);
                gate.join();
            });
            isHeld.join();
            var all = CompletableFuture.allOf(
                    note(newer, "newer"),
                    note(older, "older"),
                    note(analysts, "analyst's"),
                    note(pool.newBatchAccount(), "quick"));
            gate.complete(null);
            all.join();
        }
        assertEquals(List.of("quick", "analyst's", "older", "newer"), order);
    }

    private CompletableFuture<Void> note(PriorityThreadPool.Account account, String name) {
        return account.forEach(1, any -> order.add(name));
    }

    /** By the thread's own CPU time, which other work on the machine does not change. */
    private static PriorityThreadPool.Account served(PriorityThreadPool.Account account, long millis) {
        var clock = ManagementFactory.getThreadMXBean();
        account.forEach(1, any -> {
                    long end = clock.getCurrentThreadCpuTime() + TimeUnit.MILLISECONDS.toNanos(millis);
                    while (clock.getCurrentThreadCpuTime() < end) {
                        Thread.onSpinWait();
                    }
                })
                .join();
        return account;
    }
}
