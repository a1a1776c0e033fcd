package hypercube.core.round;

import java.io.Serializable;

/**
 * One try at one of the join's tasks.
 *
 * @param seat the task's partition, which all its attempts share
 * @param serial tells attempts apart within one task, which may read several partitions
 * @param stage differs only if the join's output is asked for a second time
 */
public record Attempt(int seat, long task, String executor, int stage, long serial) implements Serializable {}
