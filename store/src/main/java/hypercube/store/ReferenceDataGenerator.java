package hypercube.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.LocationParser;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.commons.io.IOUtils;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Writes the reference tables of {@code tidemark.sql}, at any size, as Parquet files to load. */
public final class ReferenceDataGenerator {
    private static final List<String> TABLES = List.of("accounts", "devices", "transfers");

    /** The fewest that give the script its merchant and two other accounts. */
    private static final long LEAST_TRANSFERS = 60;

    private static final long MOST_ROWS_PER_FILE = 4_000_000;
    private static final long LEAST_ROWS_PER_FILE = 50_000;

    private ReferenceDataGenerator() {}

    /** Makes {@code out/TABLE/*.parquet}, which appear only once all are written. Returns each table's rows. */
    public static Map<String, Long> generate(SparkSession caller, long transfers, long seed, String out) {
        if (transfers < LEAST_TRANSFERS) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "Generate at least %d transfers, not %d.".formatted(LEAST_TRANSFERS, transfers));
        }
        try {
            return write(define(caller.newSession(), transfers, seed), LocationParser.writable(out));
        } catch (IOException failure) {
            throw new CodedException(ErrorCode.FAILED, "Cannot write %s: %s".formatted(out, failure), failure);
        }
    }

    private static SparkSession define(SparkSession spark, long transfers, long seed) throws IOException {
        long files = Math.max(
                transfers / MOST_ROWS_PER_FILE + 1,
                Math.min(spark.sparkContext().defaultParallelism(), transfers / LEAST_ROWS_PER_FILE));
        spark.conf().set("spark.sql.leafNodeDefaultParallelism", files);
        spark.conf().set("spark.sql.session.timeZone", "UTC");
        spark.conf().set("spark.sql.defaultCatalog", "spark_catalog");
        String script = IOUtils.toString(ReferenceDataGenerator.class.getResource("tidemark.sql"), UTF_8)
                .replace("${rows}", Long.toString(transfers))
                .replace("${seed}", Long.toString(seed));
        for (String statement : script.split(";\n")) {
            spark.sql(statement);
        }
        return spark;
    }

    private static Map<String, Long> write(SparkSession spark, Path out) throws IOException {
        FileSystem system =
                LocationParser.fileSystemOf(out, spark.sessionState().newHadoopConf());
        for (String table : TABLES) {
            if (system.exists(new Path(out, table))) {
                throw new CodedException(ErrorCode.OUTPUT_EXISTS, new Path(out, table) + " exists already.");
            }
        }
        if (system.exists(out) && system.getFileStatus(out).isFile()) {
            throw new CodedException(ErrorCode.OUTPUT_EXISTS, out + " is a file.");
        }
        Path unfinished = new Path(out, "_unfinished-" + UUID.randomUUID());
        Map<String, Long> rows = new LinkedHashMap<>();
        try {
            for (String table : TABLES) {
                Dataset<Row> view = spark.table(table);
                view.write().parquet(new Path(unfinished, table).toString());
                rows.put(table, view.count());
            }
            for (String table : TABLES) {
                // A plain rename would put the table inside one that another process has written meanwhile.
                FileUtil.rename(system, new Path(unfinished, table), new Path(out, table), Rename.NONE);
            }
            return rows;
        } catch (FileAlreadyExistsException raced) {
            throw new CodedException(ErrorCode.OUTPUT_EXISTS, "Another process has just written " + out + ".");
        } finally {
            system.delete(unfinished, true);
        }
    }
}
