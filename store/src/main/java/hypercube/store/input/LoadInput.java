package hypercube.store.input;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** The rows that a load gives one table, checked as far as they can be before anything is written. */
public record LoadInput(Dataset<Row> rows, long bytes) {
    /** @param table the columns that the files must have, for an append */
    public static LoadInput read(SparkSession spark, List<String> paths, Optional<InputSchema> table) {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        List<FileListing> listings =
                paths.stream().map(path -> FileListing.of(path, hadoop)).toList();
        List<FileStatus> files =
                listings.stream().flatMap(listing -> listing.files().stream()).toList();
        List<FileStatus> csv = files.stream().filter(CsvFile::isOne).toList();
        if (!csv.isEmpty() && csv.size() < files.size()) {
            FileStatus other = files.stream()
                    .filter(file -> !CsvFile.isOne(file))
                    .findFirst()
                    .orElseThrow();
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "%s is CSV and %s is not; load one format into a table at a time."
                            .formatted(csv.get(0).getPath(), other.getPath()));
        }
        List<Dataset<Row>> parts = csv.isEmpty()
                ? listings.stream()
                        .map(listing -> ParquetInput.read(spark, listing, hadoop))
                        .toList()
                : List.of(CsvInput.read(spark, listings, table, hadoop));

        InputSchema columns =
                table.orElseGet(() -> new InputSchema(paths.get(0), parts.get(0).schema()));
        for (int part = 0; part < parts.size(); part++) {
            columns.requireIn(new InputSchema(paths.get(part), parts.get(part).schema()));
        }
        return new LoadInput(
                parts.stream().map(columns::arrange).reduce(Dataset::union).orElseThrow(),
                files.stream().mapToLong(FileStatus::getLen).sum());
    }
}
