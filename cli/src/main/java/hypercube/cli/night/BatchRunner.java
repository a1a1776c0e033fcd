package hypercube.cli.night;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import hypercube.cli.client.BackgroundThreads;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.terminal.ProgressLine;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.store.disk.LocationParser;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A batch of queries over one version: pin the version, check every query, then run them side by side. */
public final class BatchRunner {
    private static final int CHECKS_AT_ONCE = 8;
    private static final int COPIES_AT_ONCE = 4;
    private static final int FEWEST_IN_FLIGHT = 4;

    /** The engine orders the long rounds, so it should know of more than can run. */
    private static final int WAITING_FOR_A_ROUND = 16;

    private static final int MOST_IN_FLIGHT = 32;
    private static final Duration TICK = Duration.ofMillis(250);
    private static final int TICKS_PER_SAVE = 4;
    private static final int TICKS_PER_CPU_READING = 8;

    /** A pin lasts for a day, so many renewals in a row may fail. */
    private static final Duration PIN_RENEWAL = Duration.ofMinutes(10);

    private final List<BatchQuery> batch;
    private final ResultDestination out;
    private final BatchOptions terms;
    private final FailoverSession gateways;
    private final ProgressLine progress;
    private final Instant start = Instant.now();

    public BatchRunner(
            List<BatchQuery> batch,
            ResultDestination out,
            BatchOptions terms,
            FailoverSession gateways,
            ProgressLine progress) {
        this.batch = batch;
        this.out = out;
        this.terms = terms;
        this.gateways = gateways;
        this.progress = progress;
    }

    /** Throws only if the night cannot begin. How it ended is in the summary. */
    public BatchSummary run() throws IOException {
        return run(PIN_RENEWAL);
    }

    BatchSummary run(Duration pinRenewal) throws IOException {
        try (var folder = new BatchOutputFolder(out, gateways)) {
            var logbook = begin(folder);
            long version = logbook.context().version();

            gateways.set("spark.hypercube.share", terms.share());
            logbook.deadline()
                    .ifPresent(deadline -> gateways.set(SessionSettingsGuard.DEADLINE, deadline.toEpochMilli()));
            var runner = new RetryingQueryRunner(out, logbook, terms, progress);
            var cpu = new ExecutorCpuMeter(logbook::add);
            cpu.read(gateways).join();
            var tasks = check(runner);
            expectAfterFailover(tasks, logbook);
            int lanes = terms.inFlight().orElseGet(this::usualLanes);
            var equal = new EqualQueries(tasks);
            progress.note("Version %d: %,d of %,d queries to run, %,d of them distinct, %d at once."
                    .formatted(
                            version, tasks.size(), batch.size(), equal.firsts().size(), lanes));
            var agenda = new Agenda(equal.firsts(), lanes, InstantSource.system());
            follow(
                    BackgroundThreads.run(() -> work(agenda, equal, runner, lanes)),
                    agenda,
                    logbook,
                    folder,
                    cpu,
                    pinRenewal);
            if (!tasks.isEmpty() && runner.halt().isEmpty()) {
                cpu.read(gateways).join();
            }

            var summary = logbook.atTheEnd(runner.halt());
            folder.save(summary);
            savePage(folder, logbook.html(summary));
            if (summary.error() == null) {
                unpin();
            }
            logbook.deadline()
                    .ifPresent(deadline -> progress.note(
                            "Ended at " + new FinishTimeForecast(Instant.now(), Optional.of(deadline)).text() + "."));
            return summary;
        }
    }

    /**
     * Settles the night's version, and records it before any result exists, so that whoever finds one can tell its version.
     * A night that another has overtaken goes on as if it resumed that one.
     */
    private BatchLog begin(BatchOutputFolder folder) throws IOException {
        var context = pin(folder.earlier());
        folder.claim();
        var night = folder.begin(new BatchLog(context, terms, start, batch, Optional.empty()).soFar());
        if (!context.load().equals(night.load())) {
            context = pin(Optional.of(night));
        }
        var logbook = new BatchLog(context, terms, start, batch, Optional.of(night));
        folder.save(logbook.soFar());
        return logbook;
    }

    private BatchContext pin(Optional<BatchSummary> earlier) {
        earlier.ifPresent(night -> terms.version().ifPresent(asked -> requireSameVersion(night, asked)));
        var arguments = new HashMap<String, Object>(Map.of("name", pinName()));
        earlier.map(BatchSummary::version).or(terms::version).ifPresent(version -> arguments.put("version", version));
        long version = gateways.withFailover(gateway -> gateway.call("pin", arguments))
                .get(0)
                .getAs("version");
        gateways.readVersion(version);
        var context = BatchContext.of(version, terms, gateways);
        earlier.ifPresent(night -> requireSameStore(night, context));
        return context;
    }

    private void renewPin(long version) {
        gateways.current().call("pin", Map.of("name", pinName(), "version", version));
    }

    /** The pin outlives gateways and this process, so an unfinished night finds its version for another day. */
    private String pinName() {
        return "night " + (out instanceof LocalResultFolder folder ? LocationParser.absolute(folder.path()) : out);
    }

    private void savePage(BatchOutputFolder folder, String html) {
        try {
            folder.savePage(html);
        } catch (RuntimeException failure) {
            progress.note("The night's page could not be written: "
                    + CodedFailure.of(failure).message());
        }
    }

    private void unpin() {
        try {
            gateways.current().call("unpin", Map.of("name", pinName()));
        } catch (RuntimeException leftToLapse) {
            // Every result is published; the version is only kept a little longer than it need be.
        }
    }

    private void requireSameVersion(BatchSummary earlier, long version) {
        if (earlier.version() != version) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The night in %s reads version %d, not %d. Leave --version out to go on with it, or choose another --out."
                            .formatted(out, earlier.version(), version));
        }
    }

    private void requireSameStore(BatchSummary earlier, BatchContext context) {
        if (earlier.load() != null && !earlier.load().equals(context.load())) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The night in %s reads version %d of another store. Choose another --out."
                            .formatted(out, earlier.version()));
        }
    }

    /** Has a gateway that takes over learn of the queries that are still to come, as the first did by checking them. */
    private void expectAfterFailover(List<PendingQuery> tasks, BatchLog logbook) {
        gateways.rememberHint(gateway -> BackgroundThreads.forEach(tasks, CHECKS_AT_ONCE, task -> {
            if (!logbook.hasEnded(task.name())) {
                RetryingQueryRunner.expectAgain(task, gateway);
            }
        }));
    }

    /** A lane runs one query at a time. */
    private int usualLanes() {
        int cores = gateways.withFailover(GatewaySession::capacity).cores();
        int waiting = terms.share() && !terms.pairwise() ? WAITING_FOR_A_ROUND : 0;
        return Math.min(Math.max(cores, FEWEST_IN_FLIGHT) + waiting, MOST_IN_FLIGHT);
    }

    /** Checking is work for the gateway's own cores, whose number is known only if it runs in this process. */
    private int checksAtOnce() {
        return Math.max(
                CHECKS_AT_ONCE, gateways.isEmbedded() ? Runtime.getRuntime().availableProcessors() : 0);
    }

    private List<PendingQuery> check(RetryingQueryRunner runner) {
        var places = new ResultPlaces(batch, out, gateways);
        var tasks = new ConcurrentLinkedQueue<PendingQuery>();
        var checked = new AtomicInteger();
        BackgroundThreads.forEach(batch, checksAtOnce(), query -> {
            int number = checked.getAndIncrement();
            runner.check(query, places, gateways).ifPresent(tasks::add);
            progress.show(number / (double) batch.size(), "checking %,d queries".formatted(batch.size()));
        });
        return tasks.stream().sorted(Comparator.comparing(PendingQuery::name)).toList();
    }

    /** Equal queries wait for the first of them, and get copies of its result. If it fails, they take their own turns. */
    private void work(Agenda agenda, EqualQueries equal, RetryingQueryRunner runner, int lanes) {
        BackgroundThreads.forEach(IntStream.range(0, lanes).boxed().toList(), lanes, lane -> {
            for (Optional<PendingQuery> next; runner.halt().isEmpty() && (next = agenda.start()).isPresent(); ) {
                runner.run(next.get(), gateways);
                agenda.finish(next.get());
                var repeats = equal.repeatsOf(next.get());
                if (runner.canCopy(next.get())) {
                    BackgroundThreads.forEach(repeats, COPIES_AT_ONCE, repeat -> runner.run(repeat, gateways));
                } else {
                    repeats.forEach(agenda::add);
                }
            }
        });
    }

    private void follow(
            CompletableFuture<Void> work,
            Agenda agenda,
            BatchLog logbook,
            BatchOutputFolder folder,
            ExecutorCpuMeter cpu,
            Duration pinRenewal) {
        var began = Instant.now();
        var renewed = start;
        var renewing = CompletableFuture.<Void>completedFuture(null);
        var saving = CompletableFuture.<Void>completedFuture(null);
        var reading = CompletableFuture.<Void>completedFuture(null);
        for (int tick = 1; !work.isDone(); tick++) {
            work.copy().completeOnTimeout(null, TICK.toMillis(), MILLISECONDS).join();
            var summary = logbook.soFar();
            var counts = "%,d of %,d complete".formatted(summary.complete(), batch.size())
                    + (summary.failed() == 0 ? "" : ", %,d failed".formatted(summary.failed()));
            agenda.fractionDone()
                    .ifPresentOrElse(
                            done -> progress.show(
                                    (summary.complete() + summary.failed()) / (double) batch.size(),
                                    counts + "; ends about "
                                            + FinishTimeForecast.of(began, Instant.now(), done, logbook.deadline())
                                                    .text()),
                            () -> progress.show(0, counts));
            if (tick % TICKS_PER_SAVE == 0 && saving.isDone()) {
                saving = BackgroundThreads.run(() -> folder.save(summary)).exceptionally(triedAgainSoon -> null);
            }
            if (tick % TICKS_PER_CPU_READING == 0 && reading.isDone()) {
                reading = cpu.read(gateways);
            }
            if (renewing.isDone() && !Instant.now().isBefore(renewed.plus(pinRenewal))) {
                renewed = Instant.now();
                renewing =
                        BackgroundThreads.run(() -> renewPin(summary.version())).exceptionally(triedAgainLater -> null);
            }
        }
        renewing.join();
        saving.join();
        work.join();
    }
}
