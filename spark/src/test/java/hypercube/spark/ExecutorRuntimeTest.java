package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.runtime.DriverRuntime;
import hypercube.spark.runtime.ExecutorRuntime;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExecutorRuntimeTest {
    @Test
    void aTaskThatIsCancelledStillMakesTheOnlyRuntime() throws Exception {
        try (var spark = LocalSpark.start("local[1]", Map.of())) {
            DriverRuntime.of(spark.sparkContext());
            Thread.currentThread().interrupt();
            ExecutorRuntime first;
            boolean staysCancelled;
            try {
                first = ExecutorRuntime.here();
            } finally {
                staysCancelled = Thread.interrupted();
            }
            assertTrue(staysCancelled);
            assertSame(first, ExecutorRuntime.here());
        }
    }
}
