package hypercube.core.schedule;

import java.util.Map;

/**
 * What one round of a join needs, from its map stage to its last slice.
 *
 * @param tasks how many it will have
 * @param workNanos the forecast CPU time of its join
 * @param cellBytes the memory that its largest cell takes while a task works on it
 * @param scratchBytes by executor
 * @param isForecast whether the scratch space is only a generous forecast. No round waits or is refused for that
 * @param isInBatch whether its query belongs to a batch, so that nobody is waiting for this very answer
 */
public record RoundDemand(
        int tasks,
        double workNanos,
        int cells,
        long cellBytes,
        Map<String, Long> scratchBytes,
        boolean isForecast,
        boolean isInBatch) {}
