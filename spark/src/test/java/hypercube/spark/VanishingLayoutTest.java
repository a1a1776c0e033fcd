package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.spark.fuzz.Snapshots;
import java.io.Serializable;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A query outside a batch may use a batch's layout, which can go at any moment. */
@Tag("slow")
class VanishingLayoutTest {
    private static final CompletableFuture<Void> SURVEYING = new CompletableFuture<>();
    private static volatile CompletableFuture<Void> displaced;

    /** The table `rates` is not laid out, so it is first read by the survey, between the reduction and the estimate. */
    @Test
    void aQueryThatHasBeenReducedKeepsItsExactEstimate() {
        var spark = LocalSpark.session(Map.of("spark.hypercube.slices", 2));
        layOut("first");
        displaced = SURVEYING.thenRunAsync(() -> {
            var keepsBothInUse = Hypercube.scope(LocalSpark.session());
            try (keepsBothInUse) {
                layOut("second");
                layOut("third");
            }
        });
        Snapshots.hold(spark.sql("SELECT id FROM range(10)"), 1, (Runnable & Serializable) () -> {
                    SURVEYING.complete(null);
                    displaced.join();
                })
                .createOrReplaceTempView("rates");
        var sql = hopsOf("first") + " JOIN rates r ON r.id = b.amount";

        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));

        assertEquals(1, outcome.reducedBlocks());
        assertEquals(0, Outcome.of(spark, sql).reducedBlocks(), "The layout is still there");
        assertFalse(
                outcome.report().estimate().isBound(),
                outcome.report().estimate().text());
    }

    private static void layOut(String table) {
        SparkSession batch = LocalSpark.session();
        Snapshots.hold(batch.sql("SELECT id % 50 AS src, id * 7 % 50 AS dst, id % 10 AS amount FROM range(200)"), 2)
                .createOrReplaceGlobalTempView(table);
        assertEquals(1, Outcome.inABatch(batch, hopsOf(table)).reducedBlocks());
    }

    private static String hopsOf(String table) {
        return "SELECT a.src, b.amount FROM global_temp.%1$s a JOIN global_temp.%1$s b ON b.src = a.dst AND a.amount = 1"
                .formatted(table);
    }
}
