package hypercube.cluster.config;

import com.sun.management.OperatingSystemMXBean;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import java.lang.management.ManagementFactory;

/** How one machine's cores and memory are divided: the daemons take what they need, and the executor gets the rest. */
public record MachineResources(ClusterSpec spec, Machine machine, Hardware hardware) {
    private static final int MOST_MEBIBYTES_PER_CORE = 3072;
    private static final int LEAST_EXECUTOR_MEBIBYTES = 512;
    /** What a Spark process holds outside its heap: classes, compiled code, threads and network buffers. */
    private static final int SPARK_OVERHEAD_MEBIBYTES = 400;
    /** What a small daemon really occupies, heap and all. */
    private static final int DAEMON_MEBIBYTES = 200;

    public record Hardware(int cores, int mebibytes) {
        public static Hardware here() {
            var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
            return new Hardware(system.getAvailableProcessors(), (int) (system.getTotalMemorySize() >> 20));
        }
    }

    static MachineResources of(NodeContext context) {
        return new MachineResources(context.spec(), context.machine(), Hardware.here());
    }

    public int executorCores() {
        return spec.sizes().workerCores().orElse(hardware.cores());
    }

    /** A ceiling. Only executors, and gateways and NameNodes under load, come near theirs. */
    public int heapMebibytes(DaemonRole role) {
        var sizes = spec.sizes();
        int total = hardware.mebibytes();
        boolean works = spec.with(DaemonRole.WORKER).contains(machine);
        return switch (role) {
            case EXECUTOR -> sizes.workerMebibytes().orElseGet(this::leftOver);
            case GATEWAY -> sizes.gatewayMebibytes().orElse(clamp(works ? total / 5 : total / 2, 1024, 30_000));
            case NAMENODE -> sizes.namenodeMebibytes().orElse(clamp(total / 12, 512, 16_000));
            case MASTER, ZOOKEEPER -> 512 + spec.machines().size();
            case DATANODE -> clamp(total / 32, 384, 4096);
            default -> 256;
        };
    }

    private int leftOver() {
        int daemons = DAEMON_MEBIBYTES / 2
                + spec.rolesOf(machine).stream().mapToInt(this::footprint).sum();
        int system = hardware.mebibytes() / 8;
        int free = hardware.mebibytes() - system - daemons - SPARK_OVERHEAD_MEBIBYTES;
        return clamp(free, LEAST_EXECUTOR_MEBIBYTES, MOST_MEBIBYTES_PER_CORE * executorCores());
    }

    private int footprint(DaemonRole role) {
        return switch (role) {
            case GATEWAY -> heapMebibytes(role) + SPARK_OVERHEAD_MEBIBYTES;
            case NAMENODE -> heapMebibytes(role);
            default -> DAEMON_MEBIBYTES;
        };
    }

    private static int clamp(int value, int least, int most) {
        return Math.max(least, Math.min(value, most));
    }
}
