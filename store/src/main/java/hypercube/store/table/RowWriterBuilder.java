package hypercube.store.table;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.types.PhysicalDataType;
import org.apache.spark.sql.catalyst.types.PhysicalLongType;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Builds a Parquet writer of Spark's rows, whose schema is given in the configuration. */
public final class RowWriterBuilder extends ParquetWriter.Builder<InternalRow, RowWriterBuilder> {
    private SQLConf sqlSettings = SQLConf.get();

    public RowWriterBuilder(FSDataOutputStream out) {
        super(new Target(out));
        try {
            // The factory is a public extension point of Parquet's, but this builder has no method that passes it on.
            var encodings = (ParquetProperties.Builder) FieldUtils.readField(this, "encodingPropsBuilder", true);
            encodings.withValuesWriterFactory(new CollisionProofDictionary.Factory());
        } catch (IllegalAccessException forbidden) {
            throw new IllegalStateException(forbidden);
        }
    }

    /** Does what Parquet's writer does when a row group is full. It has no public method for that. */
    static void endRowGroup(ParquetWriter<InternalRow> writer) throws IOException {
        try {
            Object records = FieldUtils.readField(writer, "writer", true);
            MethodUtils.invokeMethod(records, true, "flushRowGroupToStore");
            MethodUtils.invokeMethod(records, true, "initStore");
            FieldUtils.writeField(
                    records,
                    "recordCountForNextMemCheck",
                    (long) ParquetProperties.DEFAULT_MINIMUM_RECORD_COUNT_FOR_CHECK,
                    true);
        } catch (InvocationTargetException failure) {
            Throwables.throwIfUnchecked(failure.getCause());
            throw (IOException) failure.getCause();
        } catch (ReflectiveOperationException forbidden) {
            throw new IllegalStateException(forbidden);
        }
    }

    /** Keys, times and amounts seldom repeat, so a dictionary for them would be built only to be dropped. */
    public RowWriterBuilder withoutDictionariesForLongs(StructType schema) {
        for (StructField column : schema.fields()) {
            if (PhysicalDataType.apply(column.dataType()) instanceof PhysicalLongType
                    || DecimalType.is64BitDecimalType(column.dataType())) {
                withDictionaryEncoding(column.name(), false);
            }
        }
        return this;
    }

    RowWriterBuilder withSqlSettings(SQLConf settings) {
        sqlSettings = settings;
        return this;
    }

    @Override
    protected RowWriterBuilder self() {
        return this;
    }

    @Override
    @SuppressWarnings("deprecation")
    protected WriteSupport<InternalRow> getWriteSupport(Configuration configuration) {
        return SQLConf.withExistingConf(sqlSettings, ParquetWriteSupport::new);
    }

    /** Parquet's view of the stream. Closing it stays with the caller, so that a failed sync cannot go unnoticed. */
    private record Target(FSDataOutputStream out) implements OutputFile {
        @Override
        public PositionOutputStream create(long blockSizeHint) {
            return new DelegatingPositionOutputStream(out) {
                @Override
                public long getPos() {
                    return out.getPos();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return create(blockSizeHint);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
