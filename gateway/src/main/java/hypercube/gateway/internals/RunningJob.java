package hypercube.gateway.internals;

import hypercube.spark.Hypercube;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.JobExecutionStatus;
import org.apache.spark.SparkContext;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/**
 * A job as Spark's listeners last heard of it, or a wide job, whose lanes count as tasks.
 *
 * @param id negative for a wide job
 * @param declinedTasks those that were killed, or gave their core back because their work is on another executor
 */
public record RunningJob(int id, String group, int runningTasks, int completedTasks, int declinedTasks) {
    public static List<RunningJob> allOf(SparkContext spark) {
        Stream<RunningJob> inLanes = Hypercube.wideJobs(spark).stream()
                .filter(job -> !job.hasEnded())
                .map(job -> new RunningJob(-1 - job.id(), job.group(), job.runningLanes(), job.finishedLanes(), 0));
        Stream<RunningJob> inTasks =
                CollectionConverters.asJava(spark.statusStore().jobsList(List.of(JobExecutionStatus.RUNNING))).stream()
                        .map(job -> new RunningJob(
                                job.jobId(),
                                OptionConverters.toJava(job.jobGroup()).orElse(""),
                                job.numActiveTasks(),
                                job.numCompletedTasks(),
                                job.numKilledTasks()));
        return Stream.concat(inTasks, inLanes).toList();
    }

    /** Whether it has completed no task, and has none running but those that come only to decline. */
    public boolean hasStoodStillSince(RunningJob earlier) {
        return id == earlier.id
                && completedTasks == earlier.completedTasks
                && (runningTasks == 0 || declinedTasks > earlier.declinedTasks);
    }
}
