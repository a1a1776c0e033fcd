package hypercube.gateway.internals;

import java.util.List;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;

/** This driver's dealings with Spark's standalone master, which starts and stops executors. */
public record Master(SparkContext spark) {
    public List<String> executors() {
        return CollectionConverters.asJava(backend().getExecutorIds());
    }

    public int cores() {
        return backend().totalCoreCount().get();
    }

    /** Stops no executor, but starts no more than this many. Returns whether the master has heard. */
    public boolean limit(int executors) {
        return spark.requestTotalExecutors(executors, 0, Map$.MODULE$.empty());
    }

    public void release(List<String> executors) {
        ExecutorAllocationClient client = backend();
        client.killExecutors(CollectionConverters.asScala(executors).toList(), false, false, true);
    }

    private CoarseGrainedSchedulerBackend backend() {
        return (CoarseGrainedSchedulerBackend) spark.schedulerBackend();
    }
}
