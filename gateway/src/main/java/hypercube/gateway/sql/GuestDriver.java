package hypercube.gateway.sql;

import hypercube.gateway.GatewaySetting;
import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.query.HostExecutors;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.HypercubeExtension;
import hypercube.spark.fixes.SparkFixesExtension;
import hypercube.spark.foreign.ForeignTablesExtension;
import hypercube.spark.sweep.Sweep;
import hypercube.store.catalog.OneVersionExtension;
import hypercube.store.catalog.VersionCatalog;
import java.lang.ref.WeakReference;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Does in a driver that a site has started what {@link DriverSettings} does for one of ours. It leaves the site's default
 * catalog, shuffle and plugins alone, and starts nothing until the first of our statements comes.
 */
public final class GuestDriver {
    private static WeakReference<SparkContext> served = new WeakReference<>(null);

    private GuestDriver() {}

    public static void install(SparkSessionExtensions extensions) {
        new OneVersionExtension().apply(extensions);
        new StoredFunctionsExtension().apply(extensions);
        new ForeignTablesExtension().apply(extensions);
        new HypercubeExtension().apply(extensions);
        new SparkFixesExtension().apply(extensions);
        extensions.injectResolutionRule(session -> new Sweep.Expand());
        VariantGuard.install(extensions);
        ResultFunctions.install(extensions, GuestDriver::serve);
        extensions.injectParser((session, parser) -> new GuestParser((SparkSession) session, parser));
        extensions.injectHintResolutionRule(session -> new ProcedureNameRule());
        extensions.injectPlanNormalizationRule(session -> new LocalProcedureResultRule());
    }

    /** Makes our procedures ready for the session. */
    static synchronized void serve(SparkSession session) {
        SparkContext spark = session.sparkContext();
        SQLConf settings = session.sessionState().conf();
        String store = SparkInternals.setIfMissing(spark, GatewaySetting.STORE.key(), defaultStore(settings));
        if (served.get() != spark) {
            ServerContext.open(spark, new HostExecutors(spark), Optional.empty());
            served = new WeakReference<>(spark);
        }
        VersionCatalog.settings(store, GatewayCatalog.class).forEach((name, value) -> {
            if (!name.equals(SQLConf.DEFAULT_CATALOG().key())) {
                settings.setConfString(name, value);
            }
        });
    }

    static synchronized boolean serves(SparkSession session) {
        return served.get() == session.sparkContext();
    }

    /** A store cannot lie in an object store, as the warehouse may. */
    private static String defaultStore(SQLConf settings) {
        var warehouse = new Path(settings.warehousePath());
        boolean renames = String.valueOf(warehouse.toUri().getScheme()).matches("null|file|hdfs");
        return new Path(renames ? warehouse : new Path(System.getProperty("user.dir")), "_hypercube").toString();
    }
}
