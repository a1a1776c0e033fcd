package hypercube.gateway.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Restarts;
import hypercube.gateway.page.ReportPage;
import hypercube.gateway.query.TrackedQuery;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What has happened to each query so far, at this gateway and at those that began the same night before it. */
final class BatchLog {
    static final CodedFailure CLIENT_GONE = new CodedFailure(
            ErrorCode.CANCELLED, "The night's client was stopped. Run the same command again to go on.");

    private static final CodedFailure GATEWAY_LOST =
            new CodedFailure(ErrorCode.GATEWAY_UNAVAILABLE, "The night lost its gateway.");
    private static final int MOST_TAKEOVERS = 50;

    private final BatchContext context;
    private final BatchOptions terms;
    private final InstantSource clock;
    private final Instant start;
    private final int takeovers;
    private final Optional<CodedFailure> finalError;
    private final ReportPage page;
    private final Map<String, BatchQueryRecord> entries = new LinkedHashMap<>();
    private final Set<String> runaways = new TreeSet<>();
    private final List<String> notes = new ArrayList<>();
    private NightUsage usage;
    private String layoutShortfall;
    private Instant runningSince;

    /**
     * If the earlier log is of this very submission, the night is being taken over, and what has failed stays failed.
     * Otherwise its user has asked again, and everything that is missing is tried again.
     */
    BatchLog(
            BatchContext context,
            BatchOptions terms,
            InstantSource clock,
            Collection<String> names,
            Optional<BatchSummary> earlier) {
        this.context = context;
        this.terms = terms;
        this.clock = clock;
        this.page = new ReportPage(names.size());
        this.runningSince = clock.instant();
        this.start = startOf(terms, clock, earlier);
        this.takeovers = earlier.filter(night -> terms.id().equals(night.id()))
                .map(night -> night.takeovers() + 1)
                .orElse(0);
        this.finalError = earlier.filter(night -> night.isLastOf(terms.id())).map(BatchSummary::error);
        this.usage = earlier.map(BatchSummary::usage).orElse(NightUsage.NONE);
        this.layoutShortfall = earlier.map(BatchSummary::layoutShortfall).orElse(null);
        earlier.ifPresent(night -> runaways.addAll(night.runaways()));
        names.forEach(name -> entries.put(name, BatchQueryRecord.waiting(name, List.of())));
        earlier.ifPresent(night -> night.queries().forEach(query -> entries.replace(query.name(), carriedOver(query))));
    }

    static Instant startOf(BatchOptions terms, InstantSource clock, Optional<BatchSummary> earlier) {
        return Instant.ofEpochMilli(earlier.map(BatchSummary::startedEpochMillis)
                .orElse(Objects.requireNonNullElse(terms.startedEpochMillis(), clock.millis())));
    }

    synchronized BatchLog markingSweeps(Predicate<String> isSweep) {
        entries.replaceAll((name, entry) -> isSweep.test(name) ? entry.asSweep() : entry);
        return this;
    }

    BatchContext context() {
        return context;
    }

    InstantSource clock() {
        return clock;
    }

    Optional<Instant> deadline() {
        return terms.deadlineAfter(start);
    }

    /** Marks the time from which the scheduler's forecast counts. */
    synchronized void beginRunning() {
        runningSince = clock.instant();
    }

    synchronized FinishTimeForecast forecast(double fractionDone) {
        return FinishTimeForecast.of(runningSince, clock.instant(), fractionDone, deadline());
    }

    /** Keeps something that the night's clients should be told. */
    synchronized void note(String text) {
        notes.add(text);
    }

    synchronized List<String> notes() {
        return List.copyOf(notes);
    }

    /** A submission that was stopped just as it was taken over stays so. Nor does one go from gateway to gateway for ever, since it may be what ends them. */
    void requireWorthGoingOn() {
        if (finalError.isPresent()) {
            throw finalError.get().exception();
        }
        if (takeovers > MOST_TAKEOVERS) {
            throw new CodedException(
                    ErrorCode.CLUSTER_NOT_READY,
                    "The night has lost its gateway %d times. Run the same command again to go on."
                            .formatted(takeovers));
        }
    }

    /** The same for one query, which is almost always innocent. */
    synchronized void requireFewLostRuns(String name) {
        long lost = entries.get(name).runs().stream()
                .filter(run -> GATEWAY_LOST.equals(run.error()))
                .count();
        if (Math.min(lost, takeovers) >= Restarts.MOST_RUNS) {
            throw new CodedException(
                    ErrorCode.WORKERS_LOST, "The gateway was lost under %d of its runs.".formatted(lost));
        }
    }

    synchronized void record(String name, QueryAttempt run) {
        entries.put(name, entries.get(name).with(run));
    }

    synchronized void complete(String name, QueryAttempt run, JsonNode report) {
        page.add(name, report);
        var entry = entries.get(name).with(run);
        var onResult = new ArrayList<String>();
        report.path(TrackedQuery.NOTES).forEach(note -> onResult.add(note.asText()));
        entries.put(
                name,
                entry.completed(report.path("result_rows").asLong(), secondsUntil(run.endedEpochMillis()), onResult));
    }

    /** Enters a result that was found published. The run that made it may have ended unheard, or be unknown here. */
    synchronized void adopt(String name, JsonNode report) {
        var id = report.path("id").asText();
        var run = entries.get(name).runs().stream()
                .filter(known -> known.id().equals(id))
                .findFirst()
                .orElseGet(() -> QueryAttempt.begun(id, "unknown", clock.millis()));
        boolean heard = run.error() == null && run.seconds() > 0;
        complete(name, heard ? run : run.ended(report, clock.millis(), null), report);
    }

    /** Whether this submission has already taken that run's result for the query's, at this gateway or an earlier one. */
    synchronized boolean hasAccepted(String name, String runId) {
        var entry = entries.get(name);
        return entry.status() == BatchQueryRecord.Status.COMPLETE
                && entry.runs().get(entry.runs().size() - 1).id().equals(runId);
    }

    /** Returns whether this is news. */
    synchronized boolean nameRunaway(String name) {
        return runaways.add(name);
    }

    synchronized void add(NightUsage used) {
        usage = usage.plus(used);
    }

    /** The client hears of it at once, since the night may take far longer for it. The summary has the latest. */
    synchronized void noteShortfall(String text) {
        if (!text.equals(layoutShortfall)) {
            layoutShortfall = text;
            note(text);
        }
    }

    synchronized void fail(String name, CodedFailure why) {
        entries.put(name, entries.get(name).failed(why));
        note(name + " failed: " + why.message());
    }

    synchronized BatchQueryRecord.Status statusOf(String name) {
        return entries.get(name).status();
    }

    synchronized List<String> namesNotFailed() {
        return entries.values().stream()
                .filter(entry -> entry.status() != BatchQueryRecord.Status.FAILED)
                .map(BatchQueryRecord::name)
                .toList();
    }

    synchronized BatchSummary soFar() {
        return summary(BatchQueryRecord.Status.RUNNING, null, secondsUntil(clock.millis()));
    }

    /** @param halt why the night was given up, if it was */
    synchronized BatchSummary atTheEnd(Optional<CodedFailure> halt) {
        var now = soFar();
        if (now.complete() == entries.size()) {
            double last = entries.values().stream()
                    .map(BatchQueryRecord::completionSeconds)
                    .max(Double::compare)
                    .orElseThrow();
            return summary(BatchQueryRecord.Status.COMPLETE, null, last);
        }
        var why = halt.orElse(new CodedFailure(
                ErrorCode.FAILED,
                "%,d of %,d queries failed, and %s says why. Run the same command again to do what is missing."
                        .formatted(now.failed(), entries.size(), BatchSummary.FILE)));
        return now.stopped(why);
    }

    String html(BatchSummary summary) {
        return page.html("The night of version " + context.version(), summary);
    }

    private BatchSummary summary(BatchQueryRecord.Status status, CodedFailure error, double seconds) {
        return new BatchSummary(
                status,
                error,
                terms.id(),
                takeovers,
                context.version(),
                context.load(),
                context.pairwise(),
                context.reduce(),
                terms.share(),
                start.toEpochMilli(),
                clock.millis(),
                deadline().map(Instant::toEpochMilli).orElse(null),
                seconds,
                usage.executorCpuSeconds(),
                usage.cores(),
                usage.gatewayCpuSeconds(),
                usage.sparkTasks(),
                usage.layoutSeconds(),
                layoutShortfall,
                runaways.stream().filter(entries::containsKey).toList(),
                List.copyOf(entries.values()));
    }

    private double secondsUntil(long epochMillis) {
        return (epochMillis - start.toEpochMilli()) / 1e3;
    }

    /** A run whose end the earlier log never saw is marked so. */
    private BatchQueryRecord carriedOver(BatchQueryRecord earlier) {
        if (takeovers > 0 && earlier.hasEnded()) {
            return earlier;
        }
        CodedFailure why = takeovers > 0 ? GATEWAY_LOST : CLIENT_GONE;
        return BatchQueryRecord.waiting(
                earlier.name(),
                earlier.runs().stream()
                        .map(run -> run.error() == null && run.seconds() == 0
                                ? run.ended(MissingNode.getInstance(), run.startedEpochMillis(), why)
                                : run)
                        .toList());
    }
}
