package hypercube.gateway.night;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The queries of a night that wait for another's result. A query's analysis finds what it needs, also through views and
 * parameters, and stops at the first result that is missing. So each query waits for one other, and may then wait again.
 * Nothing of this is stored: a night that is resumed or taken over finds it out in the same way.
 */
final class DependentQueries {
    private record Wait(PendingQuery reader, String awaited) {}

    private final BatchLog logbook;
    private final Map<String, Wait> waitsByReader = new HashMap<>();

    /** Has a permit whenever something has happened that {@link #runBeside} has not looked at. */
    private final Semaphore news = new Semaphore(0);

    DependentQueries(BatchLog logbook) {
        this.logbook = logbook;
    }

    /** If this closes a circle, all of its queries fail. */
    void putOff(PendingQuery reader, String awaited) {
        List<String> circle = add(new Wait(reader, awaited));
        for (String member : circle) {
            fail(
                    member,
                    ErrorCode.BAD_SQL,
                    "It is in a circle of queries that read each other's results: %s reads %s. To read an earlier result, name its night."
                            .formatted(String.join(" reads ", circle), circle.get(0)));
        }
        news.release();
    }

    /** Is told after a query may have completed or failed. */
    void wake() {
        news.release();
    }

    synchronized int count() {
        return waitsByReader.size();
    }

    /**
     * Starts each query once the result that it waits for is complete. Returns when those and the other work have ended. A
     * query stays here if the one that it waits for has neither completed nor failed by then.
     */
    void runBeside(CompletableFuture<Void> others, Function<List<PendingQuery>, CompletableFuture<Void>> start) {
        var running = new ArrayList<>(List.of(others));
        others.whenComplete((result, failure) -> wake());
        while (true) {
            news.drainPermits();
            var ended = running.stream().filter(CompletableFuture::isDone).toList();
            ended.forEach(CompletableFuture::join);
            running.removeAll(ended);
            List<Wait> over = takeThoseOver();
            var ready = new ArrayList<PendingQuery>();
            for (Wait wait : over) {
                if (logbook.statusOf(wait.awaited) == BatchQueryRecord.Status.COMPLETE) {
                    ready.add(wait.reader);
                } else {
                    fail(
                            wait.reader.name(),
                            ErrorCode.FAILED,
                            "It reads the result of %s, which has failed.".formatted(wait.awaited));
                }
            }
            if (!ready.isEmpty()) {
                var run = BackgroundThreads.supply(() -> start.apply(ready)).thenCompose(Function.identity());
                running.add(run);
                run.whenComplete((result, failure) -> wake());
            } else if (over.isEmpty() && running.isEmpty()) {
                return;
            } else if (over.isEmpty()) {
                news.acquireUninterruptibly();
            }
        }
    }

    /** Returns the circle that the wait closes, whose members then wait no longer. It is empty if there is none. */
    private synchronized List<String> add(Wait wait) {
        var chain = new ArrayList<>(List.of(wait.reader.name()));
        String next = wait.awaited;
        while (waitsByReader.containsKey(next)) {
            chain.add(next);
            next = waitsByReader.get(next).awaited;
        }
        if (next.equals(wait.reader.name())) {
            chain.forEach(waitsByReader::remove);
            return chain;
        }
        waitsByReader.put(wait.reader.name(), wait);
        return List.of();
    }

    private List<Wait> takeThoseOver() {
        List<Wait> all;
        synchronized (this) {
            all = List.copyOf(waitsByReader.values());
        }
        var over = all.stream()
                .filter(wait -> switch (logbook.statusOf(wait.awaited)) {
                    case COMPLETE, FAILED -> true;
                    case WAITING, RUNNING -> false;
                })
                .toList();
        synchronized (this) {
            over.forEach(wait -> waitsByReader.remove(wait.reader.name()));
        }
        return over;
    }

    private void fail(String name, ErrorCode code, String why) {
        logbook.fail(name, new CodedFailure(code, why));
    }
}
