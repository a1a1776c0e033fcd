package hypercube.gateway.internals;

import hypercube.spark.limits.ReplyBudget;
import java.io.Serializable;
import java.lang.reflect.Field;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.DAGSchedulerEvent;
import org.apache.spark.scheduler.DAGSchedulerEventProcessLoop;
import org.apache.spark.scheduler.JobListener;
import org.apache.spark.scheduler.JobSubmitted;
import org.apache.spark.scheduler.JobWaiter;
import org.apache.spark.sql.connect.execution.SparkConnectPlanExecution;
import scala.Function2;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.runtime.AbstractFunction2;

/**
 * Holds the tasks of a result that Spark Connect streams to the {@link ReplyBudget}. Each gathers its whole partition as Arrow
 * batches, and all the rows of a LIMIT are one partition.
 */
final class StreamedJobs extends DAGSchedulerEventProcessLoop {
    private static final Field RESULT_HANDLER = FieldUtils.getField(JobWaiter.class, "resultHandler", true);

    private final DAGSchedulerEventProcessLoop loop;

    private StreamedJobs(DAGScheduler scheduler) {
        super(scheduler);
        this.loop = scheduler.eventProcessLoop();
    }

    /** To be called before any job has run. */
    static void install(SparkContext spark) {
        spark.dagScheduler().eventProcessLoop_$eq(new StreamedJobs(spark.dagScheduler()));
    }

    /** Whether this listener's job is such a result. */
    static boolean isAwaitedBy(JobListener listener) {
        return listener instanceof JobWaiter<?> waiter
                && Failable.get(() -> RESULT_HANDLER.get(waiter)).getClass().getNestHost()
                        == SparkConnectPlanExecution.class;
    }

    @Override
    public void post(DAGSchedulerEvent event) {
        loop.post(event instanceof JobSubmitted job && isAwaitedBy(job.listener()) ? budgeted(job) : event);
    }

    @Override
    public void stop() {
        loop.stop();
    }

    private static JobSubmitted budgeted(JobSubmitted job) {
        return new JobSubmitted(
                job.jobId(),
                job.finalRDD(),
                new BudgetedTask(job.func()),
                job.partitions(),
                job.callSite(),
                job.listener(),
                job.artifactSet(),
                job.properties());
    }

    private static final class BudgetedTask extends AbstractFunction2<TaskContext, Iterator<Object>, Object>
            implements Serializable {
        private static final long serialVersionUID = 1;

        private final Function2<TaskContext, Iterator<Object>, ?> gather;

        BudgetedTask(Function2<TaskContext, Iterator<Object>, ?> gather) {
            this.gather = gather;
        }

        @Override
        public Object apply(TaskContext task, Iterator<Object> batches) {
            var budget = new ReplyBudget(task);
            long[] bytes = {0};
            return gather.apply(task, batches.map(batch -> {
                bytes[0] += ((byte[]) ((Tuple2<?, ?>) batch)._1()).length;
                budget.require(bytes[0]);
                return batch;
            }));
        }
    }
}
