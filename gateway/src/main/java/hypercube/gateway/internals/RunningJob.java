package hypercube.gateway.internals;

import java.util.List;
import org.apache.spark.JobExecutionStatus;
import org.apache.spark.SparkContext;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/**
 * A job as Spark's listeners last heard of it.
 *
 * @param declinedTasks those that were killed, or gave their core back because their work is on another executor
 */
public record RunningJob(int id, String group, int runningTasks, int completedTasks, int declinedTasks) {
    public static List<RunningJob> allOf(SparkContext spark) {
        return CollectionConverters.asJava(spark.statusStore().jobsList(List.of(JobExecutionStatus.RUNNING))).stream()
                .map(job -> new RunningJob(
                        job.jobId(),
                        OptionConverters.toJava(job.jobGroup()).orElse(""),
                        job.numActiveTasks(),
                        job.numCompletedTasks(),
                        job.numKilledTasks()))
                .toList();
    }

    /** Whether it has completed no task, and has none running but those that come only to decline. */
    public boolean hasStoodStillSince(RunningJob earlier) {
        return id == earlier.id
                && completedTasks == earlier.completedTasks
                && (runningTasks == 0 || declinedTasks > earlier.declinedTasks);
    }
}
