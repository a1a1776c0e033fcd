package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.runtime.ClusterModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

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
}
