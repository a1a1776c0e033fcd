package hypercube.store.input;

import static org.apache.spark.sql.functions.call_function;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.raise_error;
import static org.apache.spark.sql.functions.timestamp_micros;
import static org.apache.spark.sql.functions.when;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.table.ReaderSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.Footer;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFooterReader;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** Reads Parquet files. Spark alone would trust one file's schema, and fill the others' missing columns with NULL. */
final class ParquetInput {
    /** @param nanos the columns of nanosecond timestamps, which Spark reads as numbers, and the type that each becomes */
    private record Described(InputSchema columns, Map<String, DataType> nanos) {}

    private ParquetInput() {}

    static Dataset<Row> read(SparkSession spark, FileListing listing, Configuration hadoop) {
        var converter = new ParquetToSparkSchemaConverter(spark.sessionState().conf());
        List<Described> files = listing.files().parallelStream()
                .map(file -> describe(file, converter, hadoop))
                .toList();
        Described first = files.get(0);
        for (Described file : files) {
            first.columns.requireIn(file.columns);
            if (!file.nanos.equals(first.nanos)) {
                throw new CodedException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "%s and %s have different timestamp columns."
                                .formatted(first.columns.owner(), file.columns.owner()));
            }
        }
        DataFrameReader reader = spark.read()
                .schema(first.columns.schema())
                .option("__globPaths__", false)
                .options(ReaderSettings.STRICT);
        listing.folder().ifPresent(folder -> reader.option("basePath", folder.toString()));
        Dataset<Row> rows = reader.parquet(
                listing.files().stream().map(file -> file.getPath().toString()).toArray(String[]::new));
        if (rows.inputFiles().length != files.size()) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "Spark would skip a file at %s; its name must not start with '_' or '.', nor end in '._COPYING_'."
                            .formatted(first.columns.owner()));
        }
        return rows.select(Arrays.stream(rows.columns())
                .map(name ->
                        first.nanos.containsKey(name) ? inMicros(name, first.nanos.get(name)) : InputSchema.named(name))
                .toArray(Column[]::new));
    }

    private static Described describe(FileStatus file, ParquetToSparkSchemaConverter converter, Configuration hadoop) {
        ParquetMetadata footer = footerOf(file, hadoop);
        Map<String, DataType> nanos = new HashMap<>();
        for (ColumnDescriptor column : footer.getFileMetaData().getSchema().getColumns()) {
            if (column.getPrimitiveType().getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation stamp
                    && stamp.getUnit() == TimeUnit.NANOS) {
                if (column.getPath().length > 1) {
                    throw unsupported(file, "nanosecond timestamps inside " + column.getPath()[0]);
                }
                nanos.put(
                        column.getPath()[0],
                        stamp.isAdjustedToUTC() ? DataTypes.TimestampType : DataTypes.TimestampNTZType);
            }
        }
        try {
            var schema = ParquetFileFormat.readSchemaFromFooter(new Footer(file.getPath(), footer), converter);
            return new Described(new InputSchema(file.getPath().toString(), schema), nanos);
        } catch (Exception failure) { // Scala throws checked exceptions undeclared.
            if (failure instanceof AnalysisException analysis) {
                throw unsupported(file, analysis.getSimpleMessage().replaceFirst("\\.? SQLSTATE.*", ""));
            }
            throw failure;
        }
    }

    private static ParquetMetadata footerOf(FileStatus file, Configuration hadoop) {
        try {
            return ParquetFooterReader.readFooter(
                    HadoopInputFile.fromStatus(file, hadoop), ParquetMetadataConverter.SKIP_ROW_GROUPS);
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

    /** pandas writes nanoseconds by default. Spark keeps microseconds, so the rest must be zero. */
    private static Column inMicros(String name, DataType type) {
        Column nanos = InputSchema.named(name);
        String tooFine = new CodedException(
                        ErrorCode.UNSUPPORTED_INPUT,
                        "The column %s has timestamps finer than a microsecond; round them first.".formatted(name))
                .getMessage();
        return when(nanos.mod(1000).notEqual(0), raise_error(lit(tooFine + "\n")))
                .otherwise(timestamp_micros(call_function("div", nanos, lit(1000))))
                .cast(type)
                .as(name);
    }

    private static CodedException unsupported(FileStatus file, String what) {
        return new CodedException(
                ErrorCode.UNSUPPORTED_INPUT,
                "%s holds a type that Spark lacks: %s. Write that column as text, and load again."
                        .formatted(file.getPath(), what));
    }
}
