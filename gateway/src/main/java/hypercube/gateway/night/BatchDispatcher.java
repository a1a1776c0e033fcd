package hypercube.gateway.night;

import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Hands a night's queries to the scheduler, and runs each when its turn comes. Only those that run take a thread. */
final class BatchDispatcher {
    private static final int COPIES_AT_ONCE = 4;

    private final BatchEngine engine;
    private final BatchTerms terms;
    private final RetryingQueryRunner runner;
    private final EqualQueries equal = new EqualQueries();

    /** The leases that are open, each with what ends its query's wait. */
    private final Map<QueryLease, CompletableFuture<Void>> open = new ConcurrentHashMap<>();

    BatchDispatcher(BatchEngine engine, BatchTerms terms, RetryingQueryRunner runner) {
        this.engine = engine;
        this.terms = terms;
        this.runner = runner;
    }

    /**
     * Equal queries wait for the first of them, and get copies of its result. So all have ended once the results of all
     * calls have completed.
     */
    CompletableFuture<Void> submit(List<PendingQuery> queries) {
        return submitEach(equal.add(queries));
    }

    /** Takes the queries that have not begun out of the scheduler's queue. */
    void dropWaiting() {
        open.values().forEach(turn -> turn.cancel(false));
    }

    List<QueryLease> leases() {
        return List.copyOf(open.keySet());
    }

    OptionalDouble fractionDone() {
        return engine.fractionDone(terms);
    }

    private CompletableFuture<Void> submitEach(List<PendingQuery> queries) {
        List<QueryLease> leases = queries.isEmpty() ? List.of() : engine.submit(queries, terms);
        return CompletableFuture.allOf(IntStream.range(0, queries.size())
                .mapToObj(index -> runInTurn(queries.get(index), leases.get(index)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A turn fails only if it was dropped, or if Spark has stopped. The query is then left waiting. */
    private CompletableFuture<Void> runInTurn(PendingQuery query, QueryLease lease) {
        CompletableFuture<Void> turn = lease.started();
        open.put(lease, turn);
        lease.namedRunaway().thenRun(() -> BackgroundThreads.run(() -> runner.nameRunaway(query.name())));
        return turn.thenCompose(started -> BackgroundThreads.run(() -> runner.run(query, Optional.of(lease))))
                .whenComplete((result, failure) -> {
                    open.remove(lease);
                    lease.close();
                })
                .thenCompose(ended -> answerRepeatsOf(query))
                .exceptionallyCompose(failure -> turn.isCancelled()
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(
                                turn.isCompletedExceptionally()
                                        ? CodedFailure.ofStoppingGateway(failure)
                                                .exception()
                                        : failure));
    }

    /** If the first has failed, they take their own turns. */
    private CompletableFuture<Void> answerRepeatsOf(PendingQuery first) {
        List<PendingQuery> repeats = equal.takeRepeatsOf(first);
        return repeats.isEmpty() || !runner.canCopy(first)
                ? submitEach(repeats)
                : BackgroundThreads.run(() -> BackgroundThreads.forEach(
                        repeats, COPIES_AT_ONCE, repeat -> runner.run(repeat, Optional.empty())));
    }
}
