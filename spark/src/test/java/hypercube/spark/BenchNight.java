package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/**
 * One of the nights in bench/, over small tables.
 *
 * @param name that of its generator
 * @param dataScript from which DuckDB makes the tables, or null for the reference tables
 * @param scale for that script
 */
record BenchNight(String name, String dataScript, double scale) {
    private static final Path BENCH = Path.of("../bench");
    private static final int DRAWN_QUERIES = 200;

    /** By name, queries from all parts of the night. */
    Map<String, String> sample(int count, Path folder) throws IOException, InterruptedException {
        var writing = new ProcessBuilder(
                "python3", BENCH.resolve(name + ".py").toString(), folder.toString(), "" + DRAWN_QUERIES, "1");
        assertEquals(0, writing.inheritIO().start().waitFor());
        var sample = new LinkedHashMap<String, String>();
        try (var walk = Files.walk(folder)) {
            var files = walk.filter(Files::isRegularFile).sorted().toList();
            for (int at = 0; at < count; at++) {
                var file = files.get(at * files.size() / count);
                sample.put(folder.relativize(file).toString(), Tidemark.loosened(Files.readString(file)));
            }
        }
        return sample;
    }

    /** By table, its Parquet files. They are the same on any computer. */
    Map<String, Path> tables(Path folder) throws IOException, SQLException {
        if (dataScript == null) return Tidemark.files();
        var tables = new LinkedHashMap<String, Path>();
        try (var duckDb = new DuckDb(1)) {
            duckDb.execute("SET VARIABLE scale = %s; SET VARIABLE seed = 1".formatted(scale));
            duckDb.execute(Files.readString(BENCH.resolve(dataScript)));
            List<String> names = duckDb.answer("SELECT table_name FROM duckdb_tables() WHERE NOT temporary")
                    .rows();
            for (String table : names) {
                tables.put(table, folder.resolve(table + ".parquet"));
                duckDb.execute("COPY %s TO '%s'".formatted(table, tables.get(table)));
            }
        }
        return tables;
    }

    /** Makes them tables that can be laid out, and returns the rows of the largest. */
    static long define(SparkSession spark, Map<String, Path> tables) {
        long mostRows = 0;
        for (var table : tables.entrySet()) {
            var rows = spark.read().parquet(table.getValue().toString());
            Snapshots.hold(rows, 2).createOrReplaceTempView(table.getKey());
            mostRows = Math.max(mostRows, rows.count());
        }
        return mostRows;
    }
}
