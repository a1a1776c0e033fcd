package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;

/**
 * Takes a batch of queries over one version to its end. Beginning, resuming and taking over are the same steps: pin the
 * version, claim the folder, and run the queries whose results it lacks.
 */
final class BatchRunner {
    private static final String PAGE = "night.html";
    private static final int REPORTS_AT_ONCE = 32;
    private static final int DEPENDENTS_AT_ONCE = 8;
    private static final Duration BETWEEN_SAVES = Duration.ofSeconds(1);
    private static final Duration BETWEEN_STOPS = Duration.ofMillis(100);

    /** A night that is stopped ends even if one of its threads does not. */
    private static final int MOST_STOPS = 100;

    private final NightSubmission night;
    private final BatchEngine engine;
    private final NightFolder folder;
    private final CompletableFuture<CodedFailure> stopped;
    private final BatchLog logbook;
    private final RetryingQueryRunner runner;
    private final BatchDispatcher dispatcher;

    /**
     * Settles the night's version, and records it before any result exists, so that whoever finds one can tell its version.
     *
     * @param stopped whoever completes it ends the night, and the queries that are running
     */
    BatchRunner(
            NightSubmission night,
            BatchEngine engine,
            NightFolder folder,
            InstantSource clock,
            CompletableFuture<CodedFailure> stopped)
            throws IOException {
        this.night = night;
        this.engine = engine;
        this.folder = folder;
        this.stopped = stopped;
        logbook = begin(clock);
        logbook.deadline().ifPresent(engine::setDeadline);
        runner = new RetryingQueryRunner(engine, folder, logbook, night.options(), stopped);
        var parallel = Stream.ofNullable(night.options().parallel())
                .mapToInt(most -> most)
                .findAny();
        dispatcher = new BatchDispatcher(
                engine, new BatchTerms(night.user() + "/" + UUID.randomUUID(), logbook.deadline(), parallel), runner);
    }

    /** Returns how the night has ended, which {@link #conclude} makes known. */
    BatchSummary run(Duration pinRenewal) {
        engine.takeUsage();
        CompletableFuture<Void> work = BackgroundThreads.run(Failable.asRunnable(this::runAll))
                .exceptionally(failure -> {
                    stopped.complete(CodedFailure.of(failure));
                    return null;
                });
        follow(CompletableFuture.anyOf(work, stopped), pinRenewal);
        for (int stops = 0; stopped.isDone() && stops < MOST_STOPS && !(work.isDone() && leases().isEmpty()); stops++) {
            dispatcher.dropWaiting();
            runner.stopRuns(stopped.join());
            BackgroundThreads.pause(BETWEEN_STOPS);
        }
        return logbook.atTheEnd(runner.halt());
    }

    void conclude(BatchSummary summary) throws IOException {
        try {
            folder.write(PAGE, logbook.html(summary));
        } catch (IOException | RuntimeException failure) {
            logbook.note("The night's page could not be written: "
                    + CodedFailure.of(failure).message());
        }
        folder.save(summary);
        if (summary.error() == null) {
            unpin(summary.startedEpochMillis());
        }
        if (logbook.deadline().isPresent()) {
            logbook.note("Ended at "
                    + new FinishTimeForecast(logbook.clock().instant(), logbook.deadline()).text(zone()) + ".");
        }
    }

    NightProgress progress() {
        BatchSummary summary = logbook.soFar();
        int size = summary.queries().size();
        String activity = "%,d of %,d complete".formatted(summary.complete(), size)
                + (summary.failed() == 0 ? "" : ", %,d failed".formatted(summary.failed()));
        OptionalDouble done = dispatcher.fractionDone();
        if (done.isPresent()) {
            activity += "; ends about " + logbook.forecast(done.getAsDouble()).text(zone());
        }
        return new NightProgress((summary.complete() + summary.failed()) / (double) size, activity, logbook.notes());
    }

    BatchLog logbook() {
        return logbook;
    }

    List<QueryLease> leases() {
        return dispatcher.leases();
    }

    /** Of nights that begin together, one writes the first log. The others go on as if they resumed that one. */
    private BatchLog begin(InstantSource clock) throws IOException {
        Optional<BatchSummary> earlier = folder.log();
        var now = InstantSource.fixed(clock.instant());
        long started = BatchLog.startOf(night.options(), now, earlier).toEpochMilli();
        BatchContext context = pin(started, earlier);
        folder.claim();
        var proposed = new BatchLog(context, night.options(), now, night.names(), Optional.empty())
                .markingSweeps(this::isSweep);
        folder.writeIfAbsent(BatchSummary.FILE, Json.write(proposed.soFar().unowned()));
        Optional<BatchSummary> found = folder.log();
        BatchSummary first = found.orElseThrow(
                () -> new CodedException(ErrorCode.FAILED, folder + " was removed as the night began."));
        if (started != first.startedEpochMillis()) {
            unpin(started);
        }
        if (started != first.startedEpochMillis() || !context.load().equals(first.load())) {
            context = pin(first.startedEpochMillis(), found);
        }
        var resumed = new BatchLog(context, night.options(), clock, night.names(), found).markingSweeps(this::isSweep);
        folder.save(resumed.soFar());
        return resumed;
    }

    private boolean isSweep(String name) {
        return engine.isSweep(night.queries().getOrDefault(name, ""));
    }

    private BatchContext pin(long started, Optional<BatchSummary> earlier) {
        earlier.ifPresent(log -> night.askedVersion().ifPresent(asked -> requireSameVersion(log, asked)));
        BatchContext context =
                engine.pin(pinName(started), earlier.map(BatchSummary::version).or(night::askedVersion));
        earlier.ifPresent(log -> requireSameStore(log, context));
        return context;
    }

    /**
     * The pin outlives gateways, so an unfinished night finds its version for another day. Its first start tells it from a
     * night in a folder of the same name on another client.
     */
    private String pinName(long startedEpochMillis) {
        return "night " + folder + " " + startedEpochMillis;
    }

    private void unpin(long started) {
        try {
            engine.unpin(pinName(started));
        } catch (RuntimeException leftToLapse) {
            // Every result is published; the version is only kept a little longer than it need be.
        }
    }

    private void requireSameVersion(BatchSummary earlier, long version) {
        if (earlier.version() != version) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The night in %s reads version %d, not %d. Leave --version out to go on with it, or choose another --out or --name."
                            .formatted(folder, earlier.version(), version));
        }
    }

    private void requireSameStore(BatchSummary earlier, BatchContext context) {
        if (earlier.load() != null && !earlier.load().equals(context.load())) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The night in %s reads version %d of another store. Choose another --out or --name."
                            .formatted(folder, earlier.version()));
        }
    }

    private void runAll() throws IOException {
        logbook.requireWorthGoingOn();
        Closeable pins = engine.pinTables(new FolderPinLog(folder));
        try (pins) {
            engine.withoutSuspects(Failable.asRunnable(this::runMissing));
            runner.runSuspects();
            runner.dependents().runBeside(CompletableFuture.completedFuture(null), this::startDependents);
        }
    }

    private void runMissing() throws IOException {
        var checker = new BatchChecker(findMissing(), runner, engine);
        List<PendingQuery> sampled = checker.checkSample();
        logbook.beginRunning();
        CompletableFuture<Void> sampleRun = dispatcher.submit(sampled);
        List<PendingQuery> rest = checker.checkRest();
        var all = Stream.concat(sampled.stream(), rest.stream()).toList();
        int dependent = runner.dependents().count();
        long version = logbook.context().version();
        logbook.note("%s%,d of %,d queries to run, %,d of them distinct."
                .formatted(
                        version == BatchContext.NO_VERSION ? "" : "Version " + version + ": ",
                        all.size() + dependent,
                        night.names().size(),
                        EqualQueries.countDistinct(all) + dependent));
        runner.dependents()
                .runBeside(CompletableFuture.allOf(sampleRun, dispatcher.submit(rest)), this::startDependents);
        if (all.size() + dependent > 0) {
            logEngine();
        }
    }

    /** A query that was put off while its published result was being judged is judged now. */
    private CompletableFuture<Void> startDependents(List<PendingQuery> ready) {
        var checked = new ConcurrentLinkedQueue<PendingQuery>();
        BackgroundThreads.forEach(ready, DEPENDENTS_AT_ONCE, query -> {
            if (!runner.adopt(query)) {
                runner.check(query).ifPresent(checked::add);
            }
        });
        return dispatcher.submit(List.copyOf(checked));
    }

    /** Enters the published results and the queries that cannot run in the log, and returns the others. */
    private List<PendingQuery> findMissing() throws IOException {
        var places = new ResultPlaces(night.names());
        Set<String> results = folder.resultsAmong(places.withFoldersAbove());
        var missing = new ConcurrentLinkedQueue<PendingQuery>();
        BackgroundThreads.forEach(logbook.namesNotFailed(), results.isEmpty() ? 1 : REPORTS_AT_ONCE, name -> {
            var query = new PendingQuery(name, night.queries().get(name));
            try {
                if (query.sql() == null) {
                    logbook.fail(name, night.options().unreadable().get(name));
                } else if (!results.contains(name) || !runner.adopt(query)) {
                    places.requireOwnFolder(name, results);
                    logbook.requireFewLostRuns(name);
                    missing.add(query);
                }
            } catch (CodedException refusal) {
                logbook.fail(name, CodedFailure.of(refusal));
            }
        });
        return List.copyOf(missing);
    }

    private void logEngine() {
        logbook.add(engine.takeUsage());
        engine.layoutShortfall().ifPresent(logbook::noteShortfall);
    }

    private void follow(CompletableFuture<?> end, Duration pinRenewal) {
        Instant renewed = logbook.clock().instant();
        var renewing = CompletableFuture.<Void>completedFuture(null);
        var saving = CompletableFuture.<Void>completedFuture(null);
        while (!BackgroundThreads.awaitAtMost(end, BETWEEN_SAVES)) {
            logEngine();
            if (saving.isDone()) {
                saving = attempt(Failable.asRunnable(() -> folder.save(logbook.soFar())));
            }
            if (renewing.isDone() && !logbook.clock().instant().isBefore(renewed.plus(pinRenewal))) {
                renewed = logbook.clock().instant();
                renewing = attempt(() -> engine.pin(
                        pinName(logbook.soFar().startedEpochMillis()),
                        Optional.of(logbook.context().version())));
            }
        }
        if (stopped.isDone()) {
            runner.stopRuns(stopped.join());
        }
        CompletableFuture.allOf(renewing, saving).join();
    }

    /** A chore that fails is tried again later, unless it has shown that the night is no longer this gateway's to run. */
    private CompletableFuture<Void> attempt(Runnable chore) {
        return BackgroundThreads.run(chore).exceptionally(thrown -> {
            Optional.of(CodedFailure.of(thrown))
                    .filter(failure -> failure.code() == ErrorCode.GATEWAY_UNAVAILABLE)
                    .ifPresent(stopped::complete);
            return null;
        });
    }

    private ZoneId zone() {
        return ZoneId.of(night.options().timeZone());
    }
}
