package hypercube.store.table;

import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.OutputFile;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;

/** Builds a Parquet writer of Spark's rows, whose schema is given in the configuration. */
public final class RowWriterBuilder extends ParquetWriter.Builder<InternalRow, RowWriterBuilder> {
    public RowWriterBuilder(OutputFile file) {
        super(file);
    }

    @Override
    protected RowWriterBuilder self() {
        return this;
    }

    @Override
    @SuppressWarnings("deprecation")
    protected WriteSupport<InternalRow> getWriteSupport(Configuration configuration) {
        return new ParquetWriteSupport();
    }
}
