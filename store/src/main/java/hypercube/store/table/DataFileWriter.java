package hypercube.store.table;

import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.mapreduce.Job;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.types.PhysicalDataType;
import org.apache.spark.sql.catalyst.types.PhysicalLongType;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import scala.collection.immutable.Map$;

/**
 * The task that writes one partition of a load as synced Parquet files. Every attempt picks new names, and only the
 * attempt that Spark accepts reports its files, so there is nothing to commit or rename.
 */
public record DataFileWriter(
        Broadcast<SerializableConfiguration> hadoop, String root, String folder, StructType schema, int rowGroupRows)
        implements FlatMapFunction<Iterator<InternalRow>, SnapshotContents.File> {
    /** Within one HDFS block, so that a whole file is on each machine that has its start. */
    private static final long FILE_BYTES = 120 << 20;

    private static final long ROW_GROUP_BYTES = 32 << 20;

    /** Writes the rows on the executors. A small table gets small row groups, so that its scans still split evenly. */
    public static SnapshotContents write(Dataset<Row> rows, long inputBytes, StoreDisk disk, String folder)
            throws IOException {
        var spark = rows.queryExecution().sparkSession();
        SQLConf settings = spark.sessionState().conf();
        Job job = Job.getInstance(spark.sessionState().newHadoopConf());
        ParquetUtils.prepareWrite(settings, job, rows.schema(), new ParquetOptions(Map$.MODULE$.empty(), settings));
        var hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), job.getConfiguration());
        int rowGroupRows = (int) Math.max(1 << 14, Math.min(1 << 16, inputBytes >> 13));
        List<SnapshotContents.File> files = rows.queryExecution()
                .toRdd()
                .toJavaRDD()
                .mapPartitions(new DataFileWriter(hadoop, disk.root().toString(), folder, rows.schema(), rowGroupRows))
                .collect();
        return new SnapshotContents(rows.schema(), List.copyOf(files));
    }

    @Override
    public Iterator<SnapshotContents.File> call(Iterator<InternalRow> rows) {
        Configuration configuration = new Configuration(hadoop.value().value());
        StoreDisk disk = StoreDisk.at(root, configuration);
        List<SnapshotContents.File> files = new ArrayList<>();
        try {
            while (rows.hasNext()) {
                files.add(writeFile(rows, disk, configuration));
            }
        } catch (IOException failure) {
            throw disk.unavailable(failure);
        }
        return files.iterator();
    }

    private SnapshotContents.File writeFile(Iterator<InternalRow> rows, StoreDisk disk, Configuration configuration)
            throws IOException {
        String name = folder + "/" + UUID.randomUUID() + ".parquet";
        var whole = new FileChecksum.Sink();
        long count = 0;
        long bytes;
        List<BlockMetaData> rowGroups;
        try (var out = new FSDataOutputStream(new TeeOutputStream(disk.create(name), whole), null)) {
            ParquetWriter<InternalRow> writer = open(out, configuration);
            try (writer) {
                do {
                    writer.write(rows.next());
                } while ((++count % 1024 != 0 || writer.getDataSize() < FILE_BYTES) && rows.hasNext());
            }
            rowGroups = writer.getFooter().getBlocks();
            bytes = out.getPos();
        }
        List<Long> starts =
                rowGroups.stream().map(BlockMetaData::getStartingPos).toList();
        FileChecksum checksum =
                whole.checksum().takenFrom(DiskChecksums.of(disk).identity(name));
        return new SnapshotContents.File(name, count, bytes, starts, ColumnBounds.of(rowGroups, schema), checksum);
    }

    /** Keys and times seldom repeat: a dictionary for them would be built only to be dropped, and deltas pack them. */
    private ParquetWriter<InternalRow> open(FSDataOutputStream out, Configuration configuration) throws IOException {
        var builder = new RowWriterBuilder(out)
                .withConf(configuration)
                .withCompressionCodec(CompressionCodecName.SNAPPY)
                .withWriterVersion(WriterVersion.PARQUET_2_0)
                .withRowGroupSize(ROW_GROUP_BYTES)
                .withRowGroupRowCountLimit(rowGroupRows);
        for (StructField column : schema.fields()) {
            if (PhysicalDataType.apply(column.dataType()) instanceof PhysicalLongType
                    || DecimalType.is64BitDecimalType(column.dataType())) {
                builder.withDictionaryEncoding(column.name(), false);
            }
        }
        return builder.build();
    }
}
