package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.node.MissingNode;
import hypercube.gateway.CodedFailure;

/**
 * One attempt at a query. A run that died with its gateway took its ledger along, and counts no rows.
 *
 * @param engineSeconds the gateway's part of {@code seconds}; the rest went on the network and on publishing
 * @param copiedFrom the equal query whose result was copied; null if the query itself ran
 */
@JsonNaming(SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
record QueryAttempt(
        String id,
        String gateway,
        long startedEpochMillis,
        double seconds,
        double engineSeconds,
        long estimatedRows,
        long shuffledRows,
        long physicalRows,
        long otherRows,
        long networkBytes,
        String copiedFrom,
        CodedFailure error) {

    static QueryAttempt begun(String id, String gateway, long epochMillis) {
        return new QueryAttempt(id, gateway, epochMillis, 0, 0, 0, 0, 0, 0, 0, null, null);
    }

    /** @param error null if the run succeeded; it then took a millisecond at least, since no time at all means no end */
    QueryAttempt ended(JsonNode report, long epochMillis, CodedFailure error) {
        String copiedFrom = report.path(ResultCopier.COPIED_FROM).textValue();
        // A copy's report tells of another query's run, which has counted those rows already.
        JsonNode rows = copiedFrom == null ? report : MissingNode.getInstance();
        return new QueryAttempt(
                id,
                gateway,
                startedEpochMillis,
                Math.max(epochMillis - startedEpochMillis, error == null ? 1 : 0) / 1e3,
                report.path("seconds").path(0).asDouble(),
                rows.path("estimated_rows").asLong(),
                rows.path("shuffled_rows").asLong(),
                rows.path("physical_rows").asLong(),
                rows.path("other_rows").asLong(),
                rows.path("network_bytes").asLong(),
                copiedFrom,
                error);
    }

    long endedEpochMillis() {
        return startedEpochMillis + Math.round(seconds * 1e3);
    }
}
