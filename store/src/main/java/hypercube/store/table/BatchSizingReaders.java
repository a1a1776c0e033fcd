package hypercube.store.table;

import java.util.List;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.RecordReaderIterator;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.VectorizedParquetRecordReader;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetPartitionReaderFactory;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.util.SerializableConfiguration;
import scala.Option;

/**
 * Spark's Parquet readers, which decode fewer rows at once where the values are long. Spark's batch has 4,096 rows whatever
 * their width, and one column of it must fit in an array.
 */
public final class BatchSizingReaders extends ParquetPartitionReaderFactory {
    private static final long serialVersionUID = 1;

    /** For a batch of a row group's average rows. */
    private static final long USUAL_BYTES = 8 << 20;

    /** For a batch among a row group's long values, if those lie together and would fill one of Spark's batches. */
    private static final long MOST_BYTES = 64 << 20;

    BatchSizingReaders(
            SQLConf tuning,
            Broadcast<SerializableConfiguration> hadoop,
            StructType stored,
            StructType read,
            StructType constants,
            Filter[] hints,
            ParquetOptions options) {
        super(tuning, hadoop, stored, read, constants, hints, Option.empty(), options);
    }

    @Override
    public PartitionReader<InternalRow> buildReader(PartitionedFile file) {
        return sized(super.buildReader(file));
    }

    @Override
    public PartitionReader<ColumnarBatch> buildColumnarReader(PartitionedFile file) {
        return sized(super.buildColumnarReader(file));
    }

    /** For the rows of a file that Spark's older interface has just opened. Its reader has the footer already. */
    public static void fitBatches(Object rows) {
        if (rows instanceof RecordReaderIterator<?>
                && field(rows, "rowReader") instanceof VectorizedParquetRecordReader reader) {
            List<BlockMetaData> groups = ((ParquetFileReader) field(reader, "reader", "reader")).getRowGroups();
            var columns = (MessageType) field(reader, "requestedSchema");
            int capacity = (Integer) field(reader, "capacity");
            int fitting = groups.stream()
                    .mapToInt(group -> batchRows(group, columns, capacity))
                    .min()
                    .orElse(capacity);
            Failable.run(() -> FieldUtils.writeField(reader, "capacity", fitting, true));
        }
    }

    /** Spark keeps the reader that it has opened last. */
    private <T> PartitionReader<T> sized(PartitionReader<T> rows) {
        fitBatches(field(this, "parquetReaderCallback", "iter"));
        return rows;
    }

    private static int batchRows(BlockMetaData group, MessageType columns, int capacity) {
        long bytes = group.getColumns().stream()
                .filter(chunk -> columns.containsPath(chunk.getPath().toArray()))
                .mapToLong(DecodedSizes::bytesOf)
                .sum();
        long fitting = Math.min(group.getRowCount() * USUAL_BYTES, capacity * MOST_BYTES) / Math.max(1, bytes);
        return (int) Math.max(1, Math.min(capacity, fitting));
    }

    private static Object field(Object owner, String... path) {
        Object value = owner;
        for (String name : path) {
            Object holder = value;
            value = Failable.get(() -> FieldUtils.readField(holder, name, true));
        }
        return value;
    }
}
