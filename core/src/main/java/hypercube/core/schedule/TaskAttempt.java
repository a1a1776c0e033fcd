package hypercube.core.schedule;

import java.io.Serializable;

/**
 * Identifies one attempt at one of the join's tasks.
 *
 * @param partition of the output, which all its attempts share
 * @param serial tells attempts apart within one task, which may read several partitions
 * @param execution differs only if another reader asks for the output, and not when a lost output is made again
 */
public record TaskAttempt(int partition, long task, String executor, long execution, long serial)
        implements Serializable {}
