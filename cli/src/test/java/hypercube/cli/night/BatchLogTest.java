package hypercube.cli.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.store.error.ErrorCode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BatchLogTest {
    private static final List<BatchQuery> BATCH =
            List.of(new BatchQuery("ada/ring", Path.of("ada/ring.sql"), new BatchFolder(Path.of(""), List.of())));
    private static final BatchContext CONTEXT = new BatchContext(7, "load", "UTC", Map.of());

    private final Instant start = Instant.now();
    private final BatchLog logbook = new BatchLog(CONTEXT, BatchOptions.usualFor(7), start, BATCH, Optional.empty());

    @Test
    void aQueryThatIsRunAfreshIsChargedForEveryRun() {
        var exhausted = new CodedFailure(ErrorCode.SLACK_EXHAUSTED, "Too much was lost.");
        logbook.record("ada/ring", run("first").ended(report("first", 150), after(1), exhausted));
        logbook.complete("ada/ring", run("second").ended(report("second", 100), after(3), null), report("second", 100));

        var night = Json.read(Json.write(logbook.atTheEnd(Optional.empty())), JsonNode.class);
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
        logbook.record("ada/ring", run("only"));
        var earlier = Json.read(Json.write(logbook.soFar()), BatchSummary.class);

        var resumed =
                new BatchLog(CONTEXT, BatchOptions.usualFor(7), start.plusSeconds(60), BATCH, Optional.of(earlier));
        resumed.adopt("ada/ring", report("only", 100));

        var night = resumed.atTheEnd(Optional.empty());
        assertEquals(start.toEpochMilli(), night.startedEpochMillis());
        assertEquals(1, night.queries().get(0).attempts());
        assertEquals(100, night.shuffledRows());
        assertNull(night.error());
    }

    @Test
    void theClosingSentenceTellsTheLayoutsRowsFromTheJoins() {
        logbook.complete("ada/ring", run("only").ended(report("only", 90), after(1), null), report("only", 90));

        var text = logbook.atTheEnd(Optional.empty()).text();
        assertEquals(
                "The joins shuffled 90 rows (estimate 100), and building the layout moved 7 more."
                        + " In all, 720 bytes crossed between machines.",
                text.substring(text.indexOf("The joins")));
    }

    @Test
    void theBusyFractionCoversEveryGatewayAndEveryClient() {
        var meter = new ExecutorCpuMeter(logbook::add);
        meter.enter("first session", 500, 8);
        meter.enter("first session", 530, 8);
        meter.enter("first session", 520, 8); // Overtaken on its way.
        meter.enter("second session", 5, 6);
        meter.enter("second session", 25, 6);
        var earlier = Json.read(Json.write(logbook.soFar()), BatchSummary.class);

        var resumed = new BatchLog(CONTEXT, BatchOptions.usualFor(7), start, BATCH, Optional.of(earlier));
        resumed.add(new CpuUse(10, 6));
        resumed.complete("ada/ring", run("only").ended(report("only", 1), after(10), null), report("only", 1));

        var night = Json.read(Json.write(resumed.atTheEnd(Optional.empty())), JsonNode.class);
        assertEquals(60, night.get("executor_cpu_seconds").asDouble());
        assertEquals(0.75, night.get("busy_fraction").asDouble());
    }

    @Test
    void aNightThatWasSavedWithoutCpuFiguresHasNoBusyFraction() {
        var saved = Json.read(Json.write(logbook.soFar()), ObjectNode.class)
                .remove(List.of("executor_cpu_seconds", "cores", "busy_fraction"));

        var night = Json.read(Json.write(saved), BatchSummary.class);
        assertEquals(7, night.version());
        assertNull(night.busyFraction());
    }

    private QueryAttempt run(String id) {
        return new QueryAttempt(id, "gateway", start.toEpochMilli(), 0, 0, 0, 0, 0, 0, 0, null, null);
    }

    private long after(int seconds) {
        return start.plusSeconds(seconds).toEpochMilli();
    }

    private static JsonNode report(String id, long shuffledRows) {
        var fields = Map.of("id", id, "estimated_rows", 100, "shuffled_rows", shuffledRows, "result_rows", 5);
        return Json.tree(fields).put("physical_rows", shuffledRows + 7).put("network_bytes", 8 * shuffledRows);
    }
}
