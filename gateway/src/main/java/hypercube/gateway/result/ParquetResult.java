package hypercube.gateway.result;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.CountingOutputStream;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.internals.CollectJob;
import hypercube.spark.codegen.PackedRows;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * A query's whole result as Parquet files, in order.
 *
 * <p>A task with few rows sends them back in its reply, so that a small result costs no file at all. A task with many
 * writes a file of its own attempt, which counts only if that attempt's reply is the one that Spark accepts.
 *
 * @param head the first file, held in memory; it has the schema even if it has no rows
 * @param parts the other files
 * @param lengths the bytes that were written to each file, beginning with the head
 */
public record ParquetResult(byte[] head, List<Path> parts, List<Long> lengths, long rows) {
    /** What all tasks of a query together may send back, rather than write. */
    private static final int REPLY_BYTES = 16 << 20;

    /** Either the rows themselves, or the file that holds them. */
    private record TaskOutput(PackedRows packed, String file, long fileBytes, long rows) implements Serializable {}

    /** Runs the query. Files go to {@code scratch}, which is made only if one is needed. */
    public static ParquetResult of(Dataset<?> query, Path scratch) throws IOException {
        StructType schema = storable(query.schema());
        String folder = scratch.toString();
        List<TaskOutput> replies = CollectJob.run(query, (rows, tasks) -> {
            var packed = PackedRows.take(rows, schema, Integer.MAX_VALUE, REPLY_BYTES / tasks);
            if (!rows.hasNext()) {
                return new TaskOutput(packed, null, 0, packed.count());
            }
            var file = new Path(folder, "attempt-" + TaskContext.get().taskAttemptId());
            return write(schema, Iterators.concat(packed.iterator(), rows), file);
        });

        var head = new ByteArrayOutputStream();
        var rest = Iterators.peekingIterator(replies.iterator());
        ParquetEncoder.write(schema, rowsUntilNextFile(rest), head);
        var files = new ArrayList<TaskOutput>();
        while (rest.hasNext()) {
            files.add(rest.next());
            Iterator<InternalRow> between = rowsUntilNextFile(rest);
            if (between.hasNext()) {
                files.add(write(schema, between, new Path(scratch, "replies-" + files.size())));
            }
        }
        return new ParquetResult(
                head.toByteArray(),
                files.stream().map(output -> new Path(output.file())).toList(),
                Stream.concat(Stream.of((long) head.size()), files.stream().map(TaskOutput::fileBytes))
                        .toList(),
                replies.stream().mapToLong(TaskOutput::rows).sum());
    }

    private static Iterator<InternalRow> rowsUntilNextFile(PeekingIterator<TaskOutput> replies) {
        var packed = new ArrayList<PackedRows>();
        while (replies.hasNext() && replies.peek().file() == null) {
            packed.add(replies.next().packed());
        }
        return Iterables.concat(packed).iterator();
    }

    private static TaskOutput write(StructType schema, Iterator<InternalRow> rows, Path file) throws IOException {
        try (var out = GatewayFiles.create(file)) {
            var counted = new CountingOutputStream(out);
            long count = ParquetEncoder.write(schema, rows, counted);
            out.hsync();
            return new TaskOutput(null, file.toString(), counted.getCount(), count);
        }
    }

    private static StructType storable(StructType schema) {
        var storable = new StructType();
        for (StructField column : ColumnNames.distinct(schema).fields()) {
            if (!new ParquetFileFormat().supportDataType(column.dataType())) {
                throw new CodedException(
                        ErrorCode.BAD_SQL,
                        "Parquet cannot hold the column %s, of type %s. Cast it to another type."
                                .formatted(column.name(), column.dataType().sql()));
            }
            storable = storable.add(column.name(), column.dataType().asNullable());
        }
        return storable;
    }
}
