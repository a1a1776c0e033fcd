package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Collections;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A column of a batch is one array, so 4,096 long values could not be read with any heap. */
@Tag("slow")
class LongValuesTest {
    private static final int LENGTH = 50_000;

    @Test
    void aScanDecodesFewLongValuesAtOnceAndStillManyShortOnes(@TempDir Path folder) {
        var it = Fixture.in(folder);
        it.replace("t="
                + it.parquet(
                        "SELECT id, 'x' AS name, repeat('x', %d) AS body, array(repeat('y', %<d)) AS bodies FROM range(0, 1000, 1, 1)"
                                .formatted(LENGTH)));

        assertEquals(1000, largestBatch(it, "id, name"));
        for (String column : new String[] {"body", "bodies"}) {
            int rows = largestBatch(it, column);
            assertTrue(rows * LENGTH <= 8 << 20, "a batch of %s has %d rows".formatted(column, rows));
        }
        assertEquals(
                1000L * (2 * LENGTH) + 999 * 500,
                it.spark()
                        .sql("SELECT sum(length(body) + length(bodies[0]) + id) FROM t")
                        .first()
                        .getLong(0));
    }

    @Test
    void aParquetFileWithMoreThanAnArrayOfThemCanBeLoaded(@TempDir Path folder) {
        var it = Fixture.in(folder);
        it.replace("t=" + it.parquet("SELECT concat(repeat('x', 540000), id) AS body FROM range(1000, 5100, 1, 1)"));

        assertEquals(
                4100L * 540_004,
                it.spark().sql("SELECT sum(octet_length(body)) FROM t").first().getLong(0));
    }

    private static int largestBatch(Fixture it, String columns) {
        var plan = it.spark()
                .sql("SELECT %s FROM t".formatted(columns))
                .queryExecution()
                .sparkPlan();
        var batches = plan.collectLeaves().head().executeColumnar().toJavaRDD();
        return Collections.max(batches.map(ColumnarBatch::numRows).collect());
    }
}
