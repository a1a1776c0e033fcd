package hypercube.core.schedule;

import java.util.List;

/**
 * One measurement of the cluster. An executor that did not answer is left out.
 *
 * @param driverLoad how busy the driver's machine is, from 0 to 1
 * @param runningTasks the slots that are taken
 * @param finishedTasks all that have succeeded so far
 */
public record ClusterReading(List<OfExecutor> executors, double driverLoad, int runningTasks, long finishedTasks) {
    /**
     * @param ownLoad its process's CPU time over its cores' time, since the last measurement
     * @param machineLoad how busy its whole machine is, from 0 to 1
     * @param cellBytes the memory that cells may hold there, beside the layouts
     * @param disk equal for executors that share their scratch disk
     */
    public record OfExecutor(
            String executor, double ownLoad, double machineLoad, long cellBytes, String disk, long freeBytes) {
        double load() {
            return Math.max(ownLoad, machineLoad);
        }
    }

    /**
     * The executors that have clearly more CPU time to spare than the mean. Processors differ, and every executor has an
     * equal part of each reduction, so work that could go anywhere should go to these.
     */
    public List<String> leastBusy() {
        double mean = meanLoad();
        return executors.stream()
                .filter(one -> one.load() < mean - 0.03)
                .map(OfExecutor::executor)
                .toList();
    }

    /** How much of the executors' cores the engine itself uses. */
    double ownLoad() {
        return executors.stream().mapToDouble(OfExecutor::ownLoad).average().orElse(0);
    }

    /** How close the executors or the driver are to having no CPU time left, whoever uses it. */
    double saturation() {
        return Math.max(meanLoad(), driverLoad);
    }

    private double meanLoad() {
        return executors.stream().mapToDouble(OfExecutor::load).average().orElse(0);
    }

    long cellBytes() {
        return executors.stream().mapToLong(OfExecutor::cellBytes).sum();
    }
}
