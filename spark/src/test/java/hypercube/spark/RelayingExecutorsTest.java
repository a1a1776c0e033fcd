package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A few executors that relay for each other, as those of a large cluster do. */
@Tag("slow")
@Timeout(300)
class RelayingExecutorsTest {
    private static final int EXECUTORS = 4;
    private static final String RINGS = "SELECT a.id, b.id, c.payee " + Hops.RING;

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Answer expected;

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS, 2, 600, Map.of("spark.hypercube.shards", 9, "spark.hypercube.directPeers", 1));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        Eventually.holds("all have come", () -> executors.ids().size() == EXECUTORS);
        Hops.defineIn(spark);
        expected = Outcome.pairwise(spark, RINGS);
    }

    @Test
    void aLayoutIsBuiltAndReduced() {
        assertEquals(1, Outcome.inABatch(spark, RINGS).assertAnswer(expected).singleCells());
    }
}
