package hypercube.cli.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.page.ReportPage;
import hypercube.store.error.ErrorCode;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What has happened to each query so far, in this process and in those that began the same night before it. */
final class BatchLog {
    private static final CodedFailure INTERRUPTED =
            new CodedFailure(ErrorCode.CANCELLED, "The night's client was stopped.");

    private final BatchContext context;
    private final BatchOptions terms;
    private final Instant start;
    private final ReportPage page;
    private final Map<String, BatchQueryRecord> entries = new LinkedHashMap<>();
    private CpuUse cpu;

    BatchLog(
            BatchContext context,
            BatchOptions terms,
            Instant now,
            List<BatchQuery> queries,
            Optional<BatchSummary> earlier) {
        this.context = context;
        this.terms = terms;
        this.page = new ReportPage(queries.size());
        this.start = earlier.map(night -> Instant.ofEpochMilli(night.startedEpochMillis()))
                .orElse(now);
        this.cpu = earlier.map(night -> new CpuUse(night.executorCpuSeconds(), night.cores()))
                .orElse(CpuUse.NONE);
        var runs = new HashMap<String, List<QueryAttempt>>();
        earlier.ifPresent(night -> night.queries().forEach(query -> runs.put(query.name(), closed(query))));
        queries.forEach(query ->
                entries.put(query.name(), BatchQueryRecord.waiting(query, runs.getOrDefault(query.name(), List.of()))));
    }

    BatchContext context() {
        return context;
    }

    Optional<Instant> deadline() {
        return terms.deadlineAfter(start);
    }

    synchronized void record(String name, QueryAttempt run) {
        entries.put(name, entries.get(name).with(run));
    }

    synchronized void complete(String name, QueryAttempt run, JsonNode report) {
        page.add(name, report);
        var entry = entries.get(name).with(run);
        entries.put(name, entry.completed(report.path("result_rows").asLong(), secondsUntil(run.endedEpochMillis())));
    }

    /** Enters a result that was found published. The run that made it may have ended unheard, or be unknown here. */
    synchronized void adopt(String name, JsonNode report) {
        var id = report.path("id").asText();
        var run = entries.get(name).runs().stream()
                .filter(known -> known.id().equals(id))
                .findFirst()
                .orElseGet(() -> QueryAttempt.begun(id, "unknown"));
        boolean heard = run.error() == null && run.seconds() > 0;
        complete(name, heard ? run : run.ended(report, System.currentTimeMillis(), null), report);
    }

    synchronized void add(CpuUse used) {
        cpu = cpu.plus(used);
    }

    synchronized void fail(String name, CodedFailure why) {
        entries.put(name, entries.get(name).failed(why));
    }

    synchronized boolean hasEnded(String name) {
        var status = entries.get(name).status();
        return status == BatchQueryRecord.Status.COMPLETE || status == BatchQueryRecord.Status.FAILED;
    }

    synchronized BatchSummary soFar() {
        return summary(BatchQueryRecord.Status.RUNNING, null, secondsUntil(System.currentTimeMillis()));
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
        entries.replaceAll((name, entry) -> entry.stopped());
        return summary(BatchQueryRecord.Status.FAILED, why, now.seconds());
    }

    String html(BatchSummary summary) {
        return page.html("The night of version " + context.version(), summary);
    }

    private BatchSummary summary(BatchQueryRecord.Status status, CodedFailure error, double seconds) {
        return new BatchSummary(
                status,
                error,
                context.version(),
                context.load(),
                terms.pairwise(),
                terms.reduce(),
                terms.share(),
                start.toEpochMilli(),
                deadline().map(Instant::toEpochMilli).orElse(null),
                seconds,
                cpu.seconds(),
                cpu.cores(),
                List.copyOf(entries.values()));
    }

    private double secondsUntil(long epochMillis) {
        return (epochMillis - start.toEpochMilli()) / 1e3;
    }

    /** An earlier client's runs. One that it never saw the end of is marked so. */
    private static List<QueryAttempt> closed(BatchQueryRecord earlier) {
        return earlier.runs().stream()
                .map(run -> run.error() == null && run.seconds() == 0
                        ? run.ended(MissingNode.getInstance(), run.startedEpochMillis(), INTERRUPTED)
                        : run)
                .toList();
    }
}
