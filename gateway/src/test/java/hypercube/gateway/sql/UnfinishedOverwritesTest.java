package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an overwrite of files outside the store leaves if it fails or its driver crashes. */
@Tag("slow")
class UnfinishedOverwritesTest {
    private static final String COPY = "test.copy";

    private static SparkSession spark;

    @TempDir
    File out;

    @BeforeAll
    static void start(@TempDir File home) {
        spark = SessionFactory.embedded(home.toPath());
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aCrashWhileAWritePublishesLeavesAWholeResult(@TempDir File crashed) {
        spark.range(5).write().mode("overwrite").parquet(out.toString());
        spark.range(0, 100, 1, 2)
                .write()
                .mode("overwrite")
                .option("fs.file.impl", CopyingFileSystem.class.getName())
                .option("fs.file.impl.disable.cache", true)
                .option(COPY, crashed.toString())
                .parquet(out.toString());
        var failure = assertThrows(
                Exception.class, () -> spark.read().parquet(crashed.toString()).count());
        assertTrue(ExceptionUtils.getStackTrace(failure).contains("part-unfinished-write-"), failure::toString);
        assertFalse(new File(crashed, "_SUCCESS").exists(), "A part has the mark of success");
        spark.range(0)
                .write()
                .mode("append")
                .option("hypercube.write.patience", "0s")
                .parquet(crashed.toString());
        assertEquals(5, spark.read().parquet(crashed.toString()).count());
        assertEquals(100, spark.read().parquet(out.toString()).count());
    }

    @Test
    void aFailedOverwriteOfASingleFileKeepsIt() throws IOException {
        var file = new File(out, "rows.csv");
        Files.writeString(file.toPath(), "1\n");
        var write = spark.sql("SELECT if(id < 4, id, raise_error('bad')) AS id FROM range(0, 5, 1, 1)")
                .write();
        var failure =
                assertThrows(Exception.class, () -> write.mode("overwrite").csv(file.toString()));
        assertTrue(failure.getMessage().contains("USER_RAISED_EXCEPTION"), failure.getMessage());
        assertTrue(file.isFile(), "The previous file is gone");
    }

    @Test
    void aFailedOverwriteOfAStaticPartitionKeepsItsRows() {
        writeDays();
        String overwrite =
                "INSERT OVERWRITE days PARTITION (day = 1, hour) SELECT if(id < 4, id, raise_error('bad')), 0 FROM range(0, 5, 1, 1)";
        var failure = assertThrows(Exception.class, () -> spark.sql(overwrite));
        assertTrue(failure.getMessage().contains("USER_RAISED_EXCEPTION"), failure.getMessage());
        assertEquals("[0, 1, 2, 3]", ids());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            (day = 1, hour = 0) SELECT 9;             [0, 1, 3, 9]
            (day = 1, hour) SELECT 9, 0;              [0, 1, 9]
            (day = 1, hour = 0) SELECT 9 WHERE false; [0, 1, 3]
            (day = 2, hour = 0) SELECT 9;             [0, 1, 2, 3, 9]
            """)
    void oneThatSucceedsReplacesJustThatPartition(String rest, String expected) {
        writeDays();
        spark.sql("INSERT OVERWRITE days PARTITION " + rest);
        assertEquals(expected, ids());
    }

    private void writeDays() {
        spark.sql("SELECT id, int(id / 2) AS day, int(id % 2) AS hour FROM range(0, 4, 1, 1)")
                .write()
                .mode("overwrite")
                .partitionBy("day", "hour")
                .parquet(out.toString());
        spark.read().parquet(out.toString()).createOrReplaceTempView("days");
    }

    private String ids() {
        return spark.read()
                .parquet(out.toString())
                .select("id")
                .orderBy("id")
                .as(Encoders.LONG())
                .collectAsList()
                .toString();
    }

    /** Copies a result's folder as a crash would leave it just after the first file has been moved there. */
    static final class CopyingFileSystem extends RawLocalFileSystem {
        @Override
        public boolean rename(Path from, Path to) throws IOException {
            boolean isMoved = super.rename(from, to);
            var copy = new File(getConf().get(COPY));
            if (to.getName().matches("part-0.*parquet") && FileUtils.isEmptyDirectory(copy)) {
                FileUtils.copyDirectory(pathToFile(to.getParent()), copy);
            }
            return isMoved;
        }
    }
}
