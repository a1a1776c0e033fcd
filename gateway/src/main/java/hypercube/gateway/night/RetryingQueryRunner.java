package hypercube.gateway.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.query.TrackedQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Takes single queries to their end, whatever fails on the way. The published folder is the only proof that a query is
 * done, and it can appear only once; so a result is neither lost nor made twice when a gateway or a client dies.
 */
final class RetryingQueryRunner {
    private final Set<String> runsInFlight = ConcurrentHashMap.newKeySet();
    private final Queue<PendingQuery> suspects = new ConcurrentLinkedQueue<>();
    private final BatchEngine engine;
    private final NightFolder out;
    private final BatchLog logbook;
    private final RetryPolicy patience;
    private final ResultCopier copier;
    private final DependentQueries dependents;
    private final boolean share;
    private final String submission;
    private final CompletableFuture<CodedFailure> stopped;
    private volatile boolean putsSuspectsOff = true;

    /** @param stopped completes when nothing more is to be done. This class completes it if its gateway cannot go on */
    RetryingQueryRunner(
            BatchEngine engine,
            NightFolder out,
            BatchLog logbook,
            BatchOptions terms,
            CompletableFuture<CodedFailure> stopped) {
        this.engine = engine;
        this.out = out;
        this.logbook = logbook;
        this.patience = new RetryPolicy(Duration.ofSeconds(terms.patienceSeconds()), logbook.clock());
        this.copier = new ResultCopier(out, engine);
        this.dependents = new DependentQueries(logbook);
        this.share = terms.share();
        this.submission = terms.id();
        this.stopped = stopped;
    }

    /** Why no query should be started any more. */
    Optional<CodedFailure> halt() {
        return Optional.ofNullable(stopped.getNow(null)).or(patience::halt);
    }

    /** Has the queries that were put off because they read a result which was not complete. */
    DependentQueries dependents() {
        return dependents;
    }

    void stopRuns(CodedFailure why) {
        runsInFlight.forEach(id -> engine.stop(id, why));
    }

    /** Enters the query's published result in the log. Returns false if there is none after all, so that it must run. */
    boolean adopt(PendingQuery task) {
        return persist(task, () -> adoptOnce(task)).orElse(true);
    }

    /** Empty if the query is not to be run now. */
    Optional<PendingQuery> check(PendingQuery task) {
        return persist(task, () -> checkOnce(task))
                .map(checked -> share ? checked : checked.checked(Optional.empty(), checked.weight()));
    }

    /** Whether an equal query's result has been published, so that {@link #run} would only copy it. */
    boolean canCopy(PendingQuery task) {
        return copier.hasResultFor(task);
    }

    void nameRunaway(String name) {
        if (logbook.nameRunaway(name)) {
            logbook.note(name
                    + " has taken far more than its share of the cores, and is held to it. Only --timeout ends it.");
        }
    }

    void run(PendingQuery task, Optional<QueryLease> turn) {
        persist(task, () -> {
            try {
                runOnce(task, turn);
            } catch (CodedException failed) {
                // A rename whose reply was lost has the code FAILED, and so has a run whose draft another has removed.
                boolean mayBePublished = failed.code() == ErrorCode.OUTPUT_EXISTS || failed.code() == ErrorCode.FAILED;
                if (!mayBePublished || !adoptOnce(task)) {
                    throw failed;
                }
            }
            return task;
        });
    }

    /** Runs, one at a time, the queries that were put off because they are suspected of having crashed a gateway. */
    void runSuspects() {
        putsSuspectsOff = false;
        suspects.stream().flatMap(task -> check(task).stream()).toList().forEach(task -> run(task, Optional.empty()));
    }

    private <T> Optional<T> persist(PendingQuery task, Callable<T> step) {
        try {
            return retry(task, step);
        } finally {
            dependents.wake();
        }
    }

    private <T> Optional<T> retry(PendingQuery task, Callable<T> step) {
        var failures = new ArrayList<CodedFailure>();
        while (halt().isEmpty()) {
            CodedFailure failure;
            try {
                T result = step.call();
                patience.succeeded();
                return Optional.of(result);
            } catch (Exception thrown) {
                var pending = ExceptionUtils.throwableOfType(thrown, ResultPendingException.class);
                if (pending != null) {
                    dependents.putOff(task, pending.query());
                    break;
                }
                failure = CodedFailure.of(thrown);
            }
            if (failure.code() == ErrorCode.GATEWAY_UNAVAILABLE
                    || failure.code() == ErrorCode.UNKNOWN_VERSION && engine.hasLostVersion()) {
                stopped.complete(failure);
            }
            if (stopped.isDone()) {
                break;
            }
            if (failure.code() == ErrorCode.QUERY_SUSPECTED && putsSuspectsOff) {
                suspects.add(task);
                break;
            }
            failures.add(failure);
            Optional<Duration> pause = patience.pauseAfter(failures);
            if (pause.isEmpty()) {
                logbook.fail(task.name(), failure);
                break;
            }
            BackgroundThreads.awaitAtMost(stopped, pause.get());
        }
        return Optional.empty();
    }

    /** A suspect is left unchecked, so that the log gets a run which says why it was put off. */
    private PendingQuery checkOnce(PendingQuery task) {
        try {
            return engine.check(task);
        } catch (RuntimeException failed) {
            if (CodedFailure.of(failed).code() != ErrorCode.QUERY_SUSPECTED) {
                throw failed;
            }
            return task;
        }
    }

    private void runOnce(PendingQuery task, Optional<QueryLease> turn) {
        String id = RunIds.next(task.sql(), contextOf(task), submission);
        var run = QueryAttempt.begun(id, engine.gateway(), logbook.clock().millis());
        logbook.record(task.name(), run);
        runsInFlight.add(id);
        try {
            ObjectNode report = copier.copy(task, id)
                    .orElseGet(() ->
                            out.publish(task.name(), target -> requireVersion(engine.run(task, id, turn, target))));
            copier.add(task.name(), report);
            logbook.complete(task.name(), run.ended(report, logbook.clock().millis(), null), report);
        } catch (IOException | RuntimeException thrown) {
            var failure = CodedFailure.of(thrown);
            JsonNode ledger = engine.reportOf(id);
            logbook.record(task.name(), run.ended(ledger, logbook.clock().millis(), failure));
            if (ledger.path(TrackedQuery.RUNAWAY).asBoolean()) {
                logbook.nameRunaway(task.name());
            }
            patience.ranFor(timeAdmitted(ledger));
            throw failure.exception(thrown);
        } finally {
            runsInFlight.remove(id);
        }
    }

    private static Duration timeAdmitted(JsonNode ledger) {
        double seconds = ledger.path("seconds").path(0).asDouble()
                - ledger.path("queued_seconds").asDouble();
        return Duration.ofMillis(Math.round(1e3 * seconds));
    }

    private boolean adoptOnce(PendingQuery task) throws IOException {
        var published = out.report(task.name());
        published.ifPresent(report -> {
            requireResultOf(task, report);
            copier.add(task.name(), report);
            logbook.adopt(task.name(), report);
        });
        return published.isPresent();
    }

    /**
     * A takeover continues one submission, so it keeps that submission's results as an unbroken night would, and analyses
     * nothing. Any other result needs proof.
     */
    private void requireResultOf(PendingQuery task, JsonNode report) {
        String id = report.path("id").asText();
        String context = contextOf(task);
        if (!RunIds.isRunOf(task.sql(), context, id) || !readsVersion(report)) {
            throw notKept(
                    task,
                    "the result of another text of the query, or of another version, store, time zone, --since, --set, parameter or database");
        }
        if (!RunIds.isRunOf(task.sql(), context, submission, id)
                && !logbook.hasAccepted(task.name(), id)
                && !engine.provenanceOf(task).matches(report)) {
            throw notKept(
                    task,
                    "a result that may be outdated: a view, function, variable or table that the query uses has changed, or cannot be shown to be the same");
        }
    }

    private CodedException notKept(PendingQuery task, String what) {
        return new CodedException(
                ErrorCode.OUTPUT_EXISTS,
                "%s/%s holds %s. Remove it and run the night again, or choose another --out. For a named night, give the query another name, or CALL drop_night and run it again."
                        .formatted(out, task.name(), what));
    }

    private String contextOf(PendingQuery task) {
        return logbook.context().textFor(task.sql());
    }

    private BatchEngine.Answer requireVersion(BatchEngine.Answer answer) {
        if (!readsVersion(answer.report())) {
            throw new CodedException(
                    ErrorCode.FAILED,
                    "The query read version %s, and the night's is %d."
                            .formatted(
                                    answer.report().get("version"),
                                    logbook.context().version()));
        }
        return answer;
    }

    private boolean readsVersion(JsonNode report) {
        return !report.hasNonNull("version")
                || report.get("version").asLong() == logbook.context().version();
    }
}
