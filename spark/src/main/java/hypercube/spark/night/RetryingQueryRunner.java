package hypercube.spark.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryLease;
import hypercube.core.schedule.Scheduler;
import hypercube.spark.Hypercube;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.collections4.ListUtils;
import org.apache.commons.lang3.function.Failable;

/**
 * Takes single queries to their end, whatever fails on the way. The published folder is the only proof that a query is
 * done, and it can appear only once; so a result is neither lost nor made twice when a coordinator dies.
 *
 * <p>A query that waits, for its turn or for another try, holds no thread. No future that is returned here fails: a
 * query's failure is entered in the log.
 */
final class RetryingQueryRunner {
    private static final int COPIES_AT_ONCE = 32;
    private static final int REPORTS_PER_READ = 50;

    private final BatchEngine engine;
    private final Scheduler scheduler;
    private final BatchTerms terms;
    private final BatchLog log;
    private final RetryPolicy retries;
    private final PublishedResults results;
    private final Executor checkers = BatchThreads.atMost(Runtime.getRuntime().availableProcessors());
    private final Executor copiers = BatchThreads.atMost(COPIES_AT_ONCE);
    private final Map<String, QueryLease> leases = new ConcurrentHashMap<>();
    private final Set<BatchEngine.QueryRun> running = ConcurrentHashMap.newKeySet();
    private volatile boolean postponesSuspects = true;

    RetryingQueryRunner(BatchEngine engine, BatchFolder folder, BatchLog log, RetryPolicy retries, BatchTerms terms) {
        this.engine = engine;
        this.scheduler = Hypercube.scheduler(engine.spark());
        this.terms = terms;
        this.log = log;
        this.retries = retries;
        this.results = new PublishedResults(folder);
        retries.halted().thenAccept(why -> {
            running.forEach(run -> run.stop(why));
            leases.forEach((name, lease) -> {
                if (!lease.started().isDone()) {
                    lease.close();
                }
            });
        });
    }

    /**
     * A query that is suspected of a crash may run only where that happened. At first it is left unfinished, so that it
     * holds no other up. From this call on, it waits like any that is refused, for the batch to move there.
     */
    void insistOnSuspects() {
        postponesSuspects = false;
    }

    /** Answers the queries, and after each its repeats. The scheduler sees them all before it starts any. */
    CompletableFuture<Void> answerAll(EqualQueries queries) {
        var toRun = queries.firsts().stream()
                .filter(query -> results.originalOf(query).isEmpty())
                .toList();
        var submitted = scheduler.submitAll(
                toRun.stream().map(query -> engine.demandOf(query, terms)).toList());
        IntStream.range(0, toRun.size()).forEach(i -> leases.put(toRun.get(i).name(), submitted.get(i)));
        return allOf(queries.firsts().stream()
                        .map(first -> answer(first)
                                .thenComposeAsync(
                                        ended -> allOf(queries.repeatsOf(first).stream()
                                                .map(this::answer)),
                                        BatchThreads.POOL)))
                .whenComplete((ended, never) -> submitted.forEach(QueryLease::close));
    }

    List<String> runaways() {
        return leases.entrySet().stream()
                .filter(lease -> lease.getValue().isRunaway())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Enters the results that these queries have already. */
    CompletableFuture<Void> adoptPublished(List<BatchQuery> queries) {
        return allOf(ListUtils.partition(queries, REPORTS_PER_READ).stream().map(this::adoptInOneRead));
    }

    private CompletableFuture<?> adoptInOneRead(List<BatchQuery> queries) {
        var names = queries.stream().map(BatchQuery::name).toList();
        return persist(names, () -> BatchThreads.call(() -> results.reportsOf(names), copiers))
                .thenAccept(found -> found.ifPresent(reports -> queries.stream()
                        .filter(query -> reports.containsKey(query.name()))
                        .forEach(query -> adopt(query, reports.get(query.name())))));
    }

    /** Gives nothing if the query is bad. */
    CompletableFuture<Optional<CheckedQuery>> check(BatchQuery query) {
        return persist(
                List.of(query.name()),
                () -> BatchThreads.call(
                        () -> {
                            retries.failIfHalted();
                            return engine.check(query);
                        },
                        checkers));
    }

    /** Copies an equal query's result if there is one, and otherwise runs the query. */
    private CompletableFuture<?> answer(CheckedQuery query) {
        return persist(
                List.of(query.name()),
                () -> results.originalOf(query)
                        .map(original -> copy(original, query))
                        .orElseGet(() -> run(query))
                        .exceptionallyComposeAsync(
                                thrown -> adoptIfInTheWay(query.query(), thrown), BatchThreads.POOL));
    }

    private CompletableFuture<ObjectNode> run(CheckedQuery query) {
        QueryLease lease =
                leases.computeIfAbsent(query.name(), name -> scheduler.submit(engine.demandOf(query, terms)));
        retries.halt().ifPresent(why -> lease.close());
        return lease.started()
                .thenApplyAsync(pool -> execute(query, lease), BatchThreads.POOL)
                // The lease ends here, while a client may still be publishing the result.
                .whenComplete((published, thrown) -> release(query.name(), lease))
                .thenCompose(published -> published);
    }

    private CompletableFuture<ObjectNode> execute(CheckedQuery query, QueryLease lease) {
        retries.failIfHalted();
        String id = query.query().newRunId(engine.settingsOfMeaning());
        var run = engine.prepare(
                query, id, lease, terms.deadline(), !log.hasMet(query.name(), ErrorCode.OPTIMISTIC_PLAN_FAILED));
        running.add(run);
        try {
            retries.halt().ifPresent(run::stop);
            return logged(query, id, run::execute, run::report);
        } finally {
            running.remove(run);
        }
    }

    private void release(String name, QueryLease lease) {
        if (lease.isRunaway()) {
            log.ranAway(name);
        }
        leases.remove(name);
        lease.close();
    }

    private CompletableFuture<ObjectNode> copy(String original, CheckedQuery query) {
        String id = query.query().newRunId(engine.settingsOfMeaning());
        Callable<CompletableFuture<ObjectNode>> copy =
                () -> CompletableFuture.completedFuture(results.copy(original, query, id));
        return CompletableFuture.runAsync(retries::failIfHalted, copiers)
                .thenComposeAsync(turn -> logged(query, id, copy, MissingNode::getInstance), copiers)
                .whenComplete((report, thrown) -> {
                    if (thrown != null && engine.describe(thrown).code() == ErrorCode.FAILED) {
                        results.distrust(query, original);
                    }
                });
    }

    /** Does one run on this thread, and enters its beginning and its end in the log. */
    private CompletableFuture<ObjectNode> logged(
            CheckedQuery query, String id, Callable<CompletableFuture<ObjectNode>> run, Supplier<JsonNode> ledger) {
        var begun = QueryAttempt.begun(id, engine.name(), log.nowMillis());
        log.record(query.name(), begun);
        return BatchThreads.call(run, Runnable::run)
                .thenCompose(published -> published)
                .whenComplete((report, thrown) -> {
                    if (thrown == null) {
                        results.add(query.name(), report);
                        log.complete(query.name(), begun.ended(report, log.nowMillis(), null), report);
                    } else {
                        log.record(query.name(), begun.ended(ledger.get(), log.nowMillis(), engine.describe(thrown)));
                    }
                });
    }

    /** What is in the way may be the query's own result, from a run whose end nobody heard of. */
    private CompletableFuture<ObjectNode> adoptIfInTheWay(BatchQuery query, Throwable thrown) {
        ObjectNode report = engine.describe(thrown).code() == ErrorCode.OUTPUT_EXISTS
                ? Failable.call(() -> results.reportsOf(List.of(query.name()))).get(query.name())
                : null;
        if (report == null) {
            return CompletableFuture.failedFuture(thrown);
        }
        adopt(query, report);
        return CompletableFuture.completedFuture(report);
    }

    private void adopt(BatchQuery query, ObjectNode report) {
        boolean readsVersion =
                !report.hasNonNull("version") || report.get("version").asLong() == log.version();
        if (readsVersion && query.isAnsweredBy(report.path("id").asText(), engine.settingsOfMeaning())) {
            results.add(query.name(), report);
            log.adopt(query.name(), report);
        } else {
            log.fail(
                    query.name(),
                    new BatchError(
                            ErrorCode.OUTPUT_EXISTS,
                            "Its folder holds the result of another text or version of the query, or of other settings. Remove that, and run the night again."));
        }
    }

    /** Tries a step until it succeeds, the batch halts, or it is given up, which fails the queries that are named. */
    private <T> CompletableFuture<Optional<T>> persist(List<String> names, Supplier<CompletableFuture<T>> step) {
        return persist(names, step, new ArrayList<>());
    }

    private <T> CompletableFuture<Optional<T>> persist(
            List<String> names, Supplier<CompletableFuture<T>> step, List<BatchError> failures) {
        return CompletableFuture.runAsync(retries::failIfHalted, Runnable::run)
                .thenCompose(allowed -> step.get())
                .thenApply(result -> {
                    retries.succeeded();
                    return Optional.of(result);
                })
                .exceptionallyCompose(thrown -> {
                    BatchError why = engine.describe(thrown);
                    if (why.code() == ErrorCode.QUERY_SUSPECTED && postponesSuspects) {
                        names.forEach(name -> log.refused(name, engine.name(), why));
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    failures.add(why);
                    Optional<Duration> pause = retries.pauseAfter(failures);
                    if (pause.isPresent()) {
                        return new CompletableFuture<Void>()
                                .completeOnTimeout(null, pause.get().toMillis(), TimeUnit.MILLISECONDS)
                                .thenComposeAsync(rested -> persist(names, step, failures), BatchThreads.POOL);
                    } else if (retries.halt().isEmpty()) {
                        names.stream().filter(name -> !log.hasEnded(name)).forEach(name -> log.fail(name, why));
                    }
                    return CompletableFuture.completedFuture(Optional.empty());
                });
    }

    private static CompletableFuture<Void> allOf(Stream<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }
}
