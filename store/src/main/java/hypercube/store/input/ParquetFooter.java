package hypercube.store.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.hadoop.Footer;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.execution.datasources.DataSourceUtils;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.VariantType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/**
 * What a Parquet file says that it holds.
 *
 * @param columns as Spark reads them, before their conversions
 * @param conversions by the column's name
 */
record ParquetFooter(
        FileStatus file,
        InputSchema columns,
        Map<String, ParquetConversion> conversions,
        boolean hasSparksNote,
        boolean hasByteStreams,
        boolean hasInt96,
        long rows) {
    private static final long TWO_MARKS =
            ByteBuffer.wrap("PAR1PAR1".getBytes(US_ASCII)).getLong();
    private static final int LEAST_FOOTER_BYTES = 24;

    static ParquetFooter of(FileStatus file, ParquetToSparkSchemaConverter converter, Configuration hadoop)
            throws IOException {
        var input = HadoopInputFile.fromStatus(file, hadoop);
        try (SeekableInputStream in = WindowedInput.open(file, hadoop)) {
            return of(file, read(input, in), in, converter);
        } catch (RuntimeException | AssertionError failure) { // Spark asserts that a schema is well formed.
            throw CodedException.in(failure).orElseGet(() -> ReadErrorClassifier.file(file.getPath(), failure));
        }
    }

    private static ParquetFooter of(
            FileStatus file, ParquetMetadata footer, SeekableInputStream in, ParquetToSparkSchemaConverter converter)
            throws IOException {
        TableFormatLogs.requireNoSignIn(file.getPath(), footer.getFileMetaData());
        MessageType stored = footer.getFileMetaData().getSchema();
        List<ColumnChunkMetaData> chunks = footer.getBlocks().stream()
                .flatMap(rowGroup -> rowGroup.getColumns().stream())
                .toList();
        requireOneFile(file, chunks, in);
        Map<String, ParquetConversion> conversions = conversionsOf(
                file, stored, ArrowDurations.in(footer.getFileMetaData().getKeyValueMetaData()));
        return new ParquetFooter(
                file,
                new InputSchema(file.getPath().toString(), schemaOf(file, footer, converter)),
                conversions,
                footer.getFileMetaData().getKeyValueMetaData().containsKey(ParquetReadSupport.SPARK_METADATA_KEY()),
                chunks.stream().anyMatch(chunk -> chunk.getEncodings().contains(Encoding.BYTE_STREAM_SPLIT)),
                stored.getColumns().stream().anyMatch(Int96PrecisionCheck::isInt96),
                ParquetRowCounts.agreedOn(file, footer, in));
    }

    private static ParquetMetadata read(HadoopInputFile file, SeekableInputStream in) {
        try {
            var options = HadoopReadOptions.builder(file.getConfiguration(), file.getPath());
            return ParquetFileReader.readFooter(file, options.build(), in);
        } catch (IOException | RuntimeException failure) {
            if (String.valueOf(failure.getMessage()).contains("is not a Parquet file")) {
                throw new CodedException(
                        ErrorCode.CORRUPT_FILE,
                        file.getPath() + " is not a whole Parquet file. (A CSV file's name must end in .csv or .tsv.)",
                        failure);
            }
            throw ReadErrorClassifier.file(file.getPath(), failure);
        }
    }

    /**
     * Files that were joined end to end look like the last of them. The others then lie within as many bytes as its
     * columns leave over, and the first ends with the length of its footer and Parquet's mark, which the next repeats.
     */
    private static void requireOneFile(FileStatus file, List<ColumnChunkMetaData> chunks, SeekableInputStream whole)
            throws IOException {
        long spareBytes = file.getLen()
                - chunks.stream().mapToLong(ColumnChunkMetaData::getTotalSize).sum();
        whole.seek(0);
        var in = new BufferedInputStream(whole);
        long lastEight = 0;
        int fourBefore = 0;
        for (long at = 0; at < Math.min(spareBytes, file.getLen()); at++) {
            fourBefore = fourBefore << 8 | (int) (lastEight >>> 56);
            lastEight = lastEight << 8 | in.read();
            int footerBytes = Integer.reverseBytes(fourBefore);
            if (lastEight == TWO_MARKS && footerBytes >= LEAST_FOOTER_BYTES && footerBytes < at) {
                throw new CodedException(
                        ErrorCode.CORRUPT_FILE,
                        file.getPath() + " is several Parquet files, joined end to end. Load them from a folder.");
            }
        }
    }

    private static StructType schemaOf(
            FileStatus file, ParquetMetadata footer, ParquetToSparkSchemaConverter converter) {
        MessageType bare = withoutConvertedTypes(footer.getFileMetaData().getSchema());
        var notes = new ParquetMetadata(
                new FileMetaData(bare, footer.getFileMetaData().getKeyValueMetaData(), null, null, null), List.of());
        try {
            StructType noted = ParquetFileFormat.readSchemaFromFooter(new Footer(file.getPath(), notes), converter);
            StructType schema = NestedTypes.merge(converter.convert(bare), noted, ParquetFooter::refined);
            DataSourceUtils.verifySchema(new ParquetFileFormat(), schema, true);
            return schema.asNullable();
        } catch (Exception failure) { // Scala throws checked exceptions undeclared.
            if (failure instanceof AnalysisException analysis) {
                throw unsupported(file, analysis.getSimpleMessage().replaceFirst("\\.? SQLSTATE.*", ""));
            }
            throw failure;
        }
    }

    /**
     * Spark notes its schema in the footer, and other writers keep that note when they change the columns. So the stored
     * schema decides, and the note only tells the types that Parquet stores alike, such as an interval and a number.
     */
    private static DataType refined(DataType stored, DataType noted) {
        return isStoredAs(noted, stored) ? noted : stored;
    }

    private static boolean isStoredAs(DataType noted, DataType stored) {
        if (noted instanceof UserDefinedType<?> defined) {
            return DataType.equalsIgnoreNullability(
                    defined.sqlType(), NestedTypes.merge(stored, defined.sqlType(), ParquetFooter::refined));
        } else if (noted instanceof VariantType && stored instanceof StructType struct) {
            return Arrays.asList(struct.fieldNames()).containsAll(Set.of("metadata", "value"));
        }
        return noted instanceof YearMonthIntervalType && stored instanceof IntegerType
                || noted instanceof DayTimeIntervalType && stored instanceof LongType
                || noted instanceof StringType && stored instanceof StringType;
    }

    private static Map<String, ParquetConversion> conversionsOf(
            FileStatus file, MessageType stored, ArrowDurations durations) {
        Map<String, ParquetConversion> conversions = new HashMap<>();
        for (ColumnDescriptor column : stored.getColumns()) {
            String name = column.getPath()[0];
            PrimitiveType type = column.getPrimitiveType();
            LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
            if (annotation instanceof DecimalLogicalTypeAnnotation decimal
                    && decimal.getPrecision() > DecimalType.MAX_PRECISION()) {
                throw unsupported(file, annotation + " in " + name);
            }
            boolean isBareLong = annotation == null && type.getPrimitiveTypeName() == PrimitiveTypeName.INT64;
            Optional<ParquetConversion> needed = isBareLong
                    ? durations.unitIn(name).map(ParquetConversion.DurationToInterval::new)
                    : ParquetConversion.of(type);
            needed.ifPresent(conversion -> {
                if (column.getPath().length > 1 || column.getMaxRepetitionLevel() > 0) {
                    throw unsupported(file, (isBareLong ? "a duration" : annotation) + " inside " + name);
                }
                conversions.put(name, conversion);
            });
        }
        return conversions;
    }

    private static MessageType withoutConvertedTypes(MessageType stored) {
        return new MessageType(
                stored.getName(),
                stored.getFields().stream()
                        .map(column -> ParquetConversion.of(column).isPresent()
                                ? column.asPrimitiveType().withLogicalTypeAnnotation(null)
                                : column)
                        .toList());
    }

    private static CodedException unsupported(FileStatus file, String what) {
        return new CodedException(
                ErrorCode.UNSUPPORTED_INPUT,
                "%s holds a type that Spark lacks: %s. Write that column as text, and load again."
                        .formatted(file.getPath(), what));
    }
}
