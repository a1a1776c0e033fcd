package hypercube.gateway.internals;

import static org.apache.commons.lang3.reflect.FieldUtils.writeField;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.SparkException;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BlockServerTest {
    @Test
    void aServerThatWasAskedTooEarlyServesShufflesAgain() throws Exception {
        var conf = new SparkConf()
                .setMaster("local[2]")
                .setAppName("blocks")
                .set("spark.ui.enabled", "false")
                .set("spark.driver.host", "127.0.0.1");
        try (var spark = new JavaSparkContext(conf)) {
            var numbers = spark.parallelize(List.of(1, 2, 3), 2);
            assertEquals(3, numbers.repartition(3).count());

            writeField(SparkEnv.get().blockManager(), "shuffleManager", null, true);
            assertThrows(SparkException.class, () -> numbers.repartition(3).count());

            BlockServer.findShuffleManager();
            assertEquals(3, numbers.repartition(3).count());
        }
    }
}
