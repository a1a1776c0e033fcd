package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.spark.runtime.ClusterModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterModelTest {
    private static final Pattern ASKS_SPARK = Pattern.compile("\\.isLocal(Master)?\\b");

    @Test
    void nothingElseAsksSparkWhetherItIsLocal() throws IOException {
        var readers = new ArrayList<String>();
        try (var files = Files.walk(Path.of("src/main"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                var name = file.getFileName().toString();
                boolean isSource = name.endsWith(".scala") || name.endsWith(".java");
                if (isSource && ASKS_SPARK.matcher(Files.readString(file)).find()) readers.add(name);
            }
        }
        assertEquals(List.of("ClusterModel.scala"), readers, "Ask ClusterModel for the fact that is needed.");
    }

    @Test
    void anAssumedClusterIsOnlyPlannedForAndOnlyByItsSession() throws Exception {
        var spark = LocalSpark.session();
        var assumption = ClusterModel.assume(spark, new ClusterModel.Assumed(250, 2000, 1L << 34, 1L << 33, false));
        try (assumption) {
            assertEquals(251, ClusterModel.planned(spark).movesToAll());
            assertTrue(ClusterModel.planned(spark).canLoseExecutors());
            assertFalse(ClusterModel.of(spark.sparkContext()).canLoseExecutors());
            assertEquals(1, ClusterModel.planned(LocalSpark.session()).movesToAll());
        }
        assertEquals(1, ClusterModel.planned(spark).movesToAll());
    }

    @ParameterizedTest(name = "{1} rows, magnified {0} times")
    @CsvSource({
        "1,    6000000000, 1,   1",
        "4,    1000000,    1,   4",
        "1000, 6000000,    250, 4",
        "62.5, 24000000,   63,  1",
        "2,    96000000,   2,   1"
    })
    void magnifiedDataGetsTheMachinesThatItNeeds(double factor, long rows, int machines, double load) {
        var spark = LocalSpark.session(Map.of("spark.hypercube.magnify", factor));
        var planned = ClusterModel.planned(spark).holding(() -> rows);
        assertEquals(machines, planned.executors());
        assertEquals(machines * LocalSpark.CORES, planned.cores());
        assertEquals(load, planned.executorLoad());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "0.5", "-3", "NaN", "Infinity", "1e7", "large"})
    void aFactorThatMakesNoSenseIsRefused(String factor) {
        var spark = LocalSpark.session(Map.of("spark.hypercube.magnify", factor));
        var refusal = assertThrows(CodedException.class, () -> ClusterModel.planned(spark));
        assertTrue(refusal.getMessage().contains("magnify must be a number from 1 to"), refusal.getMessage());
    }
}
