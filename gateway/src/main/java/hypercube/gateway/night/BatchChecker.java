package hypercube.gateway.night;

import com.google.common.base.Stopwatch;
import hypercube.gateway.BackgroundThreads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Checks a batch's queries in two parts: a {@link BatchSample}, and the rest while the sample runs. */
final class BatchChecker {
    private static final int CHECKS_AT_ONCE = 8;
    private static final int PROCESSORS = Runtime.getRuntime().availableProcessors();

    /** All queries need the layout, so the jobs that design it should not queue behind those that plan them. */
    private static final int DESIGN_HEAD_START_SECONDS = 3;

    private final List<PendingQuery> sample;
    private final List<PendingQuery> rest;
    private final RetryingQueryRunner runner;
    private final BatchEngine engine;
    private CompletableFuture<Void> lookingAhead = CompletableFuture.completedFuture(null);

    BatchChecker(List<PendingQuery> batch, RetryingQueryRunner runner, BatchEngine engine) {
        Set<String> sampled =
                BatchSample.of(batch.stream().collect(Collectors.toMap(PendingQuery::name, PendingQuery::sql)));
        var parts = batch.stream().collect(Collectors.partitioningBy(query -> sampled.contains(query.name())));
        this.sample = parts.get(true);
        this.rest = new ArrayList<>(parts.get(false));
        this.runner = runner;
        this.engine = engine;
    }

    /** Those of the sample that are to be run. If most of it is bad, it says too little, and the rest are checked too. */
    List<PendingQuery> checkSample() {
        int threads = Math.max(CHECKS_AT_ONCE, PROCESSORS);
        var tasks = new ArrayList<>(check(sample, threads, this::lookAhead));
        if (tasks.size() < sample.size() / 2) {
            tasks.addAll(check(rest, threads, this::lookAhead));
            rest.clear();
        }
        if (!rest.isEmpty()) {
            engine.expectMore(true);
        }
        startLayout()
                .completeOnTimeout(null, DESIGN_HEAD_START_SECONDS, TimeUnit.SECONDS)
                .join();
        return tasks;
    }

    /** The others that are to be run. An embedded engine keeps most of its cores for the sample. */
    List<PendingQuery> checkRest() {
        var tasks = engine.isLocal()
                ? check(rest, Math.max(1, PROCESSORS / 3), () -> {})
                : check(rest, CHECKS_AT_ONCE, forecaster());
        if (!rest.isEmpty()) {
            engine.expectMore(false);
            // The queries that wait for the layout then get the covering queries of the whole batch, and not of its
            // sample.
            startLayout();
        }
        return tasks;
    }

    /** To be run after each check of the rest. */
    private Runnable forecaster() {
        var clock = Stopwatch.createStarted();
        var checked = new AtomicInteger();
        return () -> {
            int done = checked.incrementAndGet();
            engine.expectRestIn(clock.elapsed().dividedBy(done).multipliedBy(rest.size() - done));
        };
    }

    private CompletableFuture<Void> startLayout() {
        return BackgroundThreads.run(engine::startLayout).exceptionally(leftToTheNextQuery -> null);
    }

    private synchronized void lookAhead() {
        if (lookingAhead.isDone()) {
            lookingAhead = BackgroundThreads.run(engine::lookAhead);
        }
    }

    private List<PendingQuery> check(List<PendingQuery> queries, int threads, Runnable afterEach) {
        var tasks = new ConcurrentLinkedQueue<PendingQuery>();
        BackgroundThreads.forEach(queries, threads, query -> {
            runner.check(query).ifPresent(tasks::add);
            afterEach.run();
        });
        return tasks.stream().sorted(Comparator.comparing(PendingQuery::name)).toList();
    }
}
