package hypercube.store.input;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.TaskCompletionListener;

/** A piece of a CSV file, with the file's header: all that an executor needs to read it. */
record CsvTask(CsvFile.Piece piece, List<String> header, List<String[]> folderColumns) implements Serializable {
    static List<CsvTask> of(CsvFile file, Configuration hadoop) {
        try {
            List<CsvFile.Piece> pieces = file.pieces(hadoop);
            String[] names = read(pieces.get(0), hadoop)
                    .findFirst()
                    .orElseThrow(() -> file.malformed(1, "the file is empty; it needs a header"))
                    .fields();
            // An unnamed column, such as the index that pandas writes, gets the name that Spark would give it.
            Arrays.setAll(names, at -> StringUtils.isEmpty(names[at]) ? "_c" + at : names[at]);
            // Some writers keep a folder's column in the files too. The file's own values are then loaded.
            List<String> own = Arrays.stream(names).map(InputSchema::key).toList();
            List<String[]> added = file.partition().stream()
                    .filter(column -> !own.contains(InputSchema.key(column[0])))
                    .toList();
            return pieces.stream()
                    .map(piece -> new CsvTask(piece, List.of(names), added))
                    .toList();
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(file.path(), failure);
        }
    }

    /** The file's columns, with the types that they have in the table, or else as strings. */
    InputSchema columns(Optional<InputSchema> table) {
        StructType schema = new StructType();
        for (String name : names()) {
            schema = schema.add(name, table.map(columns -> columns.typeOf(name)).orElse(DataTypes.StringType));
        }
        return new InputSchema(piece.file().path(), schema);
    }

    /** The records, each with its fields in the order of {@code columns}. A blank line is one only under one column. */
    Stream<CsvFile.Line> lines(String[] columns, Configuration hadoop) {
        List<String> keys = names().stream().map(InputSchema::key).toList();
        int[] order = Arrays.stream(columns)
                .map(InputSchema::key)
                .mapToInt(keys::indexOf)
                .toArray();
        return read(piece, hadoop)
                .filter(line -> line.number() > 1)
                .filter(line -> header.size() == 1 || line.fields().length > 1 || line.fields()[0] != null)
                .map(line -> arranged(line, order));
    }

    private List<String> names() {
        List<String> names = new ArrayList<>(header);
        folderColumns().forEach(column -> names.add(column[0]));
        return names;
    }

    private CsvFile.Line arranged(CsvFile.Line line, int[] order) {
        int width = line.fields().length;
        if (width != header.size()) {
            String why = "the header has %d fields, and this has %d".formatted(header.size(), width);
            throw piece.file().malformed(line.number(), why);
        }
        String[] fields = new String[order.length];
        Arrays.setAll(
                fields,
                at -> order[at] < width
                        ? line.fields()[order[at]]
                        : folderColumns().get(order[at] - width)[1]);
        return new CsvFile.Line(line.number(), fields);
    }

    /** The lines of a piece. Its file is closed after the last one, or else when the running task ends. */
    private static Stream<CsvFile.Line> read(CsvFile.Piece piece, Configuration hadoop) {
        CsvFile.Reader reader = piece.file().new Reader(piece, hadoop);
        TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> reader.close());
        return Stream.generate(reader::next).takeWhile(Optional::isPresent).map(Optional::get);
    }
}
