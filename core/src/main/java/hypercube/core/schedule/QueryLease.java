package hypercube.core.schedule;

import java.util.concurrent.CompletableFuture;

/** A query's place in the {@link Scheduler}'s queue, and then its right to run, until it is closed. */
public final class QueryLease implements AutoCloseable {
    private final String id;
    private final Scheduler scheduler;
    final CompletableFuture<String> pool = new CompletableFuture<>();
    volatile boolean isRunaway;

    QueryLease(String id, Scheduler scheduler) {
        this.id = id;
        this.scheduler = scheduler;
    }

    /** The name under which the query opens its rounds. */
    public String id() {
        return id;
    }

    /**
     * Completes when the query may run, with the name of the fair-scheduler pool for its tasks. It fails with {@code
     * LIMIT_REACHED} if the user has too many waiting, and is cancelled if the lease is closed first. It never completes on
     * the scheduler's own thread.
     */
    public CompletableFuture<String> started() {
        return pool.copy();
    }

    /** Whether the query has run far longer than the others, and so has been held to its share beside them. */
    public boolean isRunaway() {
        return isRunaway;
    }

    @Override
    public void close() {
        scheduler.end(this);
        pool.cancel(false);
    }
}
