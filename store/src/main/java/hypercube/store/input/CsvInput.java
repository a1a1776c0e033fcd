package hypercube.store.input;

import com.google.common.collect.Iterators;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.CollectionAccumulator;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Reads CSV files on the executors: cuts them into pieces, learns each column's type and notation, and converts.
 * Spark's own reader knows no line numbers, cannot split a file that has quoted line ends, and rounds values to fit.
 */
final class CsvInput {
    private final SparkSession spark;
    private final Optional<InputSchema> table;
    private final CsvOptions options;
    private final StructType declaredTypes;
    private final Broadcast<SerializableConfiguration> hadoop;
    private final CollectionAccumulator<String> notes;

    /** @param notes gets what the user should know about how the files were read, as the rows are computed */
    CsvInput(
            SparkSession spark,
            Optional<InputSchema> table,
            CsvOptions options,
            Configuration hadoop,
            CollectionAccumulator<String> notes) {
        this.spark = spark;
        this.table = table;
        this.options = options;
        this.declaredTypes = options.types();
        this.hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), hadoop);
        this.notes = notes;
    }

    Dataset<Row> read(List<FileListing> listings) {
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        List<CsvFile> files = listings.stream()
                .flatMap(listing -> listing.files().stream()
                        .map(file -> new CsvFile(
                                file.getPath().toString(), file.getLen(), folderColumns(listing, file), options)))
                .toList();
        Passes passes = new Passes(options, hadoop, notes);
        List<CsvTask> tasks =
                context.parallelize(files, files.size()).flatMap(passes::cut).collect();
        InputSchema header = table.map(columns -> columns.admitting(tasks.get(0).columns(table)))
                .orElseGet(() -> tasks.get(0).columns(table));
        tasks.forEach(task -> header.requireIn(task.columns(table)));
        String[] names = header.schema().fieldNames();

        // Several pieces go to one task once the cores are busy, so that a large load makes large files.
        int partitions = Math.min(tasks.size(), Math.max(context.defaultParallelism(), tasks.size() / 32));
        JavaRDD<CsvTask> spread = context.parallelize(tasks, partitions);
        Set<Character> delimiters = Set.copyOf(
                tasks.stream().map(task -> task.dialect().delimiter()).toList());
        CsvColumnProfile[] profiles = passes.emptyProfiles(names);
        if (table.map(InputSchema::evolves).orElse(true)
                || delimiters.contains(';')
                || !tasks.stream().allMatch(CsvTask::startsPlain)) {
            spread.mapPartitions(own -> Iterators.singletonIterator(passes.profile(own, names)))
                    .collect()
                    .forEach(later -> Arrays.setAll(profiles, at -> profiles[at].merge(later[at])));
        }
        CsvColumn[] columns = new CsvColumn[names.length];
        StructType schema = new StructType();
        for (int at = 0; at < names.length; at++) {
            columns[at] = column(names[at], profiles[at], delimiters);
            schema = schema.add(names[at], columns[at].type());
        }
        return spark.createDataFrame(spread.flatMap(task -> passes.convert(task, names, columns)), schema);
    }

    private List<String[]> folderColumns(FileListing listing, FileStatus file) {
        List<String[]> columns = FolderColumns.of(listing, file);
        return table.isEmpty()
                ? columns
                : columns.stream()
                        .map(column -> new String[] {
                            column[0],
                            FolderColumns.unpadded(column[1], table.get().typeOf(column[0]))
                        })
                        .toList();
    }

    private CsvColumn column(String name, CsvColumnProfile profile, Set<Character> delimiters) {
        Optional<DataType> declared = declaredType(name);
        DataType type = table.flatMap(columns -> columns.fixedTypeOf(name, declared))
                .or(() -> declared)
                .orElseGet(() -> profile.type(delimiters.contains(','), notes::add));
        if (declared.isPresent() && !declared.get().equals(type)) {
            throw new CodedException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "The column %s of %s is %s, and an append cannot make it %s. Load the whole table again."
                            .formatted(
                                    name,
                                    table.orElseThrow().owner(),
                                    type.sql(),
                                    declared.get().sql()));
        } else if (CsvColumn.isText(type)) {
            return new CsvColumn(name, type, List.of(), true, declared.isPresent());
        }
        boolean numeric = type instanceof NumericType;
        List<CsvNotation> notations = profile.fittingNotations().stream()
                .filter(notation -> notation instanceof CsvNumberNotation == numeric)
                .toList();
        // Semicolons are the delimiter of the countries in which 1.234 is a whole number.
        if (numeric && options.decimalMark().isEmpty() && !delimiters.equals(Set.of(';'))) {
            profile.requirePlainFractionsUnchanged();
        }
        boolean plainFirst = numeric
                ? options.decimalMark().map("."::equals).orElse(profile.isPlain() && !delimiters.contains(';'))
                : options.dateFormat().isEmpty();
        return new CsvColumn(name, type, notations, plainFirst, declared.isPresent());
    }

    private Optional<DataType> declaredType(String name) {
        return Arrays.stream(declaredTypes.fields())
                .filter(column -> InputSchema.key(column.name()).equals(InputSchema.key(name)))
                .map(StructField::dataType)
                .findFirst();
    }

    /** The work of the executors. */
    private record Passes(
            CsvOptions options, Broadcast<SerializableConfiguration> hadoop, CollectionAccumulator<String> notes)
            implements Serializable {
        Iterator<CsvTask> cut(CsvFile file) {
            return CsvTask.of(file, hadoop.value().value(), notes::add).iterator();
        }

        CsvColumnProfile[] emptyProfiles(String[] names) {
            List<CsvNotation> notations = CsvNotation.allowedBy(options);
            return Arrays.stream(names)
                    .map(name -> new CsvColumnProfile(name, notations))
                    .toArray(CsvColumnProfile[]::new);
        }

        CsvColumnProfile[] profile(Iterator<CsvTask> tasks, String[] names) {
            CsvColumnProfile[] profiles = emptyProfiles(names);
            tasks.forEachRemaining(task -> task.lines(names, hadoop.value().value(), eachOnce())
                    .forEachRemaining(line -> {
                        for (int at = 0; at < profiles.length; at++) {
                            profiles[at].add(line.fields()[at], task.file(), line.number());
                        }
                    }));
            return profiles;
        }

        Iterator<Row> convert(CsvTask task, String[] names, CsvColumn[] columns) {
            Consumer<String> ownNotes = eachOnce();
            return Iterators.transform(task.lines(names, hadoop.value().value(), ownNotes), line -> {
                Object[] values = new Object[columns.length];
                for (int at = 0; at < values.length; at++) {
                    values[at] = columns[at].value(line.fields()[at], task.file(), line.number(), ownNotes);
                }
                return RowFactory.create(values);
            });
        }

        private Consumer<String> eachOnce() {
            Set<String> noted = new HashSet<>();
            return note -> {
                if (noted.add(note)) {
                    notes.add(note);
                }
            };
        }
    }
}
