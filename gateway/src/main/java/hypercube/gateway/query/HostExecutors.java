package hypercube.gateway.query;

import org.apache.spark.SparkContext;
import org.apache.spark.sql.hypercube.SparkSchedulerState;

/**
 * The executors of a site's own Spark, whose cluster manager brings them and takes them away. No query is held back for
 * want of them, since dynamic allocation starts executors only for tasks that are waiting.
 */
public record HostExecutors(SparkContext spark) implements AvailableExecutors {
    @Override
    public int held() {
        return Math.max(1, new SparkSchedulerState(spark).executors().size());
    }

    @Override
    public boolean settled() {
        return true;
    }

    @Override
    public int machines() {
        return held();
    }

    @Override
    public int cores() {
        return new SparkSchedulerState(spark).slots();
    }
}
