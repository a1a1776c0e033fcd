package hypercube.spark.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.BatchTerms;
import hypercube.spark.Hypercube;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a batch of queries over one version: it pins the version, claims the folder, checks every query, and submits
 * them all to the scheduler. It does only what the folder lacks, so the same steps begin a batch, resume one, and take
 * one over from a coordinator that was lost.
 */
public final class BatchCoordinator {
    private static final Duration BETWEEN_SAVES = Duration.ofSeconds(1);

    private final List<BatchQuery> queries;
    private final BatchOptions options;
    private final BatchEngine engine;
    private final BatchFolder folder;
    private final BatchPage page;
    private final RetryPolicy retries;
    private final ExecutorCpuMeter cpu;
    private final AtomicInteger checked = new AtomicInteger();
    private final String schedulerId = UUID.randomUUID().toString();
    private volatile BatchLog log;
    private volatile Instant runningSince;

    public BatchCoordinator(
            List<BatchQuery> queries, BatchOptions options, BatchEngine engine, BatchFolder folder, BatchPage page) {
        this.queries = queries;
        this.options = options;
        this.engine = engine;
        this.folder = folder;
        this.page = page;
        this.retries = new RetryPolicy(
                Duration.ofSeconds(options.patienceSeconds()), () -> Instant.ofEpochMilli(log.nowMillis()));
        this.cpu = new ExecutorCpuMeter(engine.spark());
    }

    /** The log in a folder, if a batch was begun there. */
    public static Optional<BatchSummary> logIn(BatchFolder folder) throws IOException {
        String text = folder.read(List.of(BatchFolder.LOG)).get(BatchFolder.LOG);
        try {
            return text == null ? Optional.empty() : Optional.of(BatchJson.read(text, BatchSummary.class));
        } catch (IOException malformed) {
            throw new CodedException(
                    ErrorCode.CORRUPT_FILE,
                    "%s/%s is damaged. Choose another --out.".formatted(folder, BatchFolder.LOG));
        }
    }

    /** Completes once the folder is this coordinator's and its log names the version. No query has run by then. */
    public CompletableFuture<?> claim() {
        return BatchThreads.call(() -> log = openLog(false), BatchThreads.POOL);
    }

    /** As {@link #claim}, but fails with CANCELLED if the log shows that this submission has ended meanwhile. */
    public CompletableFuture<?> takeOver() {
        return BatchThreads.call(() -> log = openLog(true), BatchThreads.POOL);
    }

    /**
     * Runs the batch that has been claimed, and gives its last log, which says how it ended. It fails instead if that
     * could not be saved or this driver can go on no longer. The log then stays unfinished, for another coordinator.
     */
    public CompletableFuture<BatchSummary> run() {
        return BatchThreads.call(this::runToTheEnd, BatchThreads.POOL);
    }

    /** Stops the queries that wait or run. With GATEWAY_UNAVAILABLE the batch is left for another coordinator. */
    public void stop(BatchError why) {
        retries.haltFor(why);
    }

    public BatchProgress progress() {
        if (log == null) {
            return new BatchProgress(queries.size(), 0, 0, 0, null, null);
        }
        BatchSummary now = log.soFar();
        return new BatchProgress(
                queries.size(),
                checked.get(),
                now.complete(),
                now.failed(),
                forecastEpochMillis(),
                now.deadlineEpochMillis());
    }

    /** What the batch has had to tell its user so far, in order. */
    public List<String> notes() {
        return log == null ? List.of() : log.notes();
    }

    /** When the batch will end if the work that is left goes at the pace of the work that is done. */
    private Long forecastEpochMillis() {
        OptionalDouble done = Hypercube.scheduler(engine.spark())
                .fractionDone(schedulerId)
                .completeOnTimeout(OptionalDouble.empty(), 1, TimeUnit.SECONDS)
                .join();
        if (done.isEmpty() || runningSince == null) {
            return null;
        }
        long spentMillis = log.nowMillis() - runningSince.toEpochMilli();
        return runningSince.toEpochMilli() + (long) (spentMillis / Math.max(done.getAsDouble(), 1e-6));
    }

    private BatchLog openLog(boolean onlyIfUnfinished) throws IOException {
        long beganNanos = System.nanoTime();
        Optional<Long> asked = Optional.ofNullable(options.version());
        Optional<BatchSummary> seen = logIn(folder);
        asked.ifPresent(version -> requireVersion(seen, version));
        long version = engine.pin(seen.map(BatchSummary::version).or(() -> asked));
        folder.claim();
        // Until the claim, an earlier owner could still write.
        Optional<BatchSummary> earlier = logIn(folder);
        requireVersion(earlier, version);
        if (onlyIfUnfinished
                && earlier.filter(summary -> summary.isUnfinished(options.id())).isEmpty()) {
            throw new CodedException(ErrorCode.CANCELLED, "The night in %s has ended.".formatted(folder));
        }
        Instant began = Instant.now().minusNanos(System.nanoTime() - beganNanos);
        var opened = new BatchLog(version, options, began, queries, page::add);
        earlier.ifPresent(summary -> opened.continueFrom(summary, engine.name()));
        save(opened.soFar());
        return opened;
    }

    private void requireVersion(Optional<BatchSummary> earlier, long version) {
        if (earlier.isPresent() && earlier.get().version() != version) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The night in %s reads version %d, not %d. Leave --version out to go on with it, or choose another --out."
                            .formatted(folder, earlier.get().version(), version));
        }
    }

    private BatchSummary runToTheEnd() throws IOException {
        var parallel = options.parallel() == null ? OptionalInt.empty() : OptionalInt.of(options.parallel());
        var terms = new BatchTerms(schedulerId, log.deadline(), parallel);
        var runner = new RetryingQueryRunner(engine, folder, log, retries, terms);
        CompletableFuture<?> work = CompletableFuture.runAsync(() -> work(runner), BatchThreads.POOL)
                .exceptionally(unforeseen -> {
                    stop(engine.describe(unforeseen));
                    return null;
                });
        cpu.sample();
        while (!work.thenApply(done -> true)
                .completeOnTimeout(false, BETWEEN_SAVES.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            runner.runaways().forEach(log::ranAway);
            log.measured(cpu.sample());
            saveProgress();
        }
        Optional<BatchError> halt = retries.halt();
        if (halt.isPresent() && halt.get().code() == ErrorCode.GATEWAY_UNAVAILABLE) {
            throw halt.get().exception();
        }
        log.measured(cpu.lastSample());
        BatchSummary summary = log.atTheEnd(halt);
        savePage(summary);
        save(summary);
        if (summary.error() == null) {
            unpin();
        }
        return summary;
    }

    private void work(RetryingQueryRunner runner) {
        if (log.isTakenOverInVain()) {
            throw new CodedException(
                    ErrorCode.WORKERS_LOST,
                    "The night has lost its gateway %d times without completing a query. See the gateways' logs."
                            .formatted(BatchLog.MOST_TAKEOVERS_IN_VAIN));
        }
        var names = new TreeSet<>(queries.stream().map(BatchQuery::name).toList());
        for (BatchQuery query : unfinished()) {
            try {
                query.requireWellFormed(names);
            } catch (CodedException malformed) {
                log.fail(query.name(), engine.describe(malformed));
            }
        }
        List<BatchQuery> complete =
                queries.stream().filter(query -> log.isComplete(query.name())).toList();
        if (log.isResumed()) {
            runner.adoptPublished(unfinished()).join();
        }
        // These reports serve only for copies and for the page, so a takeover reads them while it plans.
        CompletableFuture<?> reportsRead = runner.adoptPublished(complete);
        log.failWhatKeepsLosingItsCoordinator();
        answerUnfinished(runner, reportsRead);
        if (retries.halt().isEmpty() && !unfinished().isEmpty()) {
            log.note("%,d queries were running when a gateway crashed, and wait to run there alone."
                    .formatted(unfinished().size()));
            saveProgress();
            runner.insistOnSuspects();
            answerUnfinished(runner, reportsRead);
        }
    }

    /** The layout is chosen for all the queries, so none runs before all are checked. */
    private void answerUnfinished(RetryingQueryRunner runner, CompletableFuture<?> reportsRead) {
        List<BatchQuery> unfinished = unfinished();
        checked.set(queries.size() - unfinished.size());
        var checks = unfinished.stream()
                .map(query -> runner.check(query).whenComplete((result, never) -> checked.incrementAndGet()))
                .toList();
        List<CheckedQuery> pending = checks.stream()
                .flatMap(check -> check.join().stream())
                .sorted(Comparator.comparing(CheckedQuery::name))
                .toList();
        reportsRead.join();
        var equal = new EqualQueries(pending);
        log.note("Version %d: %,d of %,d queries to run, %,d of them distinct."
                .formatted(
                        log.version(),
                        pending.size(),
                        queries.size(),
                        equal.firsts().size()));
        runningSince = Instant.ofEpochMilli(log.nowMillis());
        runner.answerAll(equal).join();
    }

    private List<BatchQuery> unfinished() {
        return queries.stream().filter(query -> !log.hasEnded(query.name())).toList();
    }

    /** This is also how a coordinator learns that it has been deposed. Any other failure is mended by the next save. */
    private synchronized void saveProgress() {
        try {
            save(log.soFar());
        } catch (IOException | RuntimeException thrown) {
            BatchError why = engine.describe(thrown);
            if (why.code() == ErrorCode.GATEWAY_UNAVAILABLE) {
                stop(why);
            }
        }
    }

    private void save(BatchSummary summary) throws IOException {
        folder.replace(BatchFolder.LOG, BatchJson.write(summary));
    }

    private void savePage(BatchSummary summary) {
        try {
            folder.replace(BatchFolder.PAGE, page.html("The night of version " + summary.version(), summary));
        } catch (IOException | RuntimeException thrown) {
            log.note("The night's page could not be written: "
                    + engine.describe(thrown).message());
        }
    }

    private void unpin() {
        try {
            engine.unpin();
        } catch (RuntimeException leftToLapse) {
            // Every result is published; the version is only kept a little longer than it need be.
        }
    }
}
