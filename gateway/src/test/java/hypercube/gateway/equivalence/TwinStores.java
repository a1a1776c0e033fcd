package hypercube.gateway.equivalence;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.internals.SparkInternals;
import hypercube.spark.layout.StandingLayout;
import hypercube.store.PublishConditions;
import hypercube.store.Store;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkSqlParser;

/** An embedded store and a DuckDB that go through the same changes. DuckDB keeps a table for each version of the rows. */
final class TwinStores implements AutoCloseable {
    static final List<String> TABLES = List.of("pay", "owe");

    /** In plain SQL, this stands for the version that the query reads. */
    static final String READ = "$read";

    private final Connection model = DriverManager.getConnection("jdbc:duckdb:");
    private final NavigableSet<Long> versions = new TreeSet<>();
    private SparkSession session;

    TwinStores(Path home) throws SQLException {
        session = (SparkSession) SessionFactory.embedded(home);
        tell("SET threads = 1; SET memory_limit = '1GB'; SET disabled_optimizers = 'common_subplan'");
        for (String table : TABLES) {
            String create = "CREATE TABLE %s (k BIGINT, n BIGINT, x DECIMAL(12, 3))".formatted(table);
            run(create);
            tell(create);
        }
    }

    /** It plans even these small tables as it would large ones. */
    SparkSession newSession() {
        SparkSession fresh = session.newSession();
        fresh.conf().set("spark.sql.planChangeValidation", true);
        fresh.conf().set("spark.sql.shuffle.partitions", 2);
        fresh.conf().set("spark.hypercube.eager", true);
        return fresh;
    }

    void run(String statement) {
        SessionFactory.call(session, statement, Map.of());
    }

    void change(String statement) throws SQLException {
        run(statement);
        tell(statement);
        rememberVersion();
    }

    /** The append lands after the update has run once, and before it is published. */
    void updateOvertakenBy(String append, String table, Twin update) throws SQLException {
        var hasAppended = new AtomicBoolean();
        try {
            VersionCatalog.of(session).change(TableName.parse(table), PublishConditions.NONE, draft -> {
                SparkInternals.carryOut(session, new SparkSqlParser().parsePlan(update.ours()));
                if (!hasAppended.getAndSet(true)) {
                    CompletableFuture.runAsync(() -> run(append)).join();
                }
            });
        } finally {
            if (hasAppended.get()) {
                tell(append);
                rememberVersion();
            }
        }
        tell(update.plain());
        rememberVersion();
    }

    void rollBackTo(long version) throws SQLException {
        run("CALL rollback(%d)".formatted(version));
        for (String table : TABLES) {
            tell("CREATE OR REPLACE TABLE %s AS FROM %1$s_%d".formatted(table, versions.floor(version)));
        }
        rememberVersion();
    }

    /** The status of each query of the night, by its name. */
    Map<String, JsonNode> night(String name, Map<String, String> queries) {
        Row log = SessionFactory.call(
                        newSession(),
                        "CALL night(:queries, name => :name)",
                        Map.of("queries", Json.write(queries), "name", name))
                .get(0);
        return Json.read(log.getString(0), JsonNode.class)
                .get("queries")
                .valueStream()
                .collect(Collectors.toMap(query -> query.get("name").asText(), query -> query));
    }

    /** Asks what a gateway's follower asks of each new version, before any query does. */
    void followWithTheLayout() {
        store().layoutDesign()
                .ifPresent(design -> new StandingLayout(
                                session,
                                design,
                                name -> Optional.of(
                                        session.table(name).queryExecution().analyzed()))
                        .hasAppends());
    }

    void replaceByRestoring(Path backup, Path home) {
        session.stop();
        session = (SparkSession) SessionFactory.embedded(home);
        run("CALL restore('%s')".formatted(backup));
    }

    long latest() {
        return store().latest().orElseThrow().number();
    }

    String atVersion(String plain, long version) {
        return plain.replace(READ, "" + versions.floor(version));
    }

    void tell(String sql) throws SQLException {
        try (var statement = model.createStatement()) {
            statement.execute(sql);
        }
    }

    List<String> ask(String sql) throws SQLException {
        var rows = new ArrayList<String>();
        try (var statement = model.createStatement();
                var result = statement.executeQuery(sql)) {
            while (result.next()) {
                var values = new Object[result.getMetaData().getColumnCount()];
                for (int column = 0; column < values.length; column++) {
                    values[column] = result.getObject(column + 1);
                }
                rows.add(text(Stream.of(values)));
            }
        }
        return rows.stream().sorted().toList();
    }

    static List<String> texts(List<Row> rows) {
        return rows.stream()
                .map(row -> text(IntStream.range(0, row.size()).mapToObj(row::get)))
                .sorted()
                .toList();
    }

    private static String text(Stream<Object> values) {
        return values.map(value -> value instanceof BigDecimal number
                        ? number.stripTrailingZeros().toPlainString()
                        : String.valueOf(value))
                .collect(Collectors.joining("|"));
    }

    private void rememberVersion() throws SQLException {
        versions.add(latest());
        for (String table : TABLES) {
            tell("CREATE OR REPLACE TABLE %s_%d AS FROM %1$s".formatted(table, versions.last()));
        }
    }

    private Store store() {
        return VersionCatalog.of(session).store();
    }

    @Override
    public void close() throws SQLException {
        session.stop();
        model.close();
    }
}
