package hypercube.gateway.query;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.SparkStageInfo;
import org.apache.spark.api.java.JavaSparkStatusTracker;

/** How far work outside the cube has come, such as a load or Spark's own joins. Nobody knows how many stages will follow. */
record StageProgress(JavaSparkStatusTracker tracker, String jobGroup) {
    /** @param number counts the stages begun, from 1 */
    record Stage(int number, double fraction) {}

    /** Empty before the first. */
    Optional<Stage> latest() {
        List<SparkStageInfo> begun = IntStream.of(tracker.getJobIdsForGroup(jobGroup))
                .mapToObj(tracker::getJobInfo)
                .filter(Objects::nonNull)
                .flatMapToInt(job -> IntStream.of(job.stageIds()))
                .distinct()
                .mapToObj(tracker::getStageInfo)
                .filter(stage -> stage != null && stage.submissionTime() > 0)
                .toList();
        return begun.stream()
                .max(Comparator.comparing(SparkStageInfo::submissionTime))
                .map(stage ->
                        new Stage(begun.size(), (double) stage.numCompletedTasks() / Math.max(1, stage.numTasks())));
    }
}
