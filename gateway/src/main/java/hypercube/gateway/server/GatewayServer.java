package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.gateway.GatewayExitCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.UserRegistry;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.internals.WebTab;
import hypercube.gateway.leadership.Election;
import hypercube.gateway.leadership.Leadership;
import hypercube.gateway.page.RecentQueries;
import hypercube.gateway.query.AvailableExecutors;
import hypercube.gateway.query.RequestPlanningLimit;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.sql.DriverSettings;
import hypercube.gateway.sql.GatewayNights;
import hypercube.gateway.warmup.GatewayWarmUp;
import hypercube.gateway.watchdog.Watchdog;
import hypercube.spark.limits.BudgetGatheredRows;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.disk.StoreDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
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
        Election.prepare(conf);

        SparkContext spark = SparkSession.builder()
                .config(conf.setIfMissing("spark.app.name", "hypercube"))
                .withExtensions(extensions -> {
                    extensions.injectPlanNormalizationRule(
                            session -> new PlainQueryInterceptor((SparkSession) session));
                    extensions.injectHintResolutionRule(session -> new RequestPlanningLimit(session.sparkContext()));
                    extensions.injectColumnar(session ->
                            new BudgetGatheredRows(() -> ConnectExecution.gatherBudget(session.sparkContext())));
                    if (adminToken.isPresent()) {
                        SecuritySettings.guardPlans(extensions);
                    }
                    return BoxedUnit.UNIT;
                })
                .getOrCreate()
                .sparkContext();
        Optional<Election> election = Election.of(spark);
        Leadership leadership = election.map(Election::leadership).orElseGet(Leadership::sole);
        // That frees the executors and ends every session. The supervisor starts a new process, which stands by.
        leadership.whenDeposed(() -> Runtime.getRuntime().halt(GatewayExitCode.STOPPED));
        var executors = new ClusterExecutors(spark);
        ServerContext serverContext = ServerContext.open(
                spark,
                leadership,
                spark.isLocal() ? new AvailableExecutors.Local(spark.defaultParallelism()) : executors,
                adminToken.map(token -> new UserRegistry(ServerContext.folder(conf, "users"), token)));
        if (!spark.isLocal()) {
            leadership.whenActive(epoch -> executors.acquire());
        }
        Runnable stand = () -> election.ifPresent(joined -> joined.start(spark, serverContext::canTakeOver));
        boolean isPreferred = Boolean.parseBoolean(GatewaySetting.PREFERRED.text(conf));
        if (isPreferred) {
            stand.run();
        }
        var warmUp = new GatewayWarmUp(serverContext, SparkSession.active());
        warmUp.start();
        WebTab.attach(spark, () -> RecentQueries.html(serverContext.queries().all()));
        GatewayNights.serve(serverContext, SparkSession.active());
        var takeover = new Takeover(election);
        ConnectServer.start(spark, serverContext, takeover::isDone);
        var watchdog = Watchdog.start(spark, serverContext);
        var warm = new AtomicBoolean();
        var store = new CompletableFuture<Store>();
        var damage = new StoreDamage();
        StatusServer.start(serverContext, new StoreMetrics(store), damage, () -> {
            if (!warm.get()) {
                return Optional.of("it is opening the store");
            } else if (leadership.leader().isEmpty()) {
                return Optional.of("ZooKeeper has not said which gateway is active");
            } else if (leadership.isActive() && !takeover.isDone()) {
                return Optional.of("it is taking the store over");
            } else if (!spark.isLocal() && leadership.isActive() && !executors.hasHadAny()) {
                return Optional.of("no executor has started yet");
            }
            return serverContext.contact().whyNotReady().or(watchdog::whyNotReady);
        });
        SparkSession session = SparkSession.active().newSession();
        requireWorking(session);
        if (!isPreferred) {
            stand.run();
        }
        store.complete(VersionCatalog.of(session).store());
        damage.lookAt(store.join());
        serverContext.watchContact(() -> {
            store.join().requireReachable();
            damage.lookInBackgroundAt(store.join());
        });
        StoreDisk disk = StoreDisk.at(GatewaySetting.STORE.text(serverContext.conf()), SparkInternals.hadoopSettings());
        leadership.whenActive(epoch -> takeover.carryOut(store.join(), disk, epoch));
        warm.set(true);
        leadership.whenActive(epoch -> serverContext.layoutFollower().start(session));
        warmUp.storeOpened(store.join());
        return spark;
    }

    /**
     * Shows that the store can be reached and a statement planned. The first also takes seconds to load Spark's
     * classes; let it not be a client's that has just failed over.
     */
    private static void requireWorking(SparkSession session) {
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
