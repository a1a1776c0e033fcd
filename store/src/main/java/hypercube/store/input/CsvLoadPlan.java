package hypercube.store.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Decides how the CSV files of one table are read: which of their records are rows, each column's type, and each file's
 * notation. First loads, appends and the columns that folders give are all decided here, from a survey of every row.
 */
final class CsvLoadPlan {
    private final Optional<InputSchema> table;
    private final StoredColumns stored;
    private final CsvOptions options;
    private final Consumer<String> notes;
    private final Map<String, DataType> declaredTypes = new HashMap<>();
    private final List<CsvSurvey> files;

    /** For each file and each of the table's columns, its place among the file's. */
    private final int[][] orders;

    private final StructType schema;
    private final List<CsvConversion> conversions = new ArrayList<>();

    /**
     * @param tasks the pieces of all files, in order
     * @param surveyor gives the survey of each of them
     * @param table the columns that the files must have, for an append
     */
    CsvLoadPlan(
            List<CsvTask> tasks,
            Function<List<CsvTask>, List<CsvSurvey>> surveyor,
            Optional<InputSchema> table,
            StoredColumns stored,
            Consumer<String> notes) {
        this.table = table;
        this.stored = stored;
        this.options = tasks.get(0).layout().file().options();
        this.notes = notes;
        for (StructField column : options.types().fields()) {
            declaredTypes.putIfAbsent(InputSchema.key(column.name()), column.dataType());
        }
        String[] names = commonNames(tasks);
        this.files = CsvSurvey.byFile(tasks, surveyor.apply(tasks));
        files.forEach(file -> file.finish(notes));
        this.orders = files.stream().map(file -> orderIn(file.layout(), names)).toArray(int[][]::new);
        this.schema = new StructType(IntStream.range(0, names.length)
                .mapToObj(at -> DataTypes.createStructField(names[at], type(names[at], at), true))
                .toArray(StructField[]::new));
        int file = -1;
        CsvColumn[] columns = null;
        for (CsvTask task : tasks) {
            if (task.startsFile()) {
                columns = columnsOf(++file);
            }
            conversions.add(new CsvConversion(task, files.get(file).lastLine(), orders[file], columns));
        }
    }

    /** The {@link InputSchema#key} of each name that a header may be expected to have. */
    static Set<String> knownNames(Optional<InputSchema> table, CsvOptions options) {
        return Stream.concat(
                        Stream.concat(table.map(InputSchema::schema).stream(), Stream.of(options.types()))
                                .flatMap(columns -> Arrays.stream(columns.fieldNames())),
                        options.columns().orElse(List.of()).stream())
                .map(InputSchema::key)
                .collect(Collectors.toSet());
    }

    StructType schema() {
        return schema;
    }

    List<CsvConversion> conversions() {
        return conversions;
    }

    /** The records that are neither headers nor blank, nor reported as left out. */
    long rows() {
        return files.stream().mapToLong(CsvSurvey::rows).sum();
    }

    private String[] commonNames(List<CsvTask> tasks) {
        InputSchema first = asColumns(tasks.get(0).layout());
        InputSchema all = table.map(columns -> columns.admitting(first)).orElse(first);
        tasks.stream().filter(CsvTask::startsFile).forEach(task -> all.requireIn(asColumns(task.layout())));
        return all.schema().fieldNames();
    }

    /** The file's columns, with the types that they have in the table, or else as strings. */
    private InputSchema asColumns(CsvLayout layout) {
        return new InputSchema(
                layout.file().path(),
                new StructType(layout.names().stream()
                        .map(name -> DataTypes.createStructField(
                                name, table.map(columns -> columns.typeOf(name)).orElse(DataTypes.StringType), true))
                        .toArray(StructField[]::new)));
    }

    private static int[] orderIn(CsvLayout layout, String[] names) {
        Map<String, Integer> places = new HashMap<>();
        layout.names().forEach(name -> places.put(InputSchema.key(name), places.size()));
        return Arrays.stream(names).map(InputSchema::key).mapToInt(places::get).toArray();
    }

    private DataType type(String name, int column) {
        Optional<DataType> declared = Optional.ofNullable(declaredTypes.get(InputSchema.key(name)));
        Optional<DataType> fixed = table.flatMap(columns -> columns.fixedTypeOf(name, declared));
        if (fixed.isEmpty()) {
            return declared.orElseGet(() -> inferredType(name, column));
        } else if (declared.isPresent() && !declared.equals(fixed)) {
            throw table.orElseThrow().cannotRetype(name, fixed.get(), declared.get());
        } else if (declared.isEmpty() && fixed.get().equals(DataTypes.StringType) && !isFromFolders(column)) {
            requireMeantAsText(name, column);
        }
        return fixed.get();
    }

    /** A column that has never had a value is text only because nothing showed its type. */
    private void requireMeantAsText(String name, int column) {
        profile(name, column)
                .valueThatIsNoText(!stored.files().isEmpty())
                .filter(cell -> !stored.hasValuesIn(name))
                .ifPresent(cell -> {
                    throw cell.refusedUnlessText(
                            "would be compared as text, which is the type of a column that has had no value so far."
                                    + " Load the whole table again with this file");
                });
    }

    private DataType inferredType(String name, int column) {
        if (isFromFolders(column)) {
            Set<String> texts = new HashSet<>();
            IntStream.range(0, files.size())
                    .forEach(file -> folderValue(file, column).ifPresent(texts::add));
            Optional<DataType> type = FolderColumns.csvType(texts, options);
            if (type.isPresent()) {
                return type.get();
            }
        }
        return profile(name, column).type(() -> spelledTypes(column), notes);
    }

    private CsvColumnProfile profile(String name, int column) {
        CsvColumnProfile all = new CsvColumnProfile(name, CsvNotation.allowedBy(options), 0);
        IntStream.range(0, files.size()).forEach(file -> all.merge(profileIn(file, column)));
        return all;
    }

    private CsvTypeInference spelledTypes(int column) {
        CsvTypeInference all = new CsvTypeInference();
        for (int file = 0; file < files.size(); file++) {
            all.merge(profileIn(file, column)
                    .spelling()
                    .types(files.get(file).layout().dialect()));
        }
        return all;
    }

    private CsvColumn[] columnsOf(int file) {
        return IntStream.range(0, schema.size())
                .mapToObj(column -> columnOf(file, column))
                .toArray(CsvColumn[]::new);
    }

    private CsvColumn columnOf(int file, int column) {
        String name = schema.fields()[column].name();
        DataType type = schema.fields()[column].dataType();
        boolean declared = declaredTypes.containsKey(InputSchema.key(name));
        CsvLayout layout = files.get(file).layout();
        if (CsvColumn.isText(type)) {
            return new CsvColumn(name, type, List.of(), true, declared);
        }
        // A folder's name is no field: it has no decimal comma, and NA in it is a value.
        Optional<String> folder = folderValue(file, column);
        if (folder.filter(text -> !text.isEmpty() && CsvValue.meansMissing(text))
                .isPresent()) {
            throw FolderColumns.misfit(name, type, folder.get(), layout.file().path());
        } else if (!declared) {
            folder.ifPresent(text -> FolderColumns.requireKeptAsWritten(
                    name, type, text, layout.file().path()));
        }
        if (folder.isPresent() && !(type instanceof DatetimeType)) {
            return new CsvColumn(name, type, List.of(new CsvNumberNotation('.', "")), true, declared);
        }
        return profileIn(file, column).spelling().column(name, type, declared, layout);
    }

    private CsvColumnProfile profileIn(int file, int column) {
        return files.get(file).profile(orders[file][column]);
    }

    private boolean isFromFolders(int column) {
        return IntStream.range(0, files.size()).allMatch(file -> placeAmongFolders(file, column) >= 0);
    }

    /** Empty if it is NULL, or if the file has the column itself. */
    private Optional<String> folderValue(int file, int column) {
        int at = placeAmongFolders(file, column);
        return Optional.ofNullable(
                        at < 0 ? null : files.get(file).layout().folderColumns().get(at)[1])
                .filter(text -> !options.nulls().contains(text.strip()));
    }

    private int placeAmongFolders(int file, int column) {
        return orders[file][column] - files.get(file).layout().header().names().size();
    }
}
