package hypercube.gateway.internals;

import hypercube.core.error.CodedException;
import hypercube.spark.limits.GatherBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskKilled;
import org.apache.spark.TaskState;
import org.apache.spark.scheduler.DirectTaskResult;
import org.apache.spark.scheduler.IndirectTaskResult;
import org.apache.spark.scheduler.ResultStage;
import org.apache.spark.scheduler.TaskResultGetter;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSet;
import org.apache.spark.scheduler.TaskSetManager;
import org.apache.spark.storage.BlockId;
import scala.Option;
import scala.collection.immutable.List$;
import scala.reflect.ClassTag$;

/**
 * Counts each partition of a plain query's result before Spark fetches it. An executor sends only the size of a large
 * one, so a partition that does not fit the {@link UnreadResultBudget} never enters the gateway's heap.
 */
final class BudgetedResultGetter extends TaskResultGetter {
    /** About what Java's serialisation adds. It must not add up over thousands of empty partitions. */
    private static final int WRAPPING_BYTES = 512;

    private record Rows(long bytes, Optional<BlockId> atExecutor) {}

    private final SparkEnv environment;
    private final TaskSchedulerImpl scheduler;

    private BudgetedResultGetter(SparkEnv environment, TaskSchedulerImpl scheduler) {
        super(environment, scheduler);
        this.environment = environment;
        this.scheduler = scheduler;
    }

    /** To be called before any job has run. */
    static void install(SparkContext spark) {
        var scheduler = (TaskSchedulerImpl) spark.taskScheduler();
        scheduler.taskResultGetter_$eq(new BudgetedResultGetter(spark.env(), scheduler));
    }

    /** Spark calls this under the scheduler's lock. */
    @Override
    public void enqueueSuccessfulTask(TaskSetManager tasks, long taskId, ByteBuffer reply) {
        Optional<ResponseBuffer> buffer = bufferOf(tasks.taskSet());
        if (buffer.isEmpty()) {
            super.enqueueSuccessfulTask(tasks, taskId, reply);
            return;
        }
        var partition = new ResponseBuffer.Partition(
                tasks.stageId(), tasks.taskInfos().apply(taskId).partitionId());
        int heapPerByte = Integer.parseInt(tasks.taskSet().properties().getProperty(GatherBudget.JobProperty(), "1"));
        getTaskResultExecutor().execute(() -> {
            Rows rows = rowsIn(reply);
            if (buffer.get().expect(partition, heapPerByte * Math.max(0, rows.bytes() - WRAPPING_BYTES))) {
                super.enqueueSuccessfulTask(tasks, taskId, reply);
                return;
            }
            CodedException why = buffer.get().refuse();
            tasks.abort(why.getMessage(), Option.apply(why));
            var killed = new TaskKilled(
                    why.getMessage(), List$.MODULE$.empty(), List$.MODULE$.empty(), List$.MODULE$.empty());
            scheduler.handleFailedTask(tasks, taskId, TaskState.KILLED(), killed);
            rows.atExecutor().ifPresent(environment.blockManager().master()::removeBlock);
        });
    }

    private Rows rowsIn(ByteBuffer reply) {
        try {
            Object result = serializer().get().deserialize(reply.duplicate(), ClassTag$.MODULE$.Object());
            return result instanceof IndirectTaskResult<?> kept
                    ? new Rows(kept.size(), Optional.of(kept.blockId()))
                    : new Rows(((DirectTaskResult<?>) result).valueByteBuffer().size(), Optional.empty());
        } catch (Exception unreadable) {
            // Spark is about to find the same, and fails the job.
            return new Rows(0, Optional.empty());
        }
    }

    private Optional<ResponseBuffer> bufferOf(TaskSet tasks) {
        if (!makesRowsForAClient(tasks)) {
            return Optional.empty();
        }
        String tags = tasks.properties().getProperty("spark.job.tags", "");
        return ResponseBuffer.ofJob(List.of(tags.split(",")));
    }

    /** A query's other jobs, such as those of broadcasts, have its tags too. */
    private boolean makesRowsForAClient(TaskSet tasks) {
        if (tasks.properties() != null && tasks.properties().containsKey(GatherBudget.JobProperty())) {
            return tasks.shuffleId().isEmpty();
        }
        try {
            return scheduler
                    .dagScheduler()
                    .stageIdToStage()
                    .get(tasks.stageId())
                    .exists(stage -> stage instanceof ResultStage last
                            && last.activeJob().exists(job -> StreamedJobs.isAwaitedBy(job.listener())));
        } catch (ArrayIndexOutOfBoundsException anotherThreadGrowsTheMap) {
            // This partition then counts only when it has arrived.
            return false;
        }
    }
}
