package hypercube.spark;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;

/** The reference workload in Parquet files, for Spark and DuckDB alike. {@code -Dtransfers=N} sets its size. */
final class Tidemark {
    static final long TRANSFERS = Long.getLong("transfers", 200_000);

    private static final Path DEFINITION = Path.of("../store/src/main/resources/hypercube/store/tidemark.sql");
    static final Path QUERIES = Path.of("../bench/queries");
    private static final Path DATA = Path.of("target", "tidemark-" + TRANSFERS).toAbsolutePath();
    private static final List<String> TABLES = List.of("accounts", "devices", "transfers");

    private Tidemark() {}

    static List<String> queryNames() throws IOException {
        try (var files = Files.list(QUERIES)) {
            return files.map(file -> file.getFileName().toString().replace(".sql", ""))
                    .sorted()
                    .toList();
        }
    }

    static String query(String name) throws IOException {
        return loosened(Files.readString(QUERIES.resolve(name + ".sql")));
    }

    /** A small table has nobody on the watchlist of query 11, so the list is made longer. */
    static String loosened(String sql) {
        return TRANSFERS < 6_000_000 ? sql.replace("% 400 = 7", "% 10 = 7") : sql;
    }

    static SparkSession session(Map<String, ?> settings) throws IOException {
        generate();
        var spark = LocalSpark.session(settings);
        TABLES.forEach(
                table -> spark.read().parquet(DATA.resolve(table).toString()).createOrReplaceTempView(table));
        return spark;
    }

    /** By table, the folder of its files. */
    static Map<String, Path> files() throws IOException {
        generate();
        return TABLES.stream().collect(Collectors.toMap(table -> table, DATA::resolve));
    }

    static Answer duckDbAnswer(String sql) throws IOException, SQLException {
        generate();
        try (var duckDb = new DuckDb(LocalSpark.CORES)) {
            // The written order of joins is good, and DuckDB's own runs out of memory.
            duckDb.execute("SET disabled_optimizers = 'join_order,build_side_probe_side'");
            for (String table : TABLES) {
                duckDb.execute("CREATE VIEW %s AS FROM '%s/*.parquet'".formatted(table, DATA.resolve(table)));
            }
            return duckDb.answer(sql);
        }
    }

    /** Tests run in several JVMs, and the first to come writes the files. */
    private static void generate() throws IOException {
        try (var lock = FileChannel.open(Path.of("target/tidemark.lock"), CREATE, WRITE)) {
            lock.lock();
            if (!Files.exists(DATA.resolve("transfers/_SUCCESS"))) write();
        }
    }

    private static void write() throws IOException {
        // The files are the same on any computer, since plans depend on the order in which rows are sampled.
        var spark = LocalSpark.session(Map.of("spark.sql.leafNodeDefaultParallelism", 8));
        var script =
                Files.readString(DEFINITION).replace("${rows}", "" + TRANSFERS).replace("${seed}", "1");
        for (String statement : script.split("(?m);$")) {
            if (!statement.isBlank()) spark.sql(statement);
        }
        TABLES.forEach(table -> spark.table(table)
                .write()
                .mode("overwrite")
                .parquet(DATA.resolve(table).toString()));
    }
}
