package hypercube.testing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Delays random stages in a shaken run. Adaptive execution may choose another plan when stages end in another order. */
public final class SlowStagesPlugin implements SparkPlugin, ExecutorPlugin {
    private static final long[] DELAY_MILLIS = {0, 0, 0, 0, 0, 30, 100, 400};

    private final Map<Integer, Long> startNanosByStage = new ConcurrentHashMap<>();

    @Override
    public DriverPlugin driverPlugin() {
        return null;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return this;
    }

    @Override
    public void onTaskStart() {
        long startNanos = startNanosByStage.computeIfAbsent(TaskContext.get().stageId(), stage -> drawStartNanos());
        LockSupport.parkNanos(startNanos - System.nanoTime());
    }

    private static long drawStartNanos() {
        long delayMillis = DELAY_MILLIS[ThreadLocalRandom.current().nextInt(DELAY_MILLIS.length)];
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }
}
