package hypercube.store.table;

import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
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
final class BatchSizingReaders extends ParquetPartitionReaderFactory {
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

    /** Spark keeps the reader that it has opened last. Asking that one for the footer saves opening each file twice. */
    private <T> PartitionReader<T> sized(PartitionReader<T> rows) {
        try {
            if (field(this, "parquetReaderCallback", "iter", "rowReader")
                    instanceof VectorizedParquetRecordReader own) {
                List<BlockMetaData> groups = ((ParquetFileReader) field(own, "reader", "reader")).getRowGroups();
                var columns = (MessageType) field(own, "requestedSchema");
                int capacity = (Integer) field(own, "capacity");
                int fitting = groups.stream()
                        .mapToInt(group -> batchRows(group, columns, capacity))
                        .min()
                        .orElse(capacity);
                FieldUtils.writeField(own, "capacity", fitting, true);
            }
            return rows;
        } catch (IllegalAccessException forbidden) {
            throw new IllegalStateException(forbidden);
        }
    }

    private static int batchRows(BlockMetaData group, MessageType columns, int capacity) {
        long bytes = group.getColumns().stream()
                .filter(chunk -> columns.containsPath(chunk.getPath().toArray()))
                .mapToLong(DecodedSizes::bytesOf)
                .sum();
        long fitting = Math.min(group.getRowCount() * USUAL_BYTES, capacity * MOST_BYTES) / Math.max(1, bytes);
        return (int) Math.max(1, Math.min(capacity, fitting));
    }

    private static Object field(Object owner, String... path) throws IllegalAccessException {
        Object value = owner;
        for (String name : path) {
            value = FieldUtils.readField(value, name, true);
        }
        return value;
    }
}
