package hypercube.gateway.server;

import hypercube.gateway.GatewayExitCode;
import hypercube.gateway.access.UserRegistry;
import hypercube.gateway.executors.ExecutorPool;
import hypercube.gateway.internals.WebTab;
import hypercube.gateway.page.RecentQueries;
import hypercube.gateway.query.AvailableExecutors;
import hypercube.gateway.query.RequestPlanningLimit;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.sql.DriverSettings;
import hypercube.gateway.watchdog.Watchdog;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.error.CodedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.classic.SparkSession;
import scala.runtime.BoxedUnit;

/** A gateway's process: a Spark driver with our extensions, which serves Spark Connect until the driver stops. */
public final class GatewayServer {
    private GatewayServer() {}

    /** @param args one file of Spark's settings and ours, as Java properties */
    public static void main(String[] args) {
        try {
            SparkContext spark = start(read(Path.of(args[0])));
            while (!spark.isStopped()) {
                Thread.sleep(500);
            }
        } catch (Throwable thrown) {
            thrown.printStackTrace();
            // Its supervisor quotes the last complaint in the log.
            String cause = CodedException.in(thrown)
                    .map(CodedException::reason)
                    .orElse(ExceptionUtils.getRootCauseMessage(thrown));
            System.err.println("Error: the gateway cannot start: " + cause);
        }
        // A driver cannot be started twice, and its shutdown hooks may wait for a cluster that it has lost.
        Runtime.getRuntime().halt(GatewayExitCode.STOPPED);
    }

    private static SparkContext start(SparkConf conf) throws Exception {
        Optional<String> adminToken = SecuritySettings.apply(conf);
        DriverSettings.addTo(ServerSettings.addTo(KerberosLogin.addTo(conf)));
        var pool = new ExecutorPool(conf);

        SparkContext spark = SparkSession.builder()
                .config(conf.setIfMissing("spark.app.name", "hypercube"))
                .withExtensions(extensions -> {
                    extensions.injectPlanNormalizationRule(
                            session -> new PlainQueryInterceptor((SparkSession) session));
                    extensions.injectHintResolutionRule(session -> new RequestPlanningLimit(session.sparkContext()));
                    if (adminToken.isPresent()) {
                        SecuritySettings.guardPlans(extensions);
                    }
                    return BoxedUnit.UNIT;
                })
                .getOrCreate()
                .sparkContext();
        ServerContext serverContext = ServerContext.open(
                spark,
                spark.isLocal() ? new AvailableExecutors.Local(spark.defaultParallelism()) : pool,
                adminToken.map(token -> new UserRegistry(ServerContext.folder(conf, "users"), token)));
        if (!spark.isLocal()) {
            pool.start(spark, serverContext);
        }
        WebTab.attach(spark, () -> RecentQueries.html(serverContext.queries().all()));
        ConnectServer.start(spark, serverContext);
        var watchdog = Watchdog.start(spark, serverContext);
        var warm = new AtomicBoolean();
        StatusServer.start(serverContext, pool::demand, () -> {
            if (!warm.get()) {
                return Optional.of("it is opening the store");
            } else if (!spark.isLocal() && pool.awaitsFirstExecutor()) {
                return Optional.of("no executor has started yet");
            }
            return serverContext.contact().whyNotReady().or(watchdog::whyNotReady);
        });
        SparkSession session = SparkSession.active().newSession();
        warmUp(session);
        serverContext.watchContact(VersionCatalog.of(session).store()::requireReachable);
        warm.set(true);
        return spark;
    }

    /**
     * Shows that the store can be reached and a statement planned. The first also takes seconds to load Spark's
     * classes; let it not be a client's that has just failed over.
     */
    private static void warmUp(SparkSession session) {
        session.conf().set(ServerContext.CALLER, "admin");
        VersionCatalog.of(session).store().requireReachable();
        session.sql("CALL check('SELECT count(*) FROM range(1) a JOIN range(1) b USING (id)')")
                .collect();
    }

    private static SparkConf read(Path file) throws Exception {
        var properties = new Properties();
        try (var in = Files.newBufferedReader(file)) {
            properties.load(in);
        }
        var conf = new SparkConf();
        properties.forEach((key, value) -> conf.set((String) key, (String) value));
        return conf;
    }
}
