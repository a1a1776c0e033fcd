package hypercube.core.schedule.slices;

import java.io.Serializable;

/**
 * Identifies one attempt at one partition of the join's output. An attempt joins on one executor, which is usually its
 * task's. A <i>remote</i> attempt joins on another, and sends its rows to the task.
 *
 * @param partition of the output, which all its attempts share
 * @param taskExecutor where the task runs
 * @param executor where the attempt fetches and joins
 * @param execution differs only if another reader asks for the output, and not when a lost output is made again
 * @param serial tells attempts apart within one task, which may move, and may read several partitions
 * @param mayMove false if the task has found that it cannot join anywhere else
 */
public record TaskAttempt(
        int partition, long task, String taskExecutor, String executor, long execution, long serial, boolean mayMove)
        implements Serializable {

    public boolean isRemote() {
        return !executor.equals(taskExecutor);
    }
}
