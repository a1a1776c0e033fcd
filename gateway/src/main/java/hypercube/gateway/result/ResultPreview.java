package hypercube.gateway.result;

import com.esotericsoftware.kryo.DefaultSerializer;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import hypercube.gateway.internals.CollectJob;
import hypercube.spark.runtime.codegen.PackedRows;
import java.io.Serializable;
import java.util.List;
import java.util.stream.StreamSupport;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;

/** The first rows of a result, and how many it has in all. */
public record ResultPreview(List<InternalRow> first, long rows) {
    @DefaultSerializer(JavaSerializer.class) // A site may use Kryo, which cannot write a record.
    private record TaskPreview(PackedRows first, long rows) implements Serializable {}

    public static ResultPreview of(Dataset<?> query, int maxRows) {
        StructType schema = query.schema();
        List<TaskPreview> replies = CollectJob.runUnbounded(query, (rows, tasks) -> {
            var first = PackedRows.take(rows, schema, maxRows, Integer.MAX_VALUE);
            long count = first.count();
            for (; rows.hasNext(); count++) {
                rows.next();
            }
            return new TaskPreview(first, count);
        });
        return new ResultPreview(
                replies.stream()
                        .flatMap(reply -> StreamSupport.stream(reply.first().spliterator(), false))
                        .limit(maxRows)
                        .toList(),
                replies.stream().mapToLong(TaskPreview::rows).sum());
    }
}
