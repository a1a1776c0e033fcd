package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.report.JoinEstimate;
import hypercube.core.report.QueryEstimate;
import hypercube.gateway.access.User;
import hypercube.spark.Hypercube;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TrackedQueryTest {
    @Test
    void anEstimateThatIsOvertakenOnItsWayHidesNoLaterBlock() {
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", false), "", Optional.empty());
        var block = new JoinEstimate(1, 1, Map.of(), List.of(), 100, 100, 100, 0, 0, List.of());
        query.estimated(new QueryEstimate(List.of(block, block), List.of(), List.of()));
        query.estimated(new QueryEstimate(List.of(block), List.of(), List.of()));
        assertEquals(200, query.status().estimate().orElseThrow().rows());
    }

    @Test
    void aQueryWhoseClientHasAllItsRowsIsWaitedFor() throws InterruptedException {
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "query", "", false), "", Optional.empty());
        query.awaitEndIfAnswered();
        assertTrue(query.live());

        query.answeredWhen(() -> true);
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> query.end(Optional.empty()));
        query.awaitEndIfAnswered();
        assertEquals(TrackedQuery.State.COMPLETE, query.state());
    }

    /** A client that was cut off meanwhile adopts the result, and has then never seen an estimate. */
    @Test
    void anAnnouncedQueryMovesNoRowUntilItsEstimateIsTaken() {
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", true), "", Optional.empty());
        var estimate = new QueryEstimate(List.of(), List.of(), List.of());
        assertThrows(CodedException.class, () -> query.estimated(estimate), "The rows were let go");
    }

    /** The answer to a status may be lost on its way. */
    @Test
    void anEstimateIsTakenOnlyWhenAClientThatConfirmsAsksAgain() throws Exception {
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", true), "", Optional.empty());
        var held =
                CompletableFuture.runAsync(() -> query.estimated(new QueryEstimate(List.of(), List.of(), List.of())));
        assertTrue(query.awaitStatus(Duration.ofMinutes(1), true).estimate().isPresent());
        assertThrows(TimeoutException.class, () -> held.get(200, TimeUnit.MILLISECONDS));
        query.awaitStatus(Duration.ZERO, true);
        held.get();
    }

    /** The engine's lock holds the status up where it reads the phase, which may turn to joining meanwhile. */
    @Test
    void aStatusHasEveryEstimateThatCameBeforeItsPhaseWasRead() throws Exception {
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", false), "", Optional.empty());
        try (var spark = SparkSession.builder()
                        .master("local[1]")
                        .config("spark.ui.enabled", false)
                        .create();
                var stats = Hypercube.watch(spark, query::estimated)) {
            query.start(stats, new StageProgress(spark.sparkContext(), "none"));
            var status = new FutureTask<>(query::status);
            synchronized (stats) {
                var asking = new Thread(status);
                asking.start();
                while (asking.isAlive() && asking.getState() != Thread.State.BLOCKED) {
                    Thread.sleep(1);
                }
                query.estimated(new QueryEstimate(List.of(), List.of(), List.of()));
            }
            assertTrue(status.get().estimate().isPresent());
        }
    }
}
