package hypercube.spark;

import static org.junit.jupiter.api.Assertions.fail;

import hypercube.spark.layout.ClusterLayout;
import hypercube.spark.layout.LayoutCache;
import org.apache.spark.sql.SparkSession;

/** The layout that a session's batch has chosen. A query of the batch must have been planned. */
final class BatchLayouts {
    private BatchLayouts() {}

    static ClusterLayout of(SparkSession spark) {
        var batch = LayoutCache.of(spark.sparkContext())
                .batchOf((org.apache.spark.sql.classic.SparkSession) spark)
                .get();
        return batch.layout(joins -> fail("The batch has chosen no layout"))
                .toOption()
                .get();
    }

    /** As the loss of any executor does. */
    static void lose(SparkSession spark) {
        of(spark).ready().get().lose("An executor was lost");
    }
}
