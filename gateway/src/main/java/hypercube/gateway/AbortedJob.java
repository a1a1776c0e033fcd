package hypercube.gateway;

import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.SparkException;

/**
 * Tells whether Spark has given a job up because it kept losing executors. Such a failure has no type, condition or cause, so
 * only the scheduler's own words tell it from a result that is too large. They come before any text of a user's.
 */
final class AbortedJob {
    private static final String ABORTED = "Job aborted due to stage failure: ";

    private AbortedJob() {}

    static boolean hasLostItsWorkers(Throwable failure) {
        String line = StringUtils.substringBefore(String.valueOf(failure.getMessage()), "\n");
        if (failure.getClass() != SparkException.class || !line.startsWith(ABORTED)) {
            return false;
        }
        String reason = line.substring(ABORTED.length());
        if (reason.startsWith("Task ")) {
            // What a task throws as it completes is not among the causes.
            return Stream.of(
                            "ExecutorLostFailure",
                            "org.apache.spark.util.TaskCompletionListenerException: [WORKERS_LOST]")
                    .anyMatch(StringUtils.substringAfter(reason, "): ")::startsWith);
        }
        return Stream.of(
                        "ResultStage ",
                        "ShuffleMapStage ",
                        "rollback failed due to: ",
                        "A shuffle map stage with indeterminate output",
                        "Master removed our application")
                .anyMatch(reason::startsWith);
    }
}
