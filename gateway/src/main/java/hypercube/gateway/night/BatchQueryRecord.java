package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import hypercube.gateway.CodedFailure;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What night.json says of one query. Its figures total all of its runs, the failed ones too.
 *
 * @param swept whether it is a sweep, which a result's report tells only if there is one
 * @param completionSeconds from the night's start until the result was published
 * @param error why the query failed in the end
 * @param notes those of its result's report
 */
@JsonNaming(SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record BatchQueryRecord(
        String name,
        String analyst,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean swept,
        Status status,
        Long resultRows,
        Double completionSeconds,
        CodedFailure error,
        List<QueryAttempt> runs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> notes) {

    public BatchQueryRecord {
        Objects.requireNonNull(name);
        Objects.requireNonNull(status);
        notes = notes == null ? List.of() : notes;
    }

    public enum Status {
        @JsonProperty("waiting")
        WAITING,
        @JsonProperty("running")
        RUNNING,
        @JsonProperty("complete")
        COMPLETE,
        @JsonProperty("failed")
        FAILED
    }

    static BatchQueryRecord waiting(String name, List<QueryAttempt> earlierRuns) {
        return new BatchQueryRecord(
                name, PendingQuery.analystOf(name), false, Status.WAITING, null, null, null, earlierRuns, List.of());
    }

    /** For a result of which only the report is known. */
    public static BatchQueryRecord published(String name, JsonNode report) {
        return waiting(name, List.of()).completed(report.path("result_rows").asLong(), 0, List.of());
    }

    BatchQueryRecord asSweep() {
        return new BatchQueryRecord(name, analyst, true, status, resultRows, completionSeconds, error, runs, notes);
    }

    /** Adds a run that has begun, or replaces it now that it has ended. */
    BatchQueryRecord with(QueryAttempt run) {
        var others = runs.stream().filter(other -> !other.id().equals(run.id()));
        var all = Stream.concat(others, Stream.of(run)).toList();
        return new BatchQueryRecord(name, analyst, swept, Status.RUNNING, null, null, null, all, notes);
    }

    BatchQueryRecord completed(long rows, double atSeconds, List<String> onResult) {
        return new BatchQueryRecord(name, analyst, swept, Status.COMPLETE, rows, atSeconds, null, runs, onResult);
    }

    /** Once the night has ended nothing is running. */
    BatchQueryRecord stopped() {
        return status == Status.RUNNING
                ? new BatchQueryRecord(name, analyst, swept, Status.WAITING, null, null, null, runs, notes)
                : this;
    }

    BatchQueryRecord failed(CodedFailure why) {
        return new BatchQueryRecord(name, analyst, swept, Status.FAILED, null, null, why, runs, notes);
    }

    boolean hasEnded() {
        return status == Status.COMPLETE || status == Status.FAILED;
    }

    @JsonProperty("attempts")
    int attempts() {
        return runs.size();
    }

    @JsonProperty("estimated_rows")
    long estimatedRows() {
        return runs.stream().mapToLong(QueryAttempt::estimatedRows).sum();
    }

    @JsonProperty("shuffled_rows")
    long shuffledRows() {
        return runs.stream().mapToLong(QueryAttempt::shuffledRows).sum();
    }

    @JsonProperty("physical_rows")
    long physicalRows() {
        return runs.stream().mapToLong(QueryAttempt::physicalRows).sum();
    }

    @JsonProperty("other_rows")
    long otherRows() {
        return runs.stream().mapToLong(QueryAttempt::otherRows).sum();
    }

    @JsonProperty("network_bytes")
    long networkBytes() {
        return runs.stream().mapToLong(QueryAttempt::networkBytes).sum();
    }

    @JsonProperty("seconds")
    double seconds() {
        return runs.stream().mapToDouble(QueryAttempt::seconds).sum();
    }
}
