package hypercube.gateway.result;

import hypercube.store.table.RowWriterBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/** Spark's own encoding of rows as Parquet, without the job, the committer and the Hadoop settings around it. */
final class ParquetEncoder {
    private static final long ROW_GROUP_BYTES = 32 << 20;

    private ParquetEncoder() {}

    /** Writes one whole file, leaves the stream open, and returns the number of rows. */
    static long write(StructType schema, Iterator<? extends InternalRow> rows, OutputStream out) throws IOException {
        var conf = new Configuration(false);
        ParquetWriteSupport.setSchema(schema, conf);
        conf.setBoolean(SQLConf.PARQUET_WRITE_LEGACY_FORMAT().key(), false);
        conf.setBoolean(SQLConf.PARQUET_FIELD_ID_WRITE_ENABLED().key(), false);
        conf.setBoolean(SQLConf.PARQUET_ANNOTATE_VARIANT_LOGICAL_TYPE().key(), true);
        conf.set(SQLConf.PARQUET_OUTPUT_TIMESTAMP_TYPE().key(), "TIMESTAMP_MICROS");
        long count = 0;
        try (var writer = new RowWriterBuilder(new FSDataOutputStream(out, null))
                .withoutDictionariesForLongs(schema)
                .withConf(conf)
                .withCompressionCodec(CompressionCodecName.SNAPPY)
                .withRowGroupSize(ROW_GROUP_BYTES)
                .build()) {
            for (; rows.hasNext(); count++) {
                writer.write(rows.next());
            }
        }
        return count;
    }
}
