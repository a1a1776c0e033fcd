package hypercube.spark.fuzz;

import hypercube.spark.Answer;
import hypercube.spark.DuckDb;
import hypercube.spark.LocalSpark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.types.StructType;

/** Three sessions of Spark and a DuckDB that hold the same tables, for one thread. */
final class Engines implements AutoCloseable {
    /** With the join, and the mends for Spark's own bugs. */
    final SparkSession spark;

    /** With none of our rules. It is the baseline. */
    final SparkSession stock;

    /** With only the mends. */
    final SparkSession mended;

    final DuckDb duckDb = new DuckDb(1, Duration.ofSeconds(20));

    private final List<SparkSession> sessions;
    private final Path scratch = Files.createTempDirectory("fuzz");
    private final Map<String, Table> loaded = new HashMap<>();
    private final Set<String> views = new HashSet<>();

    Engines(SparkSession shared) throws SQLException, IOException {
        spark = shared.newSession();
        stock = LocalSpark.stockSession(shared);
        mended = LocalSpark.mendedSession(shared);
        sessions = List.of(spark, stock, mended);
        set("spark.sql.planChangeValidation", "true");
        duckDb.execute("CREATE MACRO datediff(later, earlier) AS later - earlier");
        duckDb.execute("CREATE TYPE TIMESTAMP_NTZ AS TIMESTAMP");
    }

    /** Settings that hold until this is closed. */
    interface Settings extends AutoCloseable {
        @Override
        void close();
    }

    Settings use(Map<String, String> settings) {
        set("spark.sql.shuffle.partitions", "2");
        settings.forEach(this::set);
        return () -> {
            sessions.forEach(session -> settings.keySet().forEach(session.conf()::unset));
            set(Case.ZONE, "UTC");
            views.forEach(this::drop);
            views.clear();
        };
    }

    /** A view keeps the settings that it was made under, so it lasts only as long as they do. */
    void defineViews(Statement query) {
        query.views().forEach((name, sql) -> {
            if (views.add(name))
                sessions.forEach(session -> session.sql("CREATE TEMP VIEW %s AS %s".formatted(name, sql)));
        });
    }

    private void set(String setting, String value) {
        sessions.forEach(session -> session.conf().set(setting, value));
        if (!setting.equals(Case.ZONE)) return;
        try {
            duckDb.execute("SET TimeZone = '" + value + "'");
        } catch (SQLException unknown) {
            throw new IllegalArgumentException(unknown);
        }
    }

    boolean isCluster() {
        return !spark.sparkContext().isLocal();
    }

    /** On a cluster a table has two more partitions than it was drawn with, so that every executor may hold some. */
    void load(Database database) throws SQLException {
        for (Table table : database.tables()) {
            if (table == loaded.put(table.name(), table)) continue;
            duckDb.createText("text", table.columns(), table.rows());
            duckDb.execute("CREATE OR REPLACE TABLE %s AS SELECT %s FROM text"
                    .formatted(table.name(), String.join(", ", table.decoders(Type::duckDb))));
            var text = table.rows().stream().map(row -> RowFactory.create(row.toArray()));
            var rows = spark.createDataFrame(
                            text.toList(), StructType.fromDDL(String.join(" STRING, ", table.columns()) + " STRING"))
                    .selectExpr(table.decoders(Type::spark).toArray(String[]::new));
            drop(table.name());
            var held = table.storage().hold(rows, table.partitions() + (isCluster() ? 2 : 0), newFolder());
            for (var session : sessions) {
                Dataset.ofRows(
                                (org.apache.spark.sql.classic.SparkSession) session,
                                held.queryExecution().analyzed())
                        .createOrReplaceTempView(table.name());
            }
        }
    }

    /** Replacing a view instead would uncache every query over a view of that name, in other threads' sessions too. */
    private void drop(String view) {
        sessions.forEach(session -> session.catalog().dropTempView(view));
    }

    /** Its name only. It goes when the engines are closed. */
    Path newFolder() {
        return scratch.resolve(UUID.randomUUID().toString());
    }

    Answer askStockSpark(String sql) {
        return Answer.of(stock.sql(sql));
    }

    /** Whether the query has arithmetic that the mends give more places. ExactDecimalFuzzTest checks those places. */
    boolean stockSparkDropsPlaces(String sql) {
        return mended.sql(sql)
                .queryExecution()
                .analyzed()
                .exists(node -> node.expressions()
                        .exists(whole ->
                                whole.exists(part -> part.getClass().getName().contains("KeepPlacesOfOperands"))));
    }

    /** Nothing if DuckDB raises an error, or takes too long. */
    Optional<Answer> askDuckDb(String sql) {
        try {
            return Optional.of(duckDb.answer(sql));
        } catch (SQLException cannotSay) {
            return Optional.empty();
        }
    }

    /** DuckDB's count of the rows, which stops at one more than {@code most}. */
    OptionalInt count(String from, int most) {
        return askDuckDb("SELECT count(*) FROM (SELECT 1 %s LIMIT %d)".formatted(from, most + 1)).stream()
                .mapToInt(answer -> Integer.parseInt(answer.rows().get(0)))
                .findAny();
    }

    @Override
    public void close() throws SQLException, IOException {
        List.copyOf(loaded.keySet()).forEach(this::drop);
        duckDb.close();
        FileUtils.deleteDirectory(scratch.toFile());
    }
}
