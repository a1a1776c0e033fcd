package hypercube.gateway.internals;

import java.util.List;
import java.util.concurrent.CompletionStage;
import org.apache.spark.SparkContext;
import org.apache.spark.resource.ResourceProfile;
import org.apache.spark.scheduler.ExecutorProcessLost;
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.RemoveExecutor;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.apache.spark.sql.hypercube.WithdrawnExecutors;
import scala.Option;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.FutureConverters;

/** This driver's dealings with its executors, and with Spark's standalone master, which starts and stops them. */
public record SparkMasterClient(SparkContext spark) {
    /** False while the driver is still starting. */
    public boolean isThere() {
        return spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend;
    }

    public List<String> executors() {
        return CollectionConverters.asJava(backend().getExecutorIds());
    }

    /** A line for each, as Spark's listeners last heard of it. That needs none of the scheduler's locks. */
    public List<String> describeExecutors() {
        return CollectionConverters.asJava(spark.statusStore().executorList(true)).stream()
                .map(executor -> "%s at %s: %d tasks running on %d cores"
                        .formatted(executor.id(), executor.hostPort(), executor.activeTasks(), executor.totalCores()))
                .toList();
    }

    public boolean hasJobs() {
        return spark.dagScheduler().activeJobs().nonEmpty();
    }

    public int cores() {
        return backend().totalCoreCount().get();
    }

    /** Stops no executor, but has no more than this many started. It does not wait for the master's answer. */
    public void limit(int executors) {
        ResourceProfile profile = spark.resourceProfileManager().defaultResourceProfile();
        backend().doRequestTotalExecutors(new Map.Map1<>(profile, executors));
    }

    /**
     * Whether the leading master knows this driver. It is asked to kill no executor, since that changes nothing. Asking
     * does not wait, so a master that has gone does not delay the question to its successor.
     */
    public CompletionStage<Boolean> isKnownToMaster() {
        var none = CollectionConverters.asScala(List.<String>of()).toList();
        return FutureConverters.asJava(backend().doKillExecutors(none)).thenApply(Boolean.TRUE::equals);
    }

    /** This driver counts it as lost at once, whether or not the master can be reached. */
    public void giveUp(String executor, String why) {
        backend()
                .driverEndpoint()
                .send(new RemoveExecutor(executor, new ExecutorProcessLost(why, Option.empty(), false)));
    }

    /** The executor counts as lost, but stays alive. False if it was withdrawn before, or if too many are. */
    public boolean withdraw(String executor, String why) {
        return WithdrawnExecutors.add(spark, executor, why);
    }

    public void replaceWithdrawn(String executor) {
        WithdrawnExecutors.replace(spark, executor);
    }

    public void kill(String executor) {
        backend()
                .doKillExecutors(CollectionConverters.asScala(List.of(executor)).toList());
    }

    private CoarseGrainedSchedulerBackend backend() {
        return (CoarseGrainedSchedulerBackend) spark.schedulerBackend();
    }
}
