package hypercube.spark.night;

/**
 * How far a batch has come, for whoever follows it.
 *
 * @param checked how many queries have been checked. None runs before all are
 * @param forecastEpochMillis when it will end at its present pace; null until a query has ended
 */
public record BatchProgress(
        long queries, long checked, long complete, long failed, Long forecastEpochMillis, Long deadlineEpochMillis) {}
