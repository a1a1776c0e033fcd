package hypercube.gateway.heartbeat;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.LongAdder;

/**
 * The CPU time of all the executors' processes that this gateway has had. Each heartbeat brings what its executor has
 * used since the one before, so counting takes no message of its own, and a lost executor counts until its last beat.
 */
public final class ExecutorCpuCounter {
    /** Spark creates the plugin that hears the beats by class name, and a JVM has one driver at a time. */
    private static final LongAdder HEARD_NANOS = new LongAdder();

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private ExecutorCpuCounter() {}

    /** @param isLocal whether Spark runs its tasks in this process, which is then the only executor */
    public static double seconds(boolean isLocal) {
        return (isLocal ? nanosOfThisProcess() : HEARD_NANOS.sum()) / 1e9;
    }

    static void add(long nanos) {
        HEARD_NANOS.add(nanos);
    }

    public static long nanosOfThisProcess() {
        return SYSTEM.getProcessCpuTime();
    }
}
