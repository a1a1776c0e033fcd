package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Refuses INT96 timestamps that are finer than a microsecond. Spark's reader drops their nanoseconds before any
 * expression could see them, so the executors read these columns once more as they are stored.
 */
final class Int96PrecisionCheck {
    private Int96PrecisionCheck() {}

    static boolean isInt96(ColumnDescriptor column) {
        return column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96;
    }

    static void run(Path file, Configuration hadoop) {
        Optional<String> tooFine;
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop))) {
            tooFine = columnWithNanoseconds(reader);
        } catch (IOException | RuntimeException failure) {
            throw ReadErrorClassifier.file(file, failure);
        } catch (OutOfMemoryError full) {
            throw ReadErrorClassifier.tooLarge(file);
        }
        if (tooFine.isPresent()) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "The column %s of %s has timestamps finer than a microsecond; round them first."
                            .formatted(tooFine.get(), file));
        }
    }

    private static Optional<String> columnWithNanoseconds(ParquetFileReader reader) throws IOException {
        MessageType schema = reader.getFileMetaData().getSchema();
        List<ColumnDescriptor> columns = schema.getColumns().stream()
                .filter(Int96PrecisionCheck::isInt96)
                .toList();
        reader.setRequestedSchema(new MessageType(
                schema.getName(),
                columns.stream()
                        .map(column -> schema.getType(column.getPath()[0]))
                        .distinct()
                        .toList()));
        var unusedConverter = new GroupRecordConverter(schema).getRootConverter();
        for (PageReadStore pages = reader.readNextRowGroup(); pages != null; pages = reader.readNextRowGroup()) {
            var rowGroup = new ColumnReadStoreImpl(
                    pages, unusedConverter, schema, reader.getFileMetaData().getCreatedBy());
            for (ColumnDescriptor column : columns) {
                if (hasNanoseconds(rowGroup.getColumnReader(column), column.getMaxDefinitionLevel())) {
                    return Optional.of(column.getPath()[0]);
                }
            }
        }
        return Optional.empty();
    }

    /** A value begins with the nanoseconds of its day. */
    @SuppressWarnings("deprecation") // Nothing else tells how many values a column of a row group has.
    private static boolean hasNanoseconds(ColumnReader values, int levelOfNonNull) {
        for (long left = values.getTotalValueCount(); left > 0; left--, values.consume()) {
            if (values.getCurrentDefinitionLevel() == levelOfNonNull
                    && values.getBinary()
                                            .toByteBuffer()
                                            .order(ByteOrder.LITTLE_ENDIAN)
                                            .getLong()
                                    % 1000
                            != 0) {
                return true;
            }
        }
        return false;
    }
}
