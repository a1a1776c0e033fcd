package hypercube.gateway.warmup;

import com.sun.management.OperatingSystemMXBean;
import hypercube.gateway.BackgroundThreads;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.slf4j.LoggerFactory;

/** Has a new executor fetch its {@link HeapPages} in the background, unless it shares its machine with other executors. */
public final class HeapTouchPlugin implements SparkPlugin {
    /** The executors of a local cluster each have less of the machine's memory, and may never need it. */
    private static final double PART_OF_A_SOLE_EXECUTOR = 1 / 3.0;

    /** Heaps may promise more than the machine has. Pages that nobody needs yet must not get a process killed. */
    private static final double PART_LEFT_FREE = 1 / 16.0;

    /** The machine's other processes start at the same time, and have yet to grow, as has the rest of this one. */
    private static final long LEAST_BYTES_LEFT_FREE = 2L << 30;

    @Override
    public DriverPlugin driverPlugin() {
        return null;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void init(PluginContext context, Map<String, String> extra) {
                BackgroundThreads.run(HeapTouchPlugin::touch);
            }
        };
    }

    static boolean hasRoom(long freeBytes, long totalBytes) {
        return freeBytes > Math.max(LEAST_BYTES_LEFT_FREE, PART_LEFT_FREE * totalBytes);
    }

    private static void touch() {
        try {
            var machine = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
            if (Runtime.getRuntime().maxMemory() > PART_OF_A_SOLE_EXECUTOR * machine.getTotalMemorySize()) {
                HeapPages.populate(() -> hasRoom(machine.getFreeMemorySize(), machine.getTotalMemorySize()));
            }
        } catch (Exception | LinkageError failure) {
            LoggerFactory.getLogger(HeapTouchPlugin.class)
                    .warn("The heap gets its pages only as they are used: {}", failure.toString());
        }
    }
}
