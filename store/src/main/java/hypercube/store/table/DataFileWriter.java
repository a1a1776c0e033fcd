package hypercube.store.table;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.mapreduce.Job;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import scala.collection.immutable.Map$;

/**
 * Writes a partition of a load or a statement as synced Parquet files. Every attempt picks new names, and only the
 * attempt that Spark accepts reports its files, so there is nothing to commit or rename.
 */
public record DataFileWriter(
        Broadcast<SerializableConfiguration> hadoop,
        String root,
        String folder,
        StructType schema,
        int rowGroupRows,
        long mostBytes)
        implements DataWriterFactory {
    /** What makes values come back exactly, whatever the caller's session says. */
    public static final Map<String, String> SETTINGS = Map.of(
            "spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS",
            "spark.sql.parquet.datetimeRebaseModeInWrite", "CORRECTED",
            "spark.sql.parquet.fieldId.write.enabled", "false",
            "spark.sql.parquet.writeLegacyFormat", "false");

    /** A small table gets small row groups, so that its scans still split evenly. */
    public static DataFileWriter of(
            SparkSession spark, StructType schema, long inputBytes, StoreDisk disk, String folder) throws IOException {
        SQLConf settings = formatSettings();
        Job job = Job.getInstance(spark.sparkContext().hadoopConfiguration());
        ParquetUtils.prepareWrite(settings, job, schema, new ParquetOptions(Map$.MODULE$.empty(), settings));
        var hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), job.getConfiguration());
        int rowGroupRows = (int) Math.max(1 << 14, Math.min(1 << 16, inputBytes >> 13));
        return new DataFileWriter(hadoop, disk.root().toString(), folder, schema, rowGroupRows, Long.MAX_VALUE);
    }

    /** Spark's defaults and {@link #SETTINGS}, without anything that a session has set. */
    static SQLConf formatSettings() {
        var settings = new SQLConf();
        SETTINGS.forEach(settings::setConfString);
        return settings;
    }

    /** Writes the rows on the executors. */
    public static SnapshotContents write(Dataset<Row> rows, long inputBytes, StoreDisk disk, String folder)
            throws IOException {
        var spark = rows.queryExecution().sparkSession();
        DataFileWriter writer = of(spark, rows.schema(), inputBytes, disk, folder);
        List<SnapshotContents.File> files = rows.queryExecution()
                .toRdd()
                .toJavaRDD()
                .mapPartitions(writer::writeAll)
                .collect();
        return new SnapshotContents(rows.schema(), List.copyOf(files));
    }

    /** The files that the accepted attempts have reported. */
    public static List<SnapshotContents.File> filesIn(WriterCommitMessage[] messages) {
        return Arrays.stream(messages)
                .flatMap(message -> ((RollingFileWriter.Written) message).files().stream())
                .toList();
    }

    /** The same, but a task fails once it has written more than so many bytes. */
    public DataFileWriter limitedTo(long bytes) {
        return new DataFileWriter(hadoop, root, folder, schema, rowGroupRows, bytes);
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task) {
        return new RollingFileWriter(this);
    }

    private Iterator<SnapshotContents.File> writeAll(Iterator<InternalRow> rows) {
        try (var writer = new RollingFileWriter(this)) {
            rows.forEachRemaining(writer::write);
            return writer.commit().files().iterator();
        }
    }
}
