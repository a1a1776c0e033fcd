package hypercube.gateway.result;

import com.esotericsoftware.kryo.DefaultSerializer;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.CountingOutputStream;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.internals.CollectJob;
import hypercube.spark.runtime.codegen.PackedRows;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.ParallelIo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * A query's whole result as Parquet or CSV files, in order.
 *
 * <p>A task with few rows sends them back in its reply, so that a small result costs no file at all. A task with many
 * writes a file of its own attempt, which counts only if that attempt's reply is the one that Spark accepts.
 *
 * @param head the first file, held in memory; it has the schema even if it has no rows
 * @param parts the other files
 * @param lengths the bytes that were written to each file, beginning with the head
 * @param checksums those of the same bytes
 * @param first the first rows, as many as were asked for
 */
public record ResultFiles(
        byte[] head,
        List<Path> parts,
        List<Long> lengths,
        List<FileChecksum> checksums,
        long rows,
        List<InternalRow> first,
        ResultFormat format) {
    /** What all tasks of a query together may send back, rather than write. */
    private static final int REPLY_BYTES = 16 << 20;

    /** A result may have a file from each core, and the gateway waits for the NameNode's journal at each step on one. */
    static final int FILES_AT_ONCE = 16;

    /** The rows themselves, or else the file that holds them and only the first of them. */
    @DefaultSerializer(JavaSerializer.class) // A site may use Kryo, which cannot write a record.
    private record TaskOutput(PackedRows packed, String file, long fileBytes, FileChecksum checksum, long rows)
            implements Serializable {}

    private interface Encoder extends Serializable {
        long write(Iterator<InternalRow> rows, OutputStream out) throws IOException;
    }

    /** Runs the query. Files go to {@code scratch}, which is made only if one is needed. */
    public static ResultFiles of(Dataset<?> query, Path scratch, int firstRows) throws IOException {
        var settings = query.sparkSession().conf();
        var format = ResultFormat.of(query.sparkSession());
        String timeZone = settings.get("spark.sql.session.timeZone");
        StructType schema =
                format == ResultFormat.CSV ? ColumnNames.distinct(query.schema()) : storable(query.schema());
        Encoder encoder = format == ResultFormat.CSV
                ? (rows, out) -> CsvEncoder.write(schema, timeZone, rows, out)
                : (rows, out) -> ParquetEncoder.write(schema, rows, out);
        String folder = scratch.toString();
        List<TaskOutput> replies = CollectJob.run(query, (rows, tasks) -> {
            var packed = PackedRows.take(rows, schema, Integer.MAX_VALUE, REPLY_BYTES / tasks);
            if (!rows.hasNext()) {
                return new TaskOutput(packed, null, 0, null, packed.count());
            }
            var file = new Path(folder, "attempt-" + TaskContext.get().taskAttemptId());
            TaskOutput written = write(encoder, Iterators.concat(packed.iterator(), rows), file);
            var first = PackedRows.take(packed.iterator(), schema, firstRows, Integer.MAX_VALUE);
            return new TaskOutput(first, written.file(), written.fileBytes(), written.checksum(), written.rows());
        });

        var head = new ByteArrayOutputStream();
        var rest = Iterators.peekingIterator(replies.iterator());
        encoder.write(rowsUntilNextFile(rest), head);
        List<TaskOutput> files = filesOf(rest, encoder, scratch);
        byte[] headBytes = head.toByteArray();
        return new ResultFiles(
                headBytes,
                files.stream().map(output -> new Path(output.file())).toList(),
                Stream.concat(Stream.of((long) head.size()), files.stream().map(TaskOutput::fileBytes))
                        .toList(),
                Stream.concat(
                                Stream.of(FileChecksum.of(headBytes)),
                                files.stream().map(TaskOutput::checksum))
                        .toList(),
                replies.stream().mapToLong(TaskOutput::rows).sum(),
                Lists.newArrayList(
                        Iterables.limit(Iterables.concat(Lists.transform(replies, TaskOutput::packed)), firstRows)),
                format);
    }

    /** The rows that came back between two tasks' files get a file too. Only this thread has the settings to encode them. */
    private static List<TaskOutput> filesOf(PeekingIterator<TaskOutput> replies, Encoder encoder, Path scratch)
            throws IOException {
        var files = new ArrayList<TaskOutput>();
        var unwritten = new ArrayList<Map.Entry<Path, byte[]>>();
        while (replies.hasNext()) {
            files.add(replies.next());
            Iterator<InternalRow> between = rowsUntilNextFile(replies);
            if (between.hasNext()) {
                var encoded = new ByteArrayOutputStream();
                long rows = encoder.write(between, encoded);
                byte[] bytes = encoded.toByteArray();
                var file = new Path(scratch, "replies-" + files.size());
                unwritten.add(Map.entry(file, bytes));
                files.add(new TaskOutput(null, file.toString(), bytes.length, FileChecksum.of(bytes), rows));
            }
        }
        ParallelIo.forEach(unwritten, FILES_AT_ONCE, file -> GatewayFiles.write(file.getKey(), file.getValue()));
        return files;
    }

    private static Iterator<InternalRow> rowsUntilNextFile(PeekingIterator<TaskOutput> replies) {
        var packed = new ArrayList<PackedRows>();
        while (replies.hasNext() && replies.peek().file() == null) {
            packed.add(replies.next().packed());
        }
        return Iterables.concat(packed).iterator();
    }

    private static TaskOutput write(Encoder encoder, Iterator<InternalRow> rows, Path file) throws IOException {
        try (var out = GatewayFiles.create(file)) {
            var written = new FileChecksum.Sink();
            var counted = new CountingOutputStream(new TeeOutputStream(out, written));
            long count = encoder.write(rows, counted);
            out.hsync();
            return new TaskOutput(null, file.toString(), counted.getCount(), written.checksum(), count);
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
