package hypercube.gateway.result;

import java.io.IOException;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SQLExecution;
import scala.Option;

/** Runs a query as one SQL execution, and gathers one reply from each of its last stage's tasks. */
final class Job {
    interface Task<T> extends Serializable {
        T run(Iterator<InternalRow> rows, int tasks) throws IOException;
    }

    private Job() {}

    /** The replies are in the result's order, and come from exactly one attempt of each task. */
    static <T> List<T> run(Dataset<?> query, Task<T> task) {
        var execution = query.queryExecution();
        return SQLExecution.withNewExecutionId(execution, Option.apply("hypercube"), () -> {
            JavaRDD<InternalRow> rows = execution.toRdd().toJavaRDD();
            int tasks = rows.getNumPartitions();
            return rows.mapPartitions(part -> List.of(task.run(part, tasks)).iterator())
                    .collect();
        });
    }
}
