package hypercube.gateway.client;

import hypercube.gateway.GatewaySetting;
import hypercube.gateway.internals.RemoteConnectClient;
import hypercube.gateway.query.AvailableExecutors;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.sql.DirectCalls;
import hypercube.gateway.sql.DriverSettings;
import hypercube.gateway.sql.SessionCatalogGuard;
import hypercube.spark.limits.GreedyTaskPlugin;
import hypercube.store.catalog.VersionScope;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.plans.logical.CommandResult;
import scala.jdk.javaapi.CollectionConverters;

/** Opens a session that speaks the SQL of docs/reference/sql.md, either in this process or at a gateway. */
public final class SessionFactory {
    private SessionFactory() {}

    /** Spark's local mode over {@code home/store}. System properties that begin with "spark." apply. */
    public static SparkSession embedded(Path home) {
        SparkConf conf = new SparkConf()
                .setAppName("hypercube")
                .set(
                        GatewaySetting.STORE.key(),
                        home.toAbsolutePath().resolve("store").toString())
                .setIfMissing(
                        "spark.hypercube.layoutFolder",
                        home.toAbsolutePath().resolve("layout").toString())
                .setIfMissing("spark.master", "local[*]")
                .setIfMissing("spark.driver.host", "127.0.0.1")
                .setIfMissing("spark.driver.bindAddress", "127.0.0.1")
                // Spark's web pages show the jobs and our report (journal/decisions/report-page.md); their cost was not
                // measured. They are off because a command is short and should open no port. To watch a long one, put
                // -Dspark.ui.enabled=true in HYPERCUBE_JAVA_OPTIONS.
                .setIfMissing("spark.ui.enabled", "false");
        var session = org.apache.spark.sql.classic.SparkSession.builder()
                .config(DriverSettings.addTo(conf))
                .withExtensions(SessionCatalogGuard::refuseViews)
                .create();
        SparkContext spark = session.sparkContext();
        ServerContext.open(spark, new AvailableExecutors.Local(spark.defaultParallelism()), Optional.empty());
        return session;
    }

    /** Whether an embedded engine is ending this process because it has run out of memory. */
    public static boolean hasRunOutOfMemory() {
        return GreedyTaskPlugin.hasRunOutOfMemory();
    }

    /**
     * One gateway. Requests fail rather than retry when it is gone, so that the caller can turn to another.
     *
     * @param url {@code sc://host:port}, and for a secure gateway {@code /;token=TOKEN}, with {@code ;ca=FILE} if the
     *     JVM does not already trust its certificate
     */
    public static SparkSession remote(String url) {
        return RemoteConnectClient.connect(url);
    }

    /** Runs a statement with named arguments, in one round trip. */
    public static List<Row> call(SparkSession session, String sql, Map<String, ?> arguments) {
        return session instanceof org.apache.spark.sql.classic.SparkSession
                ? asOneRequest(session, () -> rowsOf(session.sql(sql, Map.<String, Object>copyOf(arguments))))
                : RemoteConnectClient.call(session, sql, arguments);
    }

    /** Calls one of the gateway's procedures with named arguments, in one round trip. */
    public static List<Row> callProcedure(SparkSession session, String procedure, Map<String, ?> arguments) {
        Optional<List<Row>> answer = session instanceof org.apache.spark.sql.classic.SparkSession embedded
                ? asOneRequest(session, () -> DirectCalls.call(embedded, procedure, arguments))
                : Optional.empty();
        return answer.orElseGet(() -> {
            var names =
                    arguments.keySet().stream().map(key -> key + " => :" + key).collect(Collectors.joining(", "));
            return call(session, "CALL %s(%s)".formatted(procedure, names), arguments);
        });
    }

    /** Runs any statement, and hands over its result with the schema. */
    public static <T> T read(SparkSession session, String sql, Function<Dataset<Row>, T> reader) {
        return asOneRequest(session, () -> reader.apply(session.sql(sql)));
    }

    /** A command has run by now, so its answer need not be planned and executed like a query. */
    private static List<Row> rowsOf(Dataset<Row> statement) {
        if (!(statement.queryExecution().commandExecuted() instanceof CommandResult answer)) {
            return statement.collectAsList();
        }
        var convert = CatalystTypeConverters.createToScalaConverter(answer.schema());
        return CollectionConverters.asJava(answer.rows()).stream()
                .map(row -> (Row) convert.apply(row))
                .toList();
    }

    /** Does for an embedded session what a gateway does for each of its requests. */
    private static <T> T asOneRequest(SparkSession session, Supplier<T> statement) {
        if (session instanceof org.apache.spark.sql.classic.SparkSession) {
            try (var scope = VersionScope.open(session.sparkContext())) {
                return statement.get();
            }
        }
        return statement.get();
    }
}
