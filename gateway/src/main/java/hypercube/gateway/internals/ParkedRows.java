package hypercube.gateway.internals;

import hypercube.spark.runtime.codegen.PackedRows;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;
import scala.reflect.ClassTag$;

/** Rows that the tasks of one query leave on their executors' disks, so that the driver can fetch only those that it needs. */
public final class ParkedRows implements Serializable {
    private static final long serialVersionUID = 1;

    /** No stage has this number. */
    private static final int NO_STAGE = -1;

    /** They are stored as the blocks of an RDD that does not exist. */
    private final int rdd;

    public ParkedRows(SparkContext spark) {
        this.rdd = spark.newRddId();
    }

    /** For a task. Gives the ticket to fetch them by, which no other attempt has. */
    public int park(Iterator<PackedRows> rows) {
        TaskContext task = TaskContext.get();
        var block = new RDDBlockId(rdd, (int) (task.taskAttemptId() & Integer.MAX_VALUE));
        var blocks = SparkEnv.get().blockManager();
        blocks.putIterator(
                block,
                CollectionConverters.asScala(rows),
                StorageLevel.DISK_ONLY(),
                true,
                ClassTag$.MODULE$.apply(PackedRows.class));
        task.addTaskCompletionListener(ended -> {
            if (ended.isInterrupted() || ended.isFailed()) {
                blocks.removeBlock(block, true);
            }
        });
        return block.splitIndex();
    }

    /** Counts rows that are about to be fetched against the budget of this thread's request, and throws if they do not fit. */
    public void expect(SparkContext spark, int ticket, long bytes) {
        ResponseBuffer.ofJob(CollectionConverters.asJava(spark.getJobTags())).ifPresent(buffer -> {
            if (!buffer.expect(new ResponseBuffer.Partition(NO_STAGE, ticket), bytes)) {
                throw buffer.refuse();
            }
        });
    }

    /** Empty if they are lost or damaged. */
    public Optional<List<PackedRows>> fetch(int ticket) {
        try {
            var block = SparkEnv.get()
                    .blockManager()
                    .get(new RDDBlockId(rdd, ticket), ClassTag$.MODULE$.apply(PackedRows.class));
            return OptionConverters.toJava(block)
                    .map(found -> CollectionConverters.asJava(
                            found.data().map(PackedRows.class::cast).toVector()));
        } catch (Exception unreadable) {
            LoggerFactory.getLogger(ParkedRows.class).warn("Some rows of a preview cannot be fetched", unreadable);
            return Optional.empty();
        }
    }

    /** It does not wait. */
    public void removeAll(SparkContext spark) {
        if (!spark.isStopped()) {
            spark.env().blockManager().master().removeRdd(rdd, false);
        }
    }
}
