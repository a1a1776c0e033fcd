package hypercube.gateway.result;

import com.esotericsoftware.kryo.DefaultSerializer;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.CollectJob;
import hypercube.gateway.internals.ParkedRows;
import hypercube.spark.runtime.codegen.PackedRows;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;

/**
 * The first rows of a result, and how many it has in all.
 *
 * <p>No task knows whether its rows will be among the first. One that has more than its share of the replies parks them, and the
 * driver fetches them if the partitions before it have too few.
 */
public record ResultPreview(List<InternalRow> first, long rows) {
    private static final int REPLY_BYTES = 16 << 20;
    private static final int PARKED_PACK_BYTES = 64 << 10;
    private static final int MOST_LOSSES = 3;

    /** @param first null while they are parked under the ticket */
    @DefaultSerializer(JavaSerializer.class) // A site may use Kryo, which cannot write a record.
    private record TaskPreview(List<PackedRows> first, int ticket, long parkedBytes, long rows)
            implements Serializable {
        boolean isParked() {
            return first == null;
        }

        TaskPreview fetchedFrom(ParkedRows parked) {
            return parked.fetch(ticket)
                    .map(packs -> new TaskPreview(packs, ticket, parkedBytes, rows))
                    .orElse(this);
        }
    }

    public static ResultPreview of(Dataset<?> query, int maxRows) {
        SparkContext spark = query.sparkSession().sparkContext();
        StructType schema = query.schema();
        var parked = new ParkedRows(spark);
        CollectJob.Task<TaskPreview> task = (rows, tasks) -> preview(rows, schema, maxRows, tasks, parked);
        List<TaskPreview> replies = null;
        try {
            replies = CollectJob.within(query, job -> repliesOf(job, task, maxRows, parked, spark));
        } finally {
            if (replies == null || replies.stream().anyMatch(reply -> reply.parkedBytes() > 0)) {
                parked.removeAll(spark);
            }
        }
        var packs = replies.stream()
                .filter(reply -> !reply.isParked())
                .flatMap(reply -> reply.first().stream())
                .toList();
        return new ResultPreview(
                Lists.newArrayList(Iterables.limit(Iterables.concat(packs), maxRows)),
                replies.stream().mapToLong(TaskPreview::rows).sum());
    }

    private static TaskPreview preview(
            Iterator<InternalRow> rows, StructType schema, int maxRows, int tasks, ParkedRows parked) {
        Iterator<InternalRow> first = Iterators.limit(rows, maxRows);
        int share = Math.max(1, REPLY_BYTES / tasks);
        PackedRows head = PackedRows.take(first, schema, maxRows, share);
        if (head.bytes().length < share) {
            return new TaskPreview(List.of(head), 0, 0, head.count() + countOf(rows));
        }
        var count = new LongAdder();
        var bytes = new LongAdder();
        int ticket = parked.park(Stream.iterate(
                        head,
                        pack -> pack.count() > 0,
                        pack -> PackedRows.take(first, schema, maxRows, PARKED_PACK_BYTES))
                .peek(pack -> count.add(pack.count()))
                .peek(pack -> bytes.add(pack.bytes().length))
                .iterator());
        return new TaskPreview(null, ticket, bytes.sum(), count.sum() + countOf(rows));
    }

    private static long countOf(Iterator<InternalRow> rows) {
        long count = 0;
        for (; rows.hasNext(); count++) {
            rows.next();
        }
        return count;
    }

    /** None of the first rows is left parked. A partition whose rows are lost is computed again, with its count. */
    private static List<TaskPreview> repliesOf(
            CollectJob job, CollectJob.Task<TaskPreview> task, int maxRows, ParkedRows parked, SparkContext spark) {
        List<TaskPreview> replies = new ArrayList<>(job.repliesOf(job.partitions(), task));
        for (int losses = 0; ; losses++) {
            List<Integer> wanted = parkedAmongTheFirst(replies, maxRows);
            wanted.stream().map(replies::get).forEach(own -> parked.expect(spark, own.ticket(), own.parkedBytes()));
            replace(
                    replies,
                    wanted,
                    wanted.parallelStream()
                            .map(partition -> replies.get(partition).fetchedFrom(parked))
                            .toList());
            List<Integer> lost = parkedAmongTheFirst(replies, maxRows);
            if (lost.isEmpty()) {
                return replies;
            } else if (losses == MOST_LOSSES) {
                throw new CodedException(
                        ErrorCode.WORKERS_LOST, "Workers kept losing the first rows of the result. Run it again.");
            }
            replace(replies, lost, job.repliesOf(lost, task));
        }
    }

    private static List<Integer> parkedAmongTheFirst(List<TaskPreview> replies, int maxRows) {
        List<Integer> partitions = new ArrayList<>();
        long earlierRows = 0;
        for (int partition = 0; partition < replies.size() && earlierRows < maxRows; partition++) {
            if (replies.get(partition).isParked()) {
                partitions.add(partition);
            }
            earlierRows += replies.get(partition).rows();
        }
        return partitions;
    }

    private static void replace(List<TaskPreview> replies, List<Integer> partitions, List<TaskPreview> newer) {
        for (int at = 0; at < partitions.size(); at++) {
            replies.set(partitions.get(at), newer.get(at));
        }
    }
}
