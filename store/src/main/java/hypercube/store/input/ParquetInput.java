package hypercube.store.input;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.apache.spark.sql.functions.input_file_name;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.table.ReaderSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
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
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.NullType;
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
    /** Files that agree in this can be read by one scan. */
    private record StoredForm(StructType schema, Map<String, ParquetConversion> conversions) {}

    /**
     * One input for each listing.
     *
     * @param table the table's columns, for an append
     * @param folderTypes the type of each column that folders give, by its name
     */
    static List<ParquetInput> read(
            SparkSession spark,
            List<FileListing> listings,
            Optional<InputSchema> table,
            Function<String, DataType> folderTypes,
            Configuration hadoop) {
        List<List<ParquetInput>> scans = listings.stream()
                .map(listing -> scansOf(spark, listing, folderTypes, hadoop))
                .toList();
        StructType known = Stream.concat(
                        table.stream(), scans.stream().flatMap(List::stream).map(ParquetInput::columns))
                .map(InputSchema::schema)
                .reduce(ParquetInput::withTypesFrom)
                .orElseThrow();
        // Spark's own VOID is a type that its writer chose. Otherwise such a column is text, as an empty one of a CSV
        // is.
        boolean keepsVoid =
                table.isPresent() || scans.get(0).get(0).footers.get(0).hasSparksNote();
        StructType types =
                keepsVoid ? known : NestedTypes.merge(known, known, (type, same) -> orElse(type, DataTypes.StringType));
        return scans.stream()
                .map(ofListing -> ofListing.stream()
                        .map(scan -> scan.typedLike(types))
                        .reduce(ParquetInput::followedBy)
                        .orElseThrow())
                .toList();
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

    private InputSchema columns() {
        return new InputSchema(footers.get(0).columns().owner(), rows.schema());
    }

    private ParquetInput followedBy(ParquetInput next) {
        columns().requireIn(next.columns());
        return new ParquetInput(
                rows.union(columns().arrange(next.rows)),
                Stream.concat(footers.stream(), next.footers.stream()).toList());
    }

    /** pyarrow gives no type to a column that is NULL throughout, or to the items of lists that are all empty. */
    private ParquetInput typedLike(StructType types) {
        Column[] columns = Arrays.stream(withTypesFrom(rows.schema(), types).fields())
                .map(field ->
                        InputSchema.named(field.name()).cast(field.dataType()).as(field.name()))
                .toArray(Column[]::new);
        return new ParquetInput(rows.select(columns), footers);
    }

    private static StructType withTypesFrom(StructType own, StructType other) {
        return NestedTypes.merge(own, other, ParquetInput::orElse);
    }

    private static DataType orElse(DataType type, DataType ifVoid) {
        return type instanceof NullType ? ifVoid : type;
    }

    private static List<ParquetInput> scansOf(
            SparkSession spark, FileListing listing, Function<String, DataType> folderTypes, Configuration hadoop) {
        SQLConf settings = spark.sessionState().conf().clone();
        // This annotation marks a column without a type or a value, which Spark then reads as VOID.
        settings.setConfString(
                SQLConf.PARQUET_READER_RESPECT_UNKNOWN_TYPE_ANNOTATION().key(), "true");
        var converter = new ParquetToSparkSchemaConverter(settings);
        List<ParquetFooter> footers = listing.readEach(file -> ParquetFooter.of(file, converter, hadoop));
        ListedFileIndex index = index(listing, footers.get(0).columns(), folderTypes);
        checkOnExecutors(spark, footers.stream().filter(ParquetFooter::hasInt96), hadoop, Int96PrecisionCheck::run);
        if (footers.stream().anyMatch(ParquetFooter::hasByteStreams)) {
            // Only Spark's slower reader knows this encoding. The session is the load's own.
            spark.conf().set(SQLConf.PARQUET_VECTORIZED_READER_ENABLED().key(), false);
        }
        Map<StoredForm, List<ParquetFooter>> alike = footers.stream()
                .collect(groupingBy(
                        footer -> new StoredForm(footer.columns().schema(), footer.conversions()),
                        LinkedHashMap::new,
                        toList()));
        return alike.values().stream().map(files -> scan(spark, index, files)).toList();
    }

    private static ParquetInput scan(SparkSession spark, ListedFileIndex index, List<ParquetFooter> footers) {
        ParquetFooter first = footers.get(0);
        for (String name : index.partitionSchema().fieldNames()) {
            if (first.columns().has(name)) {
                throw new CodedException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "%s has the extra column %s, which other files take from their folders."
                                .formatted(first.columns().owner(), name));
            }
        }
        var relation = new HadoopFsRelation(
                index.only(
                        footers.stream().map(footer -> footer.file().getPath()).collect(toSet())),
                index.partitionSchema(),
                first.columns().schema(),
                Option.empty(),
                new CheckedParquetFormat(),
                scala.collection.immutable.Map.from(CollectionConverters.asScala(ReaderSettings.STRICT)),
                spark);
        Dataset<Row> rows = spark.baseRelationToDataFrame(relation);
        Column[] columns = Arrays.stream(rows.columns())
                .map(name -> first.conversions().containsKey(name)
                        ? first.conversions().get(name).convert(name).as(name)
                        : InputSchema.named(name))
                .toArray(Column[]::new);
        return new ParquetInput(rows.select(columns), footers);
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
            Object value = CsvValue.parse(FolderColumns.unpadded(column[1], type), type);
            if (value == CsvValue.MISFIT) {
                throw FolderColumns.misfit(column[0], type, column[1], file.getPath());
            }
            values[at] = CatalystTypeConverters.convertToCatalyst(value);
        }
        return new GenericInternalRow(values);
    }
}
