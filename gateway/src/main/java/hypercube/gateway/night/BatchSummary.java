package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import hypercube.gateway.CodedFailure;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * A night at one moment: the contents of night.json. Times count from the night's first start, so they include any
 * interruption.
 *
 * @param id that of the submission which wrote this; null in the logs of earlier builds
 * @param takeovers how often that submission has begun again, having lost its gateway
 * @param error why the night stopped short of all its results
 * @param load the id of the load that made the version
 * @param cores the most that the executors have had
 * @param layoutShortfall what the layout left out for want of room, and how much would keep that; null if nothing
 * @param runaways the queries that timed out, or were long held to their share of the cores
 */
@JsonNaming(SnakeCaseStrategy.class)
@JsonIgnoreProperties(ignoreUnknown = true)
public record BatchSummary(
        BatchQueryRecord.Status status,
        @JsonInclude(JsonInclude.Include.NON_NULL) CodedFailure error,
        String id,
        int takeovers,
        long version,
        String load,
        boolean pairwise,
        boolean reduce,
        boolean share,
        long startedEpochMillis,
        long updatedEpochMillis,
        Long deadlineEpochMillis,
        double seconds,
        double executorCpuSeconds,
        int cores,
        double gatewayCpuSeconds,
        long sparkTasks,
        double layoutSeconds,
        @JsonInclude(JsonInclude.Include.NON_NULL) String layoutShortfall,
        List<String> runaways,
        List<BatchQueryRecord> queries) {

    public static final String FILE = "night.json";

    private static final int MOST_NAMED = 10;

    public BatchSummary {
        Objects.requireNonNull(status);
        Objects.requireNonNull(queries);
        runaways = runaways == null ? List.of() : runaways;
    }

    @JsonIgnore
    public boolean isRunning() {
        return status == BatchQueryRecord.Status.RUNNING;
    }

    /** Whether this submission has ended for good. One that has only lost its client goes on if that comes back. */
    boolean isLastOf(String submission) {
        return submission.equals(id) && !isRunning() && !BatchLog.CLIENT_GONE.equals(error);
    }

    /** The night as it stands if it gets no further. */
    public BatchSummary stopped(CodedFailure why) {
        return with(
                BatchQueryRecord.Status.FAILED,
                why,
                id,
                queries.stream().map(BatchQueryRecord::stopped).toList());
    }

    /** A first log, which only settles the version for whichever night goes on. */
    BatchSummary unowned() {
        return with(status, error, null, queries);
    }

    NightUsage usage() {
        return new NightUsage(executorCpuSeconds, cores, gatewayCpuSeconds, sparkTasks, layoutSeconds);
    }

    @JsonProperty("complete")
    long complete() {
        return count(BatchQueryRecord.Status.COMPLETE);
    }

    @JsonProperty("failed")
    long failed() {
        return count(BatchQueryRecord.Status.FAILED);
    }

    @JsonProperty("missing")
    long missing() {
        return queries.size() - complete() - failed();
    }

    @JsonProperty("busy_fraction")
    Double busyFraction() {
        return cores * seconds > 0 ? executorCpuSeconds / (cores * seconds) : null;
    }

    @JsonProperty("first_result_seconds")
    Double firstResultSeconds() {
        return completionSecondsAt(0);
    }

    @JsonProperty("completion_seconds_median")
    Double median() {
        return completionSecondsAt(0.5);
    }

    @JsonProperty("completion_seconds_p95")
    Double percentile95() {
        return completionSecondsAt(0.95);
    }

    @JsonProperty("estimated_rows")
    long estimatedRows() {
        return queries.stream().mapToLong(BatchQueryRecord::estimatedRows).sum();
    }

    @JsonProperty("shuffled_rows")
    long shuffledRows() {
        return queries.stream().mapToLong(BatchQueryRecord::shuffledRows).sum();
    }

    @JsonProperty("physical_rows")
    long physicalRows() {
        return queries.stream().mapToLong(BatchQueryRecord::physicalRows).sum();
    }

    @JsonProperty("layout_rows")
    long layoutRows() {
        return physicalRows() - shuffledRows();
    }

    @JsonProperty("other_rows")
    long otherRows() {
        return queries.stream().mapToLong(BatchQueryRecord::otherRows).sum();
    }

    @JsonProperty("network_bytes")
    long networkBytes() {
        return queries.stream().mapToLong(BatchQueryRecord::networkBytes).sum();
    }

    public String text() {
        var text = "%,d of %,d queries complete in %.1f s%s."
                .formatted(
                        complete(),
                        queries.size(),
                        seconds,
                        version == BatchContext.NO_VERSION ? "" : ", from version " + version);
        text = complete() == 0
                ? text
                : text
                        + " Half were done after %.1f s, and 95%% after %.1f s. ".formatted(median(), percentile95())
                        + traffic();
        text += queries.stream()
                .flatMap(query -> query.notes().stream())
                .distinct()
                .map(note -> "\n" + note)
                .collect(Collectors.joining());
        text += layoutShortfall == null ? "" : "\n" + layoutShortfall;
        return runaways.isEmpty() ? text : text + "\n" + runawaysText();
    }

    private BatchSummary with(
            BatchQueryRecord.Status state, CodedFailure why, String owner, List<BatchQueryRecord> records) {
        return new BatchSummary(
                state,
                why,
                owner,
                takeovers,
                version,
                load,
                pairwise,
                reduce,
                share,
                startedEpochMillis,
                updatedEpochMillis,
                deadlineEpochMillis,
                seconds,
                executorCpuSeconds,
                cores,
                gatewayCpuSeconds,
                sparkTasks,
                layoutSeconds,
                layoutShortfall,
                runaways,
                records);
    }

    private String runawaysText() {
        return "These timed out, or took far more than their share of the cores and were held to it: "
                + String.join(", ", runaways.subList(0, Math.min(MOST_NAMED, runaways.size())))
                + (runaways.size() > MOST_NAMED ? ", and %,d more.".formatted(runaways.size() - MOST_NAMED) : ".");
    }

    private String traffic() {
        return "The joins shuffled %,d rows (estimate %,d)".formatted(shuffledRows(), estimatedRows())
                + (layoutRows() > 0 ? ", and building the layout moved %,d more".formatted(layoutRows()) : "")
                + ". In all, %,d bytes crossed between machines.".formatted(networkBytes());
    }

    private long count(BatchQueryRecord.Status status) {
        return queries.stream().filter(query -> query.status() == status).count();
    }

    /** By nearest rank, among the complete queries. */
    private Double completionSecondsAt(double quantile) {
        var sorted = queries.stream()
                .filter(query -> query.status() == BatchQueryRecord.Status.COMPLETE)
                .map(BatchQueryRecord::completionSeconds)
                .sorted()
                .toList();
        return sorted.isEmpty() ? null : sorted.get(Math.max(0, (int) Math.ceil(quantile * sorted.size()) - 1));
    }
}
