package hypercube.gateway.query;

import hypercube.spark.Hypercube;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaSparkStatusTracker;

/** How far work outside the cube has come, such as a load or Spark's own joins. Nobody knows how many stages will follow. */
record StageProgress(SparkContext spark, String jobGroup) {
    /** @param number counts the stages begun, from 1 */
    record Stage(int number, double fraction) {}

    /** One of Spark's stages, or a wide job. */
    private record Begun(long millis, int finished, int all) {}

    /** Empty before the first. */
    Optional<Stage> latest() {
        var tracker = new JavaSparkStatusTracker(spark);
        Stream<Begun> inTasks = IntStream.of(tracker.getJobIdsForGroup(jobGroup))
                .mapToObj(tracker::getJobInfo)
                .filter(Objects::nonNull)
                .flatMapToInt(job -> IntStream.of(job.stageIds()))
                .distinct()
                .mapToObj(tracker::getStageInfo)
                .filter(stage -> stage != null && stage.submissionTime() > 0)
                .map(stage -> new Begun(stage.submissionTime(), stage.numCompletedTasks(), stage.numTasks()));
        Stream<Begun> inLanes = Hypercube.wideJobs(spark).stream()
                .filter(job -> job.group().equals(jobGroup))
                .map(job -> new Begun(job.beganMillis(), job.finishedLanes(), job.partitions()));
        List<Begun> begun = Stream.concat(inTasks, inLanes).toList();
        return begun.stream()
                .max(Comparator.comparing(Begun::millis))
                .map(stage -> new Stage(begun.size(), (double) stage.finished() / Math.max(1, stage.all())));
    }
}
