package hypercube.gateway.server;

import hypercube.gateway.heartbeat.HeartbeatPlugin;
import hypercube.gateway.internals.ConnectService;
import hypercube.gateway.internals.ExecutorRackMapper;
import hypercube.gateway.topology.RackTable;
import hypercube.gateway.warmup.HeapTouchPlugin;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.hypercube.OtherRacksFirst;

/** Where a gateway departs from Spark's defaults, unless its file says otherwise. */
final class ServerSettings {
    private static final Map<String, String> TIME_OUTS = Map.of(
            // Spark would judge silence by a clock that may jump. The FailureDetector does it instead.
            "spark.storage.blockManagerHeartbeatTimeoutMs", "36500d",
            "spark.network.timeout", "30s",
            "spark.shuffle.io.connectionTimeout", "12s",
            "spark.shuffle.io.connectionCreationTimeout", "4s",
            "spark.shuffle.io.maxRetries", "1",
            "spark.shuffle.io.retryWait", "1s",
            "spark.task.maxFailures", "8",
            "spark.stage.maxConsecutiveAttempts", "8");

    private static final Map<String, String> CONNECT = Map.of(
            // Every request is planned afresh, and arrives where the interceptor can read it. The cache would save
            // analysing a DataFrame again, a gain that we have not measured, but a cached plan reads an earlier
            // version. Never turn it on; see journal/decisions/one-version-per-request.md.
            "spark.connect.session.planCache.enabled", "false",
            "spark.connect.session.planCompression.threshold", "-1",
            "spark.sql.session.localRelationCacheThreshold", String.valueOf(64 << 20),
            "spark.sql.connect.serverStacktrace.enabled", "false",
            // Spark drops a response that its client has not confirmed once so much more has been sent. A connection
            // that breaks may have had far more under way than the default of 10 MiB.
            "spark.connect.execute.reattachable.observerRetryBufferSize", "256m",
            "spark.connect.session.inactiveOperations.cacheExpiration", "2min");

    private ServerSettings() {}

    static SparkConf addTo(SparkConf conf) {
        TIME_OUTS.forEach(conf::setIfMissing);
        CONNECT.forEach(conf::setIfMissing);
        if (!conf.get("spark.master", "local").startsWith("local")) {
            String plugins = HeartbeatPlugin.class.getName() + "," + HeapTouchPlugin.class.getName();
            conf.set("spark.plugins", plugins + "," + conf.get("spark.plugins", ""));
        }
        if (System.getProperty(RackTable.PROPERTY) != null) {
            conf.setIfMissing("spark.storage.replication.topologyMapper", ExecutorRackMapper.class.getName());
            conf.setIfMissing("spark.storage.replication.policy", OtherRacksFirst.class.getName());
        }
        // Spark would count an executor that has hung up as alive for 5 s, in the hope of hearing why it died.
        return ConnectService.hideListener(conf)
                .setIfMissing("spark.standalone.executorRemoveDelayOnDisconnection", "200ms")
                .setIfMissing("spark.log.level", "WARN");
    }
}
