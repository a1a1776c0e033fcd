package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.util.CollectionAccumulator;

/** The rows that a load gives one table, checked as far as they can be before anything is written. */
public final class LoadInput {
    private static final int MOST_NOTES = 20;

    private final Dataset<Row> rows;
    private final CollectionAccumulator<String> notes;
    private final List<FileListing> listings;

    /** One for each listing; none if the files are CSV. */
    private final List<ParquetInput> parquet;

    /** The rows that the footers of the Parquet files count, or that the survey of the CSV files found. */
    private final long countedRows;

    private LoadInput(
            Dataset<Row> rows,
            List<FileListing> listings,
            List<ParquetInput> parquet,
            long countedRows,
            CollectionAccumulator<String> notes) {
        this.countedRows = countedRows;
        this.notes = notes;
        this.rows = rows;
        this.listings = listings;
        this.parquet = parquet;
    }

    /**
     * @param table the columns that the files must have, for an append
     * @param replacedNames those of the columns that the table has so far, which show a CSV file's line to be its header.
     *     They show nothing if the options give other names, since they may be a row that was taken for a header
     */
    public static LoadInput read(
            SparkSession spark,
            List<FileListing> listings,
            Optional<InputSchema> table,
            Supplier<List<String>> replacedNames,
            StoredColumns stored,
            CsvOptions options) {
        CollectionAccumulator<String> notes = spark.sparkContext().collectionAccumulator();
        Configuration hadoop = spark.sessionState().newHadoopConf();
        List<ParquetInput> parquet =
                areCsv(listings) ? List.of() : readParquet(spark, listings, table, options, hadoop);
        Optional<CsvInput> csv = parquet.isEmpty()
                ? Optional.of(CsvInput.read(
                        spark,
                        listings,
                        table,
                        table.isEmpty() && options.columns().isEmpty() ? replacedNames.get() : List.of(),
                        stored,
                        options,
                        hadoop,
                        notes))
                : Optional.empty();
        List<Dataset<Row>> parts = csv.map(input -> List.of(input.rows()))
                .orElseGet(() -> parquet.stream().map(ParquetInput::rows).toList());
        long counted = csv.map(CsvInput::surveyedRows)
                .orElseGet(() ->
                        parquet.stream().mapToLong(ParquetInput::rowsInFooters).sum());

        InputSchema columns = table.orElseGet(() -> columnsOf(listings.get(0), parts.get(0)));
        for (int part = 0; part < parts.size(); part++) {
            columns = columns.admitting(columnsOf(listings.get(part), parts.get(part)));
        }
        List<Dataset<Row>> widened = parts.stream().map(columns::widen).toList();
        for (int part = 0; part < parts.size(); part++) {
            columns.requireIn(columnsOf(listings.get(part), widened.get(part)));
        }
        return new LoadInput(
                widened.stream().map(columns::arrange).reduce(Dataset::union).orElseThrow(),
                listings,
                parquet,
                counted,
                notes);
    }

    public Dataset<Row> rows() {
        return rows;
    }

    /** Whether the column is read from text, in a CSV file or in a folder's name, and so can be given a type. */
    public boolean readsFromText(String name) {
        return columnsOf(listings.get(0), rows).has(name)
                && (parquet.isEmpty()
                        || parquet.stream()
                                .anyMatch(input ->
                                        !input.footers().get(0).columns().has(name)));
    }

    /** What the user should know about how the files were read. It is complete once the rows are written. */
    public List<String> notes() {
        List<String> all = notes.value().stream()
                .distinct()
                .sorted(Comparator.comparing((String note) -> !note.startsWith(CsvHeader.NOTE))
                        .thenComparing(note -> note))
                .toList();
        return all.size() <= MOST_NOTES
                ? all
                : Stream.concat(
                                all.stream().limit(MOST_NOTES),
                                Stream.of("And %,d more notes.".formatted(all.size() - MOST_NOTES)))
                        .toList();
    }

    public long bytes() {
        return listings.stream().mapToLong(listing -> listing.size().bytes()).sum();
    }

    /** Refuses the load unless its files are still as they were listed, and gave the rows that were counted in them. */
    public void verify(long writtenRows) {
        listings.forEach(FileListing::requireUnchanged);
        if (writtenRows != countedRows) {
            Path culprit = parquet.stream()
                    .flatMap(input -> input.miscountedFile().stream())
                    .findFirst()
                    .orElse(listings.get(0).base());
            throw new CodedException(
                    ErrorCode.CORRUPT_FILE,
                    "Cannot read %s exactly: the %s of the load count %,d rows, and its files gave %,d."
                            .formatted(culprit, parquet.isEmpty() ? "records" : "footers", countedRows, writtenRows));
        }
    }

    private static boolean areCsv(List<FileListing> listings) {
        List<FileStatus> files =
                listings.stream().flatMap(listing -> listing.files().stream()).toList();
        Optional<FileStatus> csv = files.stream().filter(CsvFile::isOne).findFirst();
        Optional<FileStatus> other =
                files.stream().filter(file -> !CsvFile.isOne(file)).findFirst();
        if (csv.isPresent() && other.isPresent()) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "%s is CSV and %s is not; load one format into a table at a time."
                            .formatted(csv.get().getPath(), other.get().getPath()));
        }
        return csv.isPresent();
    }

    private static List<ParquetInput> readParquet(
            SparkSession spark,
            List<FileListing> listings,
            Optional<InputSchema> table,
            CsvOptions options,
            Configuration hadoop) {
        Map<String, Map<String, Path>> texts = FolderColumns.textsIn(listings);
        Map<String, DataType> types = new HashMap<>();
        Function<String, DataType> folderTypes = name ->
                types.computeIfAbsent(InputSchema.key(name), key -> folderType(name, texts.get(key), table, options));
        return ParquetInput.read(spark, listings, table, folderTypes, hadoop);
    }

    private static DataType folderType(
            String name, Map<String, Path> texts, Optional<InputSchema> table, CsvOptions options) {
        Optional<DataType> declared = Stream.of(options.types().fields())
                .filter(column -> InputSchema.key(column.name()).equals(InputSchema.key(name)))
                .map(StructField::dataType)
                .findFirst();
        if (table.isEmpty()) {
            return declared.orElseGet(() -> FolderColumns.parquetType(texts.keySet()));
        }
        DataType type = table.get().typeOf(name);
        if (declared.isEmpty()) {
            texts.forEach((text, file) -> FolderColumns.requireKeptAsWritten(name, type, text, file));
        } else if (!declared.get().equals(type)) {
            throw table.get().cannotRetype(name, type, declared.get());
        }
        return type;
    }

    /** All files of a listing have the same columns, so its first one stands for them in messages. */
    private static InputSchema columnsOf(FileListing listing, Dataset<Row> rows) {
        return new InputSchema(listing.files().get(0).getPath().toString(), rows.schema());
    }
}
