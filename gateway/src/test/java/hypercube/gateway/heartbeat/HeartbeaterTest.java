package hypercube.gateway.heartbeat;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.runtime.DriverRequest;
import hypercube.spark.runtime.DriverRuntime;
import hypercube.spark.runtime.ExecutorRuntime;
import hypercube.spark.runtime.RequestHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HeartbeaterTest {
    private static final int ROUND = 1;

    /** Once a join has spent its retry budget, the driver answers each of its tasks with the last failure of any. */
    @Test
    void aFullDiskThatTheDriverTellsOfIsNotThisExecutors() {
        var full = new UncheckedIOException(new IOException("No space left on device"));
        assertTrue(Heartbeater.showsOwnDiskFull(full));

        var conf = new SparkConf().set("spark.driver.host", "127.0.0.1").set("spark.ui.enabled", "false");
        try (var spark = new JavaSparkContext("local[1]", "heartbeats", conf)) {
            RequestHandler round = request -> {
                throw full;
            };
            DriverRuntime.of(spark.sc()).open(ROUND, round);
            var told = assertThrows(
                    UncheckedIOException.class,
                    () -> ExecutorRuntime.here().ask(ROUND, new DriverRequest.LocateSurvivors(0)));
            Reference.reachabilityFence(round);
            assertEquals(full.getMessage(), told.getMessage());
            assertFalse(Heartbeater.showsOwnDiskFull(told));
        }
    }
}
