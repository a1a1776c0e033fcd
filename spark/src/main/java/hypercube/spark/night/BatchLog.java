package hypercube.spark.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import hypercube.core.error.ErrorCode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;

/** What has happened to each query so far, under this coordinator and under those that had the batch before it. */
final class BatchLog {
    static final int MOST_TAKEOVERS_IN_VAIN = 20;

    private static final BatchError INTERRUPTED = new BatchError(ErrorCode.CANCELLED, "The night was interrupted.");
    private static final BatchError COORDINATOR_LOST =
            new BatchError(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway that ran the night was lost.");

    private final long version;
    private final BatchOptions options;
    private final BiConsumer<String, JsonNode> reportListener;
    private final Map<String, BatchQueryRecord> entries = new LinkedHashMap<>();
    private final List<BatchSummary.Takeover> takeovers = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final Set<String> runaways = new TreeSet<>();
    private final long openedEpochMillis = System.currentTimeMillis();
    private final long openedNanos = System.nanoTime();
    private Instant start;
    private boolean isResumed;
    private boolean isTakenOver;
    private CpuUse earlierCpu = new CpuUse(0, 0);
    private CpuUse cpu = new CpuUse(0, 0);

    /** @param reportListener hears the report of each query that is complete */
    BatchLog(
            long version,
            BatchOptions options,
            Instant start,
            List<BatchQuery> queries,
            BiConsumer<String, JsonNode> reportListener) {
        this.version = version;
        this.options = options;
        this.start = start;
        this.reportListener = reportListener;
        queries.forEach(query -> entries.put(query.name(), BatchQueryRecord.waiting(query)));
    }

    /**
     * Takes in an earlier log. In a takeover, what has ended stands. In a new submission a query that had failed gets
     * another chance, and whether one is complete is for its folder to say, through {@link #adopt}.
     */
    synchronized void continueFrom(BatchSummary earlier, String gateway) {
        isResumed = true;
        isTakenOver = earlier.isUnfinished(options.id());
        start = Instant.ofEpochMilli(earlier.startedEpochMillis());
        earlierCpu = new CpuUse(earlier.executorCpuSeconds(), earlier.cores());
        takeovers.addAll(earlier.takeovers());
        runaways.addAll(earlier.runaways());
        if (isTakenOver) {
            takeovers.add(new BatchSummary.Takeover(nowMillis(), gateway, COORDINATOR_LOST));
        }
        for (BatchQueryRecord query : earlier.queries()) {
            boolean stands = isTakenOver && query.hasEnded();
            var closed = query.withRunsClosed(isTakenOver ? COORDINATOR_LOST : INTERRUPTED);
            entries.computeIfPresent(query.name(), (name, fresh) -> stands ? closed : closed.waitingAgain());
        }
    }

    /** The time since the epoch, kept by a clock that nobody sets, so that no run seems to last an hour or less than nothing. */
    long nowMillis() {
        return openedEpochMillis + (System.nanoTime() - openedNanos) / 1_000_000;
    }

    long version() {
        return version;
    }

    synchronized boolean isResumed() {
        return isResumed;
    }

    synchronized Optional<Instant> deadline() {
        return Optional.ofNullable(options.deadline()).map(time -> BatchOptions.deadlineAfter(start, time));
    }

    synchronized void record(String name, QueryAttempt run) {
        entries.put(name, entries.get(name).with(run));
    }

    void complete(String name, QueryAttempt run, JsonNode report) {
        reportListener.accept(name, report);
        synchronized (this) {
            var entry = entries.get(name).with(run);
            entries.put(
                    name, entry.completed(report.path("result_rows").asLong(), secondsUntil(run.endedEpochMillis())));
        }
    }

    /** Enters a result that was found published. The run that made it may have ended unheard, or be unknown here. */
    void adopt(String name, JsonNode report) {
        var id = report.path("id").asText();
        var run = entryOf(name).runs().stream()
                .filter(known -> known.id().equals(id))
                .findFirst()
                .orElseGet(() -> QueryAttempt.begun(id, "unknown", nowMillis()));
        boolean heard = run.error() == null && run.seconds() > 0;
        complete(name, heard ? run : run.ended(report, nowMillis(), null), report);
    }

    /** Enters a try that was refused before it could run. */
    synchronized void refused(String name, String gateway, BatchError why) {
        var run = QueryAttempt.begun(UUID.randomUUID().toString(), gateway, nowMillis());
        entries.put(
                name,
                entries.get(name)
                        .with(run.ended(MissingNode.getInstance(), run.startedEpochMillis(), why))
                        .waitingAgain());
    }

    synchronized void fail(String name, BatchError why) {
        entries.put(name, entries.get(name).failed(why));
        note(name + " failed: " + why.message());
    }

    /** A query is almost always innocent of its coordinator's loss, but one that is not must not cause it for ever. */
    synchronized void failWhatKeepsLosingItsCoordinator() {
        for (BatchQueryRecord query : List.copyOf(entries.values())) {
            long losses = query.runs().stream()
                    .filter(run -> COORDINATOR_LOST.equals(run.error()))
                    .count();
            if (isTakenOver && !hasEnded(query.name()) && losses >= RetryPolicy.MOST_RUNS_AFTER_LOSSES) {
                fail(
                        query.name(),
                        new BatchError(
                                ErrorCode.WORKERS_LOST,
                                "Its gateway was lost %d times while it ran.".formatted(losses)));
            }
        }
    }

    /** Whether so many coordinators in a row have completed nothing that the batch itself may be what ends them. */
    synchronized boolean isTakenOverInVain() {
        if (!isTakenOver || takeovers.size() <= MOST_TAKEOVERS_IN_VAIN) {
            return false;
        }
        double since = secondsUntil(
                takeovers.get(takeovers.size() - 1 - MOST_TAKEOVERS_IN_VAIN).epochMillis());
        return entries.values().stream()
                .map(BatchQueryRecord::completionSeconds)
                .noneMatch(at -> at != null && at > since);
    }

    /** @param sinceClaim what the executors have used under this coordinator */
    synchronized void measured(CpuUse sinceClaim) {
        cpu = sinceClaim;
    }

    synchronized void ranAway(String name) {
        if (runaways.add(name)) {
            note(name + " runs far longer than the others, and is held to its share of the cluster.");
        }
    }

    synchronized void note(String text) {
        notes.add(text);
    }

    synchronized List<String> notes() {
        return List.copyOf(notes);
    }

    /** Whether any run of the query has failed in this way. */
    boolean hasMet(String name, ErrorCode code) {
        return entryOf(name).runs().stream()
                .anyMatch(run -> run.error() != null && run.error().code() == code);
    }

    boolean hasEnded(String name) {
        return entryOf(name).hasEnded();
    }

    boolean isComplete(String name) {
        return entryOf(name).status() == BatchQueryRecord.Status.COMPLETE;
    }

    synchronized BatchSummary soFar() {
        return new BatchSummary(
                BatchQueryRecord.Status.RUNNING,
                null,
                options.id(),
                version,
                options.pairwise(),
                options.reduce(),
                options.share(),
                start.toEpochMilli(),
                deadline().map(Instant::toEpochMilli).orElse(null),
                secondsUntil(nowMillis()),
                earlierCpu.seconds() + cpu.seconds(),
                Math.max(earlierCpu.cores(), cpu.cores()),
                List.copyOf(runaways),
                List.copyOf(takeovers),
                List.copyOf(entries.values()));
    }

    /** @param halt why the batch was given up, if it was */
    BatchSummary atTheEnd(Optional<BatchError> halt) {
        BatchSummary now = soFar();
        int queries = now.queries().size();
        return now.complete() == queries
                ? now.completed()
                : now.stoppedBy(halt.orElse(new BatchError(
                        ErrorCode.FAILED,
                        "%,d of %,d queries failed, and %s says why. Run the same command again to do what is missing."
                                .formatted(now.failed(), queries, BatchFolder.LOG))));
    }

    private synchronized BatchQueryRecord entryOf(String name) {
        return entries.get(name);
    }

    private double secondsUntil(long epochMillis) {
        return (epochMillis - start.toEpochMilli()) / 1e3;
    }
}
