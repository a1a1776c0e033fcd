package hypercube.core.schedule;

import java.util.concurrent.CompletableFuture;

/** A query's place in the {@link Scheduler}'s queue, and then its right to run, until it is closed. */
public final class QueryLease implements AutoCloseable {
    private final String id;
    private final QueryDemand demand;
    private final Scheduler scheduler;
    final CompletableFuture<Void> start = new CompletableFuture<>();
    final CompletableFuture<Void> runaway = new CompletableFuture<>();

    QueryLease(String id, QueryDemand demand, Scheduler scheduler) {
        this.id = id;
        this.demand = demand;
        this.scheduler = scheduler;
    }

    /** The name under which the query runs its tasks and opens its rounds. */
    public String id() {
        return id;
    }

    public QueryDemand demand() {
        return demand;
    }

    /**
     * Completes when the query may run. It fails with a {@code RejectedExecutionException} if the user has too many
     * waiting. What depends on it runs on the scheduler's thread, and must not block.
     */
    public CompletableFuture<Void> started() {
        return start.copy();
    }

    public boolean hasStarted() {
        return start.isDone() && !start.isCompletedExceptionally();
    }

    /** Whether the query has taken far more than its share of the cores, and has long been held to it. */
    public boolean isRunaway() {
        return runaway.isDone() && !runaway.isCancelled();
    }

    /** Completes on the scheduler's thread when that becomes true. It fails if the lease is closed before. */
    public CompletableFuture<Void> namedRunaway() {
        return runaway.copy();
    }

    /** A closed lease may be kept with its query's report, so it lets go of all who listen to it. */
    @Override
    public void close() {
        runaway.cancel(false);
        scheduler.end(this);
    }
}
