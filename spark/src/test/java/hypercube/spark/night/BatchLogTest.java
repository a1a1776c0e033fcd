package hypercube.spark.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.ErrorCode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BatchLogTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<BatchQuery> BATCH = List.of(new BatchQuery("ada/ring", "SELECT 1"));

    private final Instant start = Instant.now();
    private final BatchLog log = logOf("first", start);

    @Test
    void aQueryThatIsRunAfreshIsChargedForEveryRun() {
        var exhausted = new BatchError(ErrorCode.SLACK_EXHAUSTED, "Too much was lost.");
        log.record("ada/ring", run("first").ended(report("first", 150), after(1), exhausted));
        log.complete("ada/ring", run("second").ended(report("second", 100), after(3), null), report("second", 100));

        JsonNode night = JSON.valueToTree(log.atTheEnd(Optional.empty()));
        assertEquals("complete", night.get("status").asText());
        assertEquals(250, night.get("shuffled_rows").asLong());
        assertEquals(200, night.get("estimated_rows").asLong());
        assertEquals(2000, night.get("network_bytes").asLong());
        assertEquals(3, night.get("completion_seconds_p95").asDouble());
        assertEquals(2, night.at("/queries/0/attempts").asInt());
        assertEquals("SLACK_EXHAUSTED", night.at("/queries/0/runs/0/error/code").asText());
    }

    @Test
    void aResultThatWasPublishedAsTheClientDiedCountsAsOneRun() {
        log.record("ada/ring", run("only"));
        var earlier = JSON.convertValue(log.soFar(), BatchSummary.class);

        var resumed = logOf("second", start.plusSeconds(60));
        resumed.continueFrom(earlier, "gateway");
        resumed.adopt("ada/ring", report("only", 100));

        var night = resumed.atTheEnd(Optional.empty());
        assertEquals(start.toEpochMilli(), night.startedEpochMillis());
        assertEquals(1, night.queries().get(0).attempts());
        assertEquals(100, night.shuffledRows());
        assertNull(night.error());
    }

    @Test
    void theClosingSentenceTellsTheLayoutsRowsFromTheJoins() {
        log.complete("ada/ring", run("only").ended(report("only", 90), after(1), null), report("only", 90));

        var text = log.atTheEnd(Optional.empty()).text();
        assertEquals(
                "The joins shuffled 90 rows (estimate 100), and building the layout moved 7 more."
                        + " In all, 720 bytes crossed between machines.",
                text.substring(text.indexOf("The joins")));
    }

    @Test
    void aFailureStandsInATakeoverAndIsTriedAgainInANewSubmission() {
        log.fail("ada/ring", new BatchError(ErrorCode.BAD_SQL, "No such table."));

        var takenOver = logOf("first", start);
        takenOver.continueFrom(log.soFar(), "other");
        assertEquals(1, takenOver.soFar().failed());
        assertEquals(1, takenOver.soFar().takeovers().size());

        var resumed = logOf("second", start);
        resumed.continueFrom(log.soFar(), "other");
        assertEquals(0, resumed.soFar().failed());
        assertEquals(List.of(), resumed.soFar().takeovers());
    }

    @Test
    void aQueryThatKeepsLosingItsCoordinatorIsGivenUp() {
        int runs = 0;
        for (var current = log; !current.hasEnded("ada/ring"); runs++) {
            current.record("ada/ring", run("run " + runs));
            var earlier = current.soFar();
            current = logOf("first", start);
            current.continueFrom(earlier, "next");
            current.failWhatKeepsLosingItsCoordinator();
        }
        assertEquals(6, runs);
    }

    @Test
    void theBusyFractionCoversEveryCoordinator() {
        log.measured(new CpuUse(6, 4));
        var next = logOf("first", start);
        next.continueFrom(log.soFar(), "other");
        next.measured(new CpuUse(24, 3));
        next.complete("ada/ring", run("only").ended(report("only", 1), after(10), null), report("only", 1));
        assertEquals(0.75, next.atTheEnd(Optional.empty()).busyFraction());
    }

    private static BatchLog logOf(String submission, Instant start) {
        var options = new BatchOptions(submission, 7L, null, false, true, true, null, 120);
        return new BatchLog(7, options, start, BATCH, (query, report) -> {});
    }

    private QueryAttempt run(String id) {
        return new QueryAttempt(id, "gateway", start.toEpochMilli(), 0, 0, 0, 0, 0, 0, 0, null, null);
    }

    private long after(int seconds) {
        return start.plusSeconds(seconds).toEpochMilli();
    }

    private static JsonNode report(String id, long shuffledRows) {
        var fields = Map.of("id", id, "estimated_rows", 100, "shuffled_rows", shuffledRows, "result_rows", 5);
        return JSON.<ObjectNode>valueToTree(fields)
                .put("physical_rows", shuffledRows + 7)
                .put("network_bytes", 8 * shuffledRows);
    }
}
