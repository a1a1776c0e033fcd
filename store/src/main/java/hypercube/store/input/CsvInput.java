package hypercube.store.input;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Reads CSV files on the executors: cuts them into pieces, learns the types unless the table has them, and converts.
 * Spark's own reader knows no line numbers, cannot split a file that has quoted line ends, and rounds values to fit.
 */
final class CsvInput {
    private CsvInput() {}

    static Dataset<Row> read(
            SparkSession spark, List<FileListing> listings, Optional<InputSchema> table, Configuration conf) {
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        Broadcast<SerializableConfiguration> hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), conf);
        List<CsvFile> csv = listings.stream()
                .flatMap(listing -> listing.files().stream()
                        .map(file ->
                                new CsvFile(file.getPath().toString(), file.getLen(), FolderColumns.of(listing, file))))
                .toList();
        List<CsvTask> tasks = context.parallelize(csv, csv.size())
                .flatMap(file -> CsvTask.of(file, hadoop.value().value()).iterator())
                .collect();
        InputSchema columns = table.orElseGet(() -> tasks.get(0).columns(table));
        tasks.forEach(task -> columns.requireIn(task.columns(table)));

        // Several pieces go to one task once the cores are busy, so that a large load makes large files.
        int partitions = Math.min(tasks.size(), Math.max(context.defaultParallelism(), tasks.size() / 32));
        JavaRDD<CsvTask> spread = context.parallelize(tasks, partitions);
        StructType schema = table.isPresent()
                ? columns.schema()
                : guess(spread, columns.schema().fieldNames(), hadoop);
        return spark.createDataFrame(
                spread.flatMap(
                        task -> task.lines(schema.fieldNames(), hadoop.value().value())
                                .map(line -> row(task.piece().file(), line, schema.fields()))
                                .iterator()),
                schema);
    }

    private static StructType guess(
            JavaRDD<CsvTask> tasks, String[] names, Broadcast<SerializableConfiguration> hadoop) {
        CsvTypeInference[] guesses = tasks.map(task -> {
                    CsvTypeInference[] own = Stream.generate(CsvTypeInference::new)
                            .limit(names.length)
                            .toArray(CsvTypeInference[]::new);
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
}
