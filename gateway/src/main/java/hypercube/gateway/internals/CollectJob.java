package hypercube.gateway.internals;

import hypercube.spark.limits.GatherBudget;
import hypercube.spark.runtime.wide.WideJobs;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.InterruptibleIterator;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SQLExecution;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag$;
import scala.runtime.AbstractFunction2;

/** Runs a query as one SQL execution, and gathers one reply from each of its last stage's tasks. */
public final class CollectJob {
    /** Replies from lanes are not counted by {@link BudgetedResultGetter}. Those of files and previews stay below this. */
    private static final long UNBUDGETED_BYTES = 20 << 20;

    public interface Task<T> extends Serializable {
        T run(Iterator<InternalRow> rows, int tasks) throws IOException;
    }

    private final RDD<InternalRow> rows;

    private CollectJob(RDD<InternalRow> rows) {
        this.rows = rows;
    }

    /** The replies are in the result's order, and come from exactly one attempt of each task. */
    public static <T> List<T> run(Dataset<?> query, Task<T> task) {
        return within(query, job -> job.repliesOf(job.partitions(), task));
    }

    /** For a caller that may have to ask for a partition again. */
    public static <R> R within(Dataset<?> query, Function<CollectJob, R> work) {
        var execution = query.queryExecution();
        return SQLExecution.withNewExecutionId(
                execution, Option.apply("hypercube"), () -> work.apply(new CollectJob(execution.toRdd())));
    }

    public List<Integer> partitions() {
        return IntStream.range(0, rows.getNumPartitions()).boxed().toList();
    }

    @SuppressWarnings("unchecked")
    public <T> List<T> repliesOf(List<Integer> partitions, Task<T> task) {
        var wanted =
                CollectionConverters.asScala(List.<Object>copyOf(partitions)).toVector();
        Object[] replies = (Object[]) GatherBudget.marking(
                rows.context(),
                1,
                () -> WideJobs.allowingUpTo(
                        rows.context(),
                        UNBUDGETED_BYTES,
                        () -> rows.context().runJob(rows, new Closure(task), wanted, ClassTag$.MODULE$.Object())));
        return (List<T>) List.of(replies);
    }

    /** A class, since for each lambda Spark reads and searches the bytecode around it, at a tenth of a small query's cost. */
    private static final class Closure
            extends AbstractFunction2<TaskContext, scala.collection.Iterator<InternalRow>, Object>
            implements Serializable {
        private static final long serialVersionUID = 1;

        private final Task<?> task;

        Closure(Task<?> task) {
            this.task = task;
        }

        @Override
        public Object apply(TaskContext context, scala.collection.Iterator<InternalRow> rows) {
            try {
                return task.run(
                        CollectionConverters.asJava(new InterruptibleIterator<>(context, rows)),
                        context.numPartitions());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
