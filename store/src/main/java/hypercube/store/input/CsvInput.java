package hypercube.store.input;

import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;

/**
 * Reads CSV files on the executors: cuts them into pieces, learns the types unless the table has them, and converts.
 * Spark's own reader knows no line numbers, cannot split a file that has quoted line ends, and rounds values to fit.
 */
final class CsvInput {
    /** A piece, with the header of its file. */
    private record Task(CsvFile.Piece piece, List<String> header) implements Serializable {
        /** The records, each with its fields in the order of {@code names}. */
        Stream<CsvFile.Line> lines(String[] names, Configuration hadoop) {
            List<String> keys = header.stream().map(CsvInput::key).toList();
            int[] order = Arrays.stream(names)
                    .map(CsvInput::key)
                    .mapToInt(keys::indexOf)
                    .toArray();
            return read(piece, hadoop)
                    .filter(line -> line.number() > 1)
                    .filter(line -> order.length == 1 || line.fields().length > 1 || line.fields()[0] != null)
                    .map(line -> arranged(line, order));
        }

        private CsvFile.Line arranged(CsvFile.Line line, int[] order) {
            if (line.fields().length != order.length) {
                throw piece.file()
                        .malformed(
                                line.number(),
                                "it has %d fields, and the header has %d"
                                        .formatted(line.fields().length, order.length));
            }
            String[] fields = new String[order.length];
            Arrays.setAll(fields, at -> line.fields()[order[at]]);
            return new CsvFile.Line(line.number(), fields);
        }

        Columns columns(Optional<Columns> table) {
            StructType schema = new StructType();
            for (String name : header) {
                schema = schema.add(
                        name, table.map(columns -> columns.typeOf(name)).orElse(DataTypes.StringType));
            }
            return new Columns(piece.file().path(), schema);
        }
    }

    private CsvInput() {}

    static Dataset<Row> read(SparkSession spark, List<FileStatus> files, Optional<Columns> table, Configuration conf) {
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        Broadcast<SerializableConfiguration> hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), conf);
        List<CsvFile> csv = files.stream()
                .map(file -> new CsvFile(file.getPath().toString()))
                .toList();
        List<Task> tasks = context.parallelize(csv, csv.size())
                .flatMap(file -> tasksOf(file, hadoop.value().value()))
                .collect();
        Columns columns = table.orElseGet(() -> tasks.get(0).columns(table));
        tasks.forEach(task -> columns.requireIn(task.columns(table)));

        // Several pieces go to one task once the cores are busy, so that a large load makes large files.
        int partitions = Math.min(tasks.size(), Math.max(context.defaultParallelism(), tasks.size() / 32));
        JavaRDD<Task> spread = context.parallelize(tasks, partitions);
        StructType schema = table.isPresent()
                ? columns.schema()
                : guess(spread, columns.schema().fieldNames(), hadoop);
        return spark.createDataFrame(
                spread.flatMap(
                        task -> task.lines(schema.fieldNames(), hadoop.value().value())
                                .map(line -> row(task.piece.file(), line, schema.fields()))
                                .iterator()),
                schema);
    }

    private static Iterator<Task> tasksOf(CsvFile file, Configuration hadoop) {
        try {
            List<CsvFile.Piece> pieces = file.pieces(hadoop);
            String[] names = read(pieces.get(0), hadoop)
                    .findFirst()
                    .orElseThrow(() -> file.malformed(1, "the file is empty; it needs a header"))
                    .fields();
            // An unnamed column, such as the index that pandas writes, gets the name that Spark would give it.
            Arrays.setAll(names, at -> StringUtils.isEmpty(names[at]) ? "_c" + at : names[at]);
            return pieces.stream().map(piece -> new Task(piece, List.of(names))).iterator();
        } catch (IOException failure) {
            throw Unreadable.file(file.path(), failure);
        }
    }

    private static StructType guess(JavaRDD<Task> tasks, String[] names, Broadcast<SerializableConfiguration> hadoop) {
        TypeGuess[] guesses = tasks.map(task -> {
                    TypeGuess[] own =
                            Stream.generate(TypeGuess::new).limit(names.length).toArray(TypeGuess[]::new);
                    task.lines(names, hadoop.value().value()).forEach(line -> {
                        for (int at = 0; at < own.length; at++) {
                            own[at].add(line.fields()[at]);
                        }
                    });
                    return own;
                })
                .reduce((left, right) -> {
                    Arrays.setAll(left, at -> left[at].merge(right[at]));
                    return left;
                });
        StructType schema = new StructType();
        for (int at = 0; at < names.length; at++) {
            schema = schema.add(names[at], guesses[at].type());
        }
        return schema;
    }

    private static Row row(CsvFile file, CsvFile.Line line, StructField[] columns) {
        Object[] values = new Object[columns.length];
        for (int at = 0; at < values.length; at++) {
            String text = line.fields()[at];
            DataType type = columns[at].dataType();
            values[at] = CsvValue.parse(text, type);
            if (values[at] == CsvValue.MISFIT) {
                throw file.malformed(
                        line.number(),
                        "the column %s is %s, which cannot hold '%s' exactly"
                                .formatted(columns[at].name(), type.sql(), StringUtils.abbreviate(text, 60)));
            }
        }
        return RowFactory.create(values);
    }

    /** The lines of a piece. Its file is closed after the last one, or else when the running task ends. */
    private static Stream<CsvFile.Line> read(CsvFile.Piece piece, Configuration hadoop) {
        CsvFile.Reader reader = piece.file().new Reader(piece, hadoop);
        TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> reader.close());
        return Stream.generate(reader::next).takeWhile(Optional::isPresent).map(Optional::get);
    }

    private static String key(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
