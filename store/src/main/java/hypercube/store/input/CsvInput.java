package hypercube.store.input;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.CollectionAccumulator;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Reads CSV files on the executors: cuts them into pieces, surveys those, and converts them as the plan says.
 * Spark's own reader knows no line numbers, cannot split a file that has quoted line ends, and rounds values to fit.
 *
 * @param surveyedRows how many rows the files must give
 */
record CsvInput(Dataset<Row> rows, long surveyedRows) {
    /** @param notes gets what the user should know about how the files were read, as the rows are computed */
    static CsvInput read(
            SparkSession spark,
            List<FileListing> listings,
            Optional<InputSchema> table,
            List<String> replacedNames,
            StoredColumns stored,
            CsvOptions options,
            Configuration conf,
            CollectionAccumulator<String> notes) {
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        Broadcast<SerializableConfiguration> hadoop = SerializableConfiguration.broadcast(spark.sparkContext(), conf);
        List<CsvFile> files = listings.stream()
                .flatMap(listing -> listing.files().stream()
                        .map(file -> new CsvFile(
                                file.getPath().toString(),
                                file.getLen(),
                                folderColumns(listing, file, table),
                                options)))
                .toList();
        Set<String> knownNames = new HashSet<>(CsvLoadPlan.knownNames(table, options));
        replacedNames.forEach(name -> knownNames.add(InputSchema.key(name)));
        List<CsvTask> tasks = tasksOf(context, files, knownNames, hadoop, notes);
        if (tasks.isEmpty()) {
            throw files.get(0)
                    .malformed(1, "the file is empty, and no other file shows the columns. Name them with --columns");
        }
        CsvLoadPlan plan = new CsvLoadPlan(
                tasks,
                all -> spread(context, all)
                        .map(task -> CsvSurvey.of(task, hadoop.value().value()))
                        .collect(),
                table,
                stored,
                notes::add);
        JavaRDD<Row> rows = spread(context, plan.conversions())
                .flatMap(piece ->
                        Iterators.transform(piece.rows(hadoop.value().value(), notes::add), RowFactory::create));
        return new CsvInput(spark.createDataFrame(rows, plan.schema()), plan.rows());
    }

    /** A file that cannot prove its own header, as one without rows cannot, is judged by the names that the others have. */
    private static List<CsvTask> tasksOf(
            JavaSparkContext context,
            List<CsvFile> files,
            Set<String> knownNames,
            Broadcast<SerializableConfiguration> hadoop,
            CollectionAccumulator<String> notes) {
        List<CsvTask> tasks = new ArrayList<>(context.parallelize(files, files.size())
                .flatMap(file -> CsvLayout.tasksUnlessInDoubt(
                                file, knownNames, hadoop.value().value(), notes::add)
                        .iterator())
                .collect());
        Set<String> allNames = new HashSet<>(knownNames);
        Set<String> settled = new HashSet<>();
        for (CsvTask task : tasks) {
            if (settled.add(task.layout().file().path())) {
                task.layout().header().written().forEach(name -> allNames.add(InputSchema.key(name)));
            }
        }
        List<CsvFile> rest =
                files.stream().filter(file -> !settled.contains(file.path())).toList();
        if (!rest.isEmpty()) {
            tasks.addAll(spread(context, rest)
                    .flatMap(file -> CsvLayout.tasksOf(
                                    file, allNames, hadoop.value().value(), notes::add)
                            .iterator())
                    .collect());
        }
        return tasks;
    }

    /** Several pieces go to one task once the cores are busy, so that a large load makes large files. */
    private static <T> JavaRDD<T> spread(JavaSparkContext context, List<T> pieces) {
        return context.parallelize(
                pieces, Math.min(pieces.size(), Math.max(context.defaultParallelism(), pieces.size() / 32)));
    }

    private static List<String[]> folderColumns(FileListing listing, FileStatus file, Optional<InputSchema> table) {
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
}
