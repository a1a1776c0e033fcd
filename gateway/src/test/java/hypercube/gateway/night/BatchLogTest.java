package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;

class BatchLogTest {
    private static final List<String> BATCH = List.of("ada/ring");
    private static final BatchContext CONTEXT =
            new BatchContext(7, "load", "UTC", Map.of(), sql -> Map.of(), false, true);

    private final BatchOptions options = BatchOptions.usual();
    private final Instant start = Instant.ofEpochMilli(options.startedEpochMillis());
    private final BatchLog logbook = new BatchLog(CONTEXT, options, () -> start, BATCH, Optional.empty());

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
                new BatchLog(CONTEXT, BatchOptions.usual(), () -> start.plusSeconds(60), BATCH, Optional.of(earlier));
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
    void theUsageCoversEveryGatewayAndEveryClient() {
        logbook.add(new NightUsage(30, 8, 4, 100, 2));
        logbook.add(new NightUsage(20, 6, 2, 20, 0));
        var earlier = Json.read(Json.write(logbook.soFar()), BatchSummary.class);

        var resumed = new BatchLog(CONTEXT, BatchOptions.usual(), () -> start, BATCH, Optional.of(earlier));
        resumed.add(new NightUsage(10, 6, 1, 3, 1.5));
        resumed.complete("ada/ring", run("only").ended(report("only", 1), after(10), null), report("only", 1));

        var night = Json.read(Json.write(resumed.atTheEnd(Optional.empty())), JsonNode.class);
        assertEquals(60, night.get("executor_cpu_seconds").asDouble());
        assertEquals(0.75, night.get("busy_fraction").asDouble());
        assertEquals(7, night.get("gateway_cpu_seconds").asDouble());
        assertEquals(123, night.get("spark_tasks").asLong());
        assertEquals(3.5, night.get("layout_seconds").asDouble());
    }

    @Test
    void whatTheLayoutLeftOutIsToldOnceAndStaysInTheSummary() {
        assertNull(Json.tree(logbook.soFar()).get("layout_shortfall"));
        logbook.noteShortfall("It left out a column.");
        logbook.noteShortfall("It left out a column.");
        assertEquals(List.of("It left out a column."), logbook.notes());

        var earlier = Json.read(Json.write(logbook.soFar()), BatchSummary.class);
        var night = new BatchLog(CONTEXT, BatchOptions.usual(), () -> start, BATCH, Optional.of(earlier)).soFar();
        assertEquals(
                "It left out a column.",
                Json.tree(night).get("layout_shortfall").asText());
        assertTrue(night.text().endsWith("\nIt left out a column."), night.text());
    }

    @Test
    void theFirstResultIsTheEarliestThatWasPublished() {
        var log = new BatchLog(CONTEXT, options, () -> start, List.of("a/late", "a/early", "a/bad"), Optional.empty());
        log.fail("a/bad", new CodedFailure(ErrorCode.FAILED, "It broke."));
        assertTrue(Json.tree(log.soFar()).get("first_result_seconds").isNull());

        log.complete("a/late", run("late").ended(report("late", 1), after(9), null), report("late", 1));
        log.complete("a/early", run("early").ended(report("early", 1), after(4), null), report("early", 1));
        var night = Json.tree(log.soFar());
        assertEquals(4, night.get("first_result_seconds").asDouble());
        assertEquals(14, night.get("layout_rows").asLong());
    }

    @Test
    void aNightThatWasSavedWithoutCpuFiguresHasNoBusyFraction() {
        var saved = Json.read(Json.write(logbook.soFar()), ObjectNode.class)
                .remove(List.of("executor_cpu_seconds", "cores", "busy_fraction"));

        var night = Json.read(Json.write(saved), BatchSummary.class);
        assertEquals(7, night.version());
        assertNull(night.busyFraction());
    }

    @Test
    void aQueryUnderWhichEveryGatewayIsLostFailsInTheEndAndSoDoesANight() {
        BatchLog log = logbook;
        for (int run = 0; run < 6; run++) {
            log.requireFewLostRuns("ada/ring");
            log.record("ada/ring", run("run " + run));
            log = takenOver(log.soFar());
        }
        BatchLog sixth = log;
        assertThrows(CodedException.class, () -> sixth.requireFewLostRuns("ada/ring"));
        while (log.soFar().takeovers() <= 50) {
            log.requireWorthGoingOn();
            log = takenOver(log.soFar());
        }
        assertThrows(CodedException.class, log::requireWorthGoingOn);
    }

    @Test
    void aSubmissionGoesOnIfItsClientComesBackButNotIfItWasCancelled() {
        takenOver(logbook.atTheEnd(Optional.of(BatchLog.CLIENT_GONE))).requireWorthGoingOn();
        var cancelled = logbook.atTheEnd(Optional.of(new CodedFailure(ErrorCode.CANCELLED, "By an operator.")));
        assertThrows(CodedException.class, takenOver(cancelled)::requireWorthGoingOn);
    }

    @Test
    void aNightOfAnEarlierBuildIsResumedAndItsResultsAreRecognised() throws IOException {
        var earlier = Json.read(
                IOUtils.resourceToString("/nights/0a49fff8.json", StandardCharsets.UTF_8), BatchSummary.class);
        var context = new BatchContext(
                1, earlier.load(), "UTC", Map.of("spark.sql.ansi.enabled", "false"), text -> Map.of(), false, true);
        var resumed =
                new BatchLog(context, options, () -> start, List.of("ada/bad", "ada/count"), Optional.of(earlier));

        resumed.requireWorthGoingOn();
        assertEquals(
                new NightUsage(earlier.executorCpuSeconds(), earlier.cores(), 0, 0, 0),
                resumed.soFar().usage());
        assertEquals(List.of("ada/bad", "ada/count"), resumed.namesNotFailed());
        assertEquals(earlier.startedEpochMillis(), resumed.soFar().startedEpochMillis());
        String sql = "SELECT count(*) FROM transfers";
        String id = resumed.soFar().queries().get(1).runs().get(0).id();
        assertTrue(RunIds.isRunOf(sql, context.textFor(sql), id));
    }

    /** The ids of 167f65e cover only the text, so such a result may be another store's. Those of 46addd32 cover both. */
    @Test
    void aResultIsKeptOnlyIfItsIdCoversItsContext() {
        String sql = "SELECT count(*) FROM transfers";
        String context = new BatchContext(1, "load", "UTC", Map.of(), text -> Map.of(), false, true).textFor(sql);
        assertTrue(RunIds.isRunOf(sql, context, "8bd20a8c17c2-run"));
        assertTrue(RunIds.isRunOf(sql, "", "95d5f1a090d9-run"));
        assertFalse(RunIds.isRunOf(sql, context, "95d5f1a090d9-run"));
    }

    private BatchLog takenOver(BatchSummary left) {
        return new BatchLog(
                CONTEXT, options, () -> start, BATCH, Optional.of(Json.read(Json.write(left), BatchSummary.class)));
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
