package hypercube.core.schedule;

import java.util.List;
import java.util.Map;

/**
 * One measurement of the cluster.
 *
 * @param executors those that have answered
 * @param machines all executors, whether or not they have answered
 * @param cores the slots of all executors
 * @param driverLoad how busy the driver's cores are, or its busiest scheduler thread if that is busier, from 0 to 1
 * @param tasksByQuery the running tasks, by the id of their query's lease. Those without one are under the empty text
 * @param finishedTasks all that have succeeded so far
 */
public record ClusterReading(
        List<OfExecutor> executors,
        int machines,
        int cores,
        double driverLoad,
        Map<String, Integer> tasksByQuery,
        long finishedTasks) {
    static final ClusterReading NONE = new ClusterReading(List.of(), 1, 1, 0, Map.of(), 0);

    /**
     * @param load its process's CPU time over its cores' time, since the last measurement
     * @param cellBytes the memory that cells may hold there, beside the layouts
     * @param disk equal for executors that share their scratch disk
     */
    public record OfExecutor(String executor, double load, long cellBytes, String disk, long freeBytes) {}

    double load() {
        return executors.stream().mapToDouble(OfExecutor::load).average().orElse(0);
    }

    /** How close the executors or the driver are to their limit. */
    double saturation() {
        return Math.max(load(), driverLoad);
    }

    int runningTasks() {
        return tasksByQuery.values().stream().mapToInt(Integer::intValue).sum();
    }

    int tasksOf(ScheduledQuery query) {
        return tasksByQuery.getOrDefault(query.id, 0);
    }

    long cellBytes() {
        return executors.stream().mapToLong(OfExecutor::cellBytes).sum();
    }
}
