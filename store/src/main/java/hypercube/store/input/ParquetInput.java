package hypercube.store.input;

import static java.util.stream.Collectors.toMap;
import static org.apache.spark.sql.functions.call_function;
import static org.apache.spark.sql.functions.concat;
import static org.apache.spark.sql.functions.input_file_name;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.raise_error;
import static org.apache.spark.sql.functions.timestamp_micros;
import static org.apache.spark.sql.functions.when;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.table.ReaderSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The rows of a listing's Parquet files. Spark alone would trust one file's schema, and fill the others' missing columns
 * with NULL.
 */
record ParquetInput(Dataset<Row> rows, List<ParquetFooter> footers) {
    /** @param folderTypes the type of each column that folders give, by its name */
    static ParquetInput read(
            SparkSession spark, FileListing listing, Function<String, DataType> folderTypes, Configuration hadoop) {
        SQLConf settings = spark.sessionState().conf();
        List<ParquetFooter> footers = listing.files().parallelStream()
                .map(file -> ParquetFooter.of(file, settings, hadoop))
                .toList();
        ParquetFooter first = footers.get(0);
        for (ParquetFooter footer : footers) {
            first.columns().requireIn(footer.columns());
            if (!footer.nanos().equals(first.nanos())) {
                throw new CodedException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "%s and %s have different timestamp columns."
                                .formatted(
                                        first.columns().owner(),
                                        footer.columns().owner()));
            }
        }
        ListedFileIndex index = index(listing, first.columns(), folderTypes);
        checkOnExecutors(spark, footers.stream().filter(ParquetFooter::hasGzip), hadoop, GzipPageCheck::run);
        checkOnExecutors(spark, footers.stream().filter(ParquetFooter::hasInt96), hadoop, Int96PrecisionCheck::run);
        var relation = new HadoopFsRelation(
                index,
                index.partitionSchema(),
                first.columns().schema(),
                Option.empty(),
                new ParquetFileFormat(),
                scala.collection.immutable.Map.from(CollectionConverters.asScala(ReaderSettings.STRICT)),
                spark);
        Dataset<Row> rows = spark.baseRelationToDataFrame(relation);
        Column[] columns = Arrays.stream(rows.columns())
                .map(name -> first.nanos().containsKey(name)
                        ? inMicros(name, first.nanos().get(name))
                        : InputSchema.named(name))
                .toArray(Column[]::new);
        return new ParquetInput(rows.select(columns), footers);
    }

    long rowsInFooters() {
        return footers.stream().mapToLong(ParquetFooter::rows).sum();
    }

    /** Reads the files again, to find one that does not give the rows that its footer counts. */
    Optional<Path> miscountedFile() {
        Map<Path, Long> counts = rows.groupBy(input_file_name()).count().collectAsList().stream()
                .collect(toMap(row -> SparkPath.fromUrlString(row.getString(0)).toPath(), row -> row.getLong(1)));
        return footers.stream()
                .filter(footer -> counts.getOrDefault(footer.file().getPath(), 0L) != footer.rows())
                .map(footer -> footer.file().getPath())
                .findFirst();
    }

    private static void checkOnExecutors(
            SparkSession spark,
            Stream<ParquetFooter> files,
            Configuration conf,
            VoidFunction2<Path, Configuration> check) {
        List<String> paths =
                files.map(footer -> footer.file().getPath().toString()).toList();
        if (paths.isEmpty()) {
            return;
        }
        Configuration strict = new Configuration(conf);
        ReaderSettings.STRICT.forEach(strict::set);
        var hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), strict);
        JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(paths, paths.size())
                .foreach(path -> check.call(new Path(path), hadoop.value().value()));
    }

    /** Some writers keep a folder's column in the files too. The files' own values are then the ones that are loaded. */
    private static ListedFileIndex index(FileListing listing, InputSchema own, Function<String, DataType> folderTypes) {
        InputSchema first = null;
        StructType added = null;
        List<PartitionDirectory> partitions = new ArrayList<>();
        for (FileStatus file : listing.files()) {
            List<String[]> columns = FolderColumns.of(listing, file).stream()
                    .filter(column -> !own.has(column[0]))
                    .toList();
            StructType schema = new StructType(columns.stream()
                    .map(column -> DataTypes.createStructField(column[0], folderTypes.apply(column[0]), true))
                    .toArray(StructField[]::new));
            InputSchema all = new InputSchema(
                    file.getPath().toString(),
                    new StructType(ArrayUtils.addAll(own.schema().fields(), schema.fields())));
            if (first == null) {
                first = all;
                added = schema;
            }
            first.requireIn(all);
            partitions.add(PartitionDirectory.apply(values(file, columns, added), new FileStatus[] {file}));
        }
        return new ListedFileIndex(listing, added, partitions);
    }

    private static InternalRow values(FileStatus file, List<String[]> columns, StructType schema) {
        Object[] values = new Object[schema.size()];
        List<String> keys =
                Arrays.stream(schema.fieldNames()).map(InputSchema::key).toList();
        for (String[] column : columns) {
            int at = keys.indexOf(InputSchema.key(column[0]));
            DataType type = schema.fields()[at].dataType();
            Object value = CsvValue.parse(column[1], type);
            if (value == CsvValue.MISFIT) {
                throw new CodedException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "The column %s is %s, which cannot hold exactly the value '%s' in the path of %s."
                                .formatted(column[0], type.sql(), column[1], file.getPath()));
            }
            values[at] = CatalystTypeConverters.convertToCatalyst(value);
        }
        return new GenericInternalRow(values);
    }

    /** pandas writes nanoseconds by default. Spark keeps microseconds, so the rest must be zero. */
    private static Column inMicros(String name, DataType type) {
        Column nanos = InputSchema.named(name);
        String tooFine = "The column %s has timestamps finer than a microsecond; round them first.".formatted(name);
        Column refusal = raise_error(concat(lit(tooFine + " They are in "), input_file_name(), lit(".")));
        return when(nanos.mod(1000).notEqual(0), refusal)
                .otherwise(timestamp_micros(call_function("div", nanos, lit(1000))))
                .cast(type)
                .as(name);
    }
}
