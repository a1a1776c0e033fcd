package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SharedAccountTest {
    @Test
    void workThatManyWaitForGoesBetweenLightAndHeavyQueriesAndTheOldestFirst() {
        try (var pool = new PriorityThreadPool(1, Thread::new)) {
            var older = served(pool.newSharedAccount(), 400);
            var younger = served(pool.newSharedAccount(), 260);
            var heavy = served(pool.newAccount(), 260);
            var gate = new CompletableFuture<Void>();
            pool.newAccount().forEach(1, any -> gate.join());

            List<String> order = new CopyOnWriteArrayList<>();
            var all = CompletableFuture.allOf(
                    heavy.forEach(1, any -> order.add("heavy")),
                    younger.forEach(1, any -> order.add("younger")),
                    older.forEach(1, any -> order.add("older")),
                    pool.newAccount().forEach(1, any -> order.add("light")));
            gate.complete(null);
            all.join();
            assertEquals(List.of("light", "older", "younger", "heavy"), order);
        }
    }

    @Test
    void aBatchsLongReductionsGoLastAndTheOldestOfThemFirst() {
        try (var pool = new PriorityThreadPool(1, Thread::new)) {
            var older = served(pool.newBatchAccount(), 200);
            var younger = served(pool.newBatchAccount(), 110);
            var analysts = served(pool.newInteractiveAccount(), 400);
            var gate = new CompletableFuture<Void>();
            pool.newInteractiveAccount().forEach(1, any -> gate.join());

            List<String> order = new CopyOnWriteArrayList<>();
            var all = CompletableFuture.allOf(
                    younger.forEach(1, any -> order.add("younger")),
                    older.forEach(1, any -> order.add("older")),
                    analysts.forEach(1, any -> order.add("analyst's")),
                    pool.newBatchAccount().forEach(1, any -> order.add("quick")));
            gate.complete(null);
            all.join();
            assertEquals(List.of("quick", "analyst's", "older", "younger"), order);
        }
    }

    @Test
    void anInteractiveQueryGoesFirstUntilItProvesHeavy() {
        try (var pool = new PriorityThreadPool(1, Thread::new)) {
            var selective = served(pool.newInteractiveAccount(), 20);
            var heavy = served(pool.newInteractiveAccount(), 260);
            var gate = new CompletableFuture<Void>();
            pool.newInteractiveAccount().forEach(1, any -> gate.join());

            List<String> order = new CopyOnWriteArrayList<>();
            var all = CompletableFuture.allOf(
                    heavy.forEach(1, any -> order.add("heavy")),
                    pool.newAccount().forEach(1, any -> order.add("of a batch")),
                    selective.forEach(1, any -> order.add("selective")));
            gate.complete(null);
            all.join();
            assertEquals(List.of("selective", "of a batch", "heavy"), order);
        }
    }

    @Test
    void ofLongQueriesTheOldestGoesFirstHoweverMuchItHasHad() {
        try (var pool = new PriorityThreadPool(1, Thread::new)) {
            var older = served(pool.newAccount(), 1400);
            var younger = served(pool.newInteractiveAccount(), 1260);
            var gate = new CompletableFuture<Void>();
            pool.newInteractiveAccount().forEach(1, any -> gate.join());

            List<String> order = new CopyOnWriteArrayList<>();
            var all = CompletableFuture.allOf(
                    younger.forEach(1, any -> order.add("younger")),
                    older.forEach(1, any -> order.add("older")),
                    pool.newAccount().forEach(1, any -> order.add("light")));
            gate.complete(null);
            all.join();
            assertEquals(List.of("light", "older", "younger"), order);
        }
    }

    private static PriorityThreadPool.Account served(PriorityThreadPool.Account account, long millis) {
        while (account.servedNanos() < TimeUnit.MILLISECONDS.toNanos(millis)) {
            account.forEach(1, any -> LongStream.range(0, 10_000).forEach(turn -> Thread.onSpinWait()))
                    .join();
        }
        return account;
    }
}
