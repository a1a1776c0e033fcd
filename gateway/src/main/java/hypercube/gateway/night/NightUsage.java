package hypercube.gateway.night;

/**
 * What the engine has used while a night ran. Only the wait for the layout is the night's alone.
 *
 * @param cores the most that the executors have had
 * @param sparkTasks those that Spark's scheduler has launched
 * @param layoutSeconds the time in which the night's layout was being designed, or a query of the night waited for it
 */
public record NightUsage(
        double executorCpuSeconds, int cores, double gatewayCpuSeconds, long sparkTasks, double layoutSeconds) {
    public static final NightUsage NONE = new NightUsage(0, 0, 0, 0, 0);

    NightUsage plus(NightUsage other) {
        return new NightUsage(
                executorCpuSeconds + other.executorCpuSeconds,
                Math.max(cores, other.cores),
                gatewayCpuSeconds + other.gatewayCpuSeconds,
                sparkTasks + other.sparkTasks,
                layoutSeconds + other.layoutSeconds);
    }

    /** The difference of two readings of the engine's counters, with the cores of this one. */
    public NightUsage since(NightUsage earlier) {
        return new NightUsage(
                executorCpuSeconds - earlier.executorCpuSeconds,
                cores,
                gatewayCpuSeconds - earlier.gatewayCpuSeconds,
                sparkTasks - earlier.sparkTasks,
                layoutSeconds - earlier.layoutSeconds);
    }
}
