package hypercube.gateway.pulse;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Has Spark start a {@link Pulse} on every executor, and the {@link RollCall} on the gateway. */
public final class PulsePlugin implements SparkPlugin {
    @Override
    public DriverPlugin driverPlugin() {
        return new RollCall();
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new Pulse();
    }
}
