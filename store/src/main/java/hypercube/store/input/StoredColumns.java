package hypercube.store.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;

/** What the data files of the table that a load appends to say about its columns. */
public record StoredColumns(List<Path> files, Configuration hadoop) {
    /** Reads footers until one shows a value in the column. Marks such as {@code NA} are none. */
    boolean hasValuesIn(String column) {
        return files.stream().anyMatch(file -> hasValuesIn(file, InputSchema.key(column)));
    }

    private boolean hasValuesIn(Path file, String key) {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop))) {
            return reader.getRowGroups().stream()
                    .flatMap(rowGroup -> rowGroup.getColumns().stream())
                    .filter(chunk ->
                            InputSchema.key(chunk.getPath().toArray()[0]).equals(key))
                    .anyMatch(chunk -> chunk.getStatistics().getNumNulls() != chunk.getValueCount()
                            && !isBoundedByMarks(chunk.getStatistics()));
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(file, failure);
        }
    }

    private static boolean isBoundedByMarks(Statistics<?> values) {
        return values.hasNonNullValue()
                && CsvValue.meansMissing(new String(values.getMinBytes(), UTF_8).strip())
                && CsvValue.meansMissing(new String(values.getMaxBytes(), UTF_8).strip());
    }
}
