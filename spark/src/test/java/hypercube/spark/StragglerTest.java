package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.spark.runtime.DriverRuntime;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One executor stops in the middle of a slice, at a gate that never opens. */
@Tag("slow")
class StragglerTest {
    private static final int ACCOUNTS = 3000;

    @Test
    void itsBegunSlicesGoToOthersOnceItIsKnownToBeSlow(@TempDir Path folder) throws Exception {
        String victim = folder.resolve("victim").toString();
        try (var spark = LocalSpark.cluster(3, 1, 768, Map.of("spark.hypercube.workers", 9))) {
            spark.udf().register("gate", udf((UDF1<Long, Boolean>) any -> passes(victim), DataTypes.BooleanType));
            spark.range(0, ACCOUNTS, 1, 3)
                    .selectExpr("id AS src", "(id + %d) %% %d AS dst".formatted(ACCOUNTS / 3, ACCOUNTS))
                    .createOrReplaceTempView("t");
            var rings = CompletableFuture.supplyAsync(() -> spark.sql(
                            "SELECT a.src FROM t a, t b, t c WHERE a.dst = b.src AND b.dst = c.src AND c.dst = a.src"
                                    + " AND gate(a.src + b.src + c.src)")
                    .collectAsList());
            Eventually.holds(
                    "an executor is at the gate", () -> Files.exists(Path.of(victim), LinkOption.NOFOLLOW_LINKS));
            assertFalse(rings.isDone());

            String slow = Files.readSymbolicLink(Path.of(victim)).toString();
            DriverRuntime.of(spark.sparkContext()).slowExecutors().add(slow);
            var rows = rings.get(10, TimeUnit.MINUTES);
            assertEquals(ACCOUNTS, rows.size());
            assertEquals(ACCOUNTS, rows.stream().distinct().count());
        }
    }

    /** The first executor to come is the victim. A link is made whole or not at all. */
    private static boolean passes(String victim) throws IOException, InterruptedException {
        Path own = Path.of(SparkEnv.get().executorId());
        try {
            Files.createSymbolicLink(Path.of(victim), own);
        } catch (FileAlreadyExistsException chosen) {
            if (!Files.readSymbolicLink(Path.of(victim)).equals(own)) {
                return true;
            }
        }
        new CountDownLatch(1).await();
        return false;
    }
}
