package hypercube.gateway.heartbeat;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Has Spark start a {@link Heartbeater} on every executor, and the {@link FailureDetector} on the gateway. */
public final class HeartbeatPlugin implements SparkPlugin {
    @Override
    public DriverPlugin driverPlugin() {
        return new FailureDetector();
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new Heartbeater();
    }
}
