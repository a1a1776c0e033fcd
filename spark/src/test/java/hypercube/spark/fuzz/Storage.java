package hypercube.spark.fuzz;

import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** The kinds of leaf that the engine may find under a join. */
enum Storage {
    VALUES,
    RDD,
    SNAPSHOT,
    CACHED,
    PARQUET;

    /** Scanning a file costs Spark tens of milliseconds however small it is, so files are drawn seldom. */
    static Storage draw(Dice dice) {
        return dice.chance(0.8) ? dice.pick(RDD, SNAPSHOT) : dice.pick(values());
    }

    Dataset<Row> hold(Dataset<Row> rows, int partitions, Path folder) {
        return switch (this) {
            case VALUES -> rows.sparkSession().createDataFrame(rows.collectAsList(), rows.schema());
            case RDD -> rows.coalesce(partitions).localCheckpoint();
            case SNAPSHOT -> Snapshots.hold(rows, partitions);
            case CACHED -> RDD.hold(rows, partitions, folder).cache();
            case PARQUET -> {
                rows.coalesce(partitions).write().parquet(folder.toString());
                yield rows.sparkSession().read().schema(rows.schema()).parquet(folder.toString());
            }
        };
    }
}
