package hypercube.gateway.server;

import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.query.ServerContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.slf4j.LoggerFactory;

/** Lets a gateway and its executors into a store on a Kerberos-secured HDFS, which Spark's standalone mode does not. */
public final class KerberosLogin implements SparkPlugin {
    private static final String KEYTAB = "spark.kerberos.keytab";
    private static final String PRINCIPAL = "spark.kerberos.principal";
    private static final String PLUGINS = "spark.plugins";

    /** HDFS lets a token live for a day, unless told otherwise. */
    private static final Duration RENEWAL = Duration.ofHours(1);

    static SparkConf addTo(SparkConf conf) {
        return !conf.contains(KEYTAB)
                ? conf
                : conf.set(PLUGINS, KerberosLogin.class.getName() + "," + conf.get(PLUGINS, ""))
                        .set("spark.hadoop.hadoop.security.authentication", "kerberos");
    }

    @Override
    public DriverPlugin driverPlugin() {
        return new DriverPlugin() {
            @Override
            public Map<String, String> init(SparkContext spark, PluginContext context) {
                logIn(context.conf());
                return Map.of();
            }
        };
    }

    /** Spark runs an executor's tasks as a user who has no ticket, but who may hold tokens. */
    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void init(PluginContext context, Map<String, String> fromDriver) {
                logIn(context.conf());
                var renewal = new Renewal(context.conf());
                renewal.run();
                new Timer("hypercube-kerberos", true).schedule(renewal, RENEWAL.toMillis(), RENEWAL.toMillis());
            }
        };
    }

    private static void logIn(SparkConf conf) {
        try {
            UserGroupInformation.setConfiguration(SparkInternals.hadoopSettings());
            UserGroupInformation.loginUserFromKeytab(conf.get(PRINCIPAL), conf.get(KEYTAB));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Renewal extends TimerTask {
        private final SparkConf conf;

        Renewal(SparkConf conf) {
            this.conf = conf;
        }

        @Override
        public void run() {
            try {
                Credentials tokens =
                        UserGroupInformation.getLoginUser().doAs((PrivilegedExceptionAction<Credentials>) this::fetch);
                UserGroupInformation.getCurrentUser().addCredentials(tokens);
            } catch (IOException | InterruptedException | RuntimeException e) {
                LoggerFactory.getLogger(KerberosLogin.class)
                        .warn("No new token for the store; trying again in an hour", e);
            }
        }

        private Credentials fetch() throws IOException {
            Configuration hadoop = SparkInternals.hadoopSettings();
            var tokens = new Credentials();
            FileSystem store = ServerContext.folder(conf, "data").getFileSystem(hadoop);
            store.addDelegationTokens(null, tokens);
            return tokens;
        }
    }
}
