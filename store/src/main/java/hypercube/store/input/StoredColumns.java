package hypercube.store.input;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;

/** What the data files of the table that a load appends to say about its columns. */
public record StoredColumns(List<Path> files, Configuration hadoop) {
    /** Reads footers until one counts a value in the column. */
    boolean hasValuesIn(String column) {
        return files.stream().anyMatch(file -> hasValuesIn(file, InputSchema.key(column)));
    }

    private boolean hasValuesIn(Path file, String key) {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop))) {
            return reader.getRowGroups().stream()
                    .flatMap(rowGroup -> rowGroup.getColumns().stream())
                    .filter(chunk ->
                            InputSchema.key(chunk.getPath().toArray()[0]).equals(key))
                    .anyMatch(chunk -> chunk.getStatistics().getNumNulls() != chunk.getValueCount());
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(file, failure);
        }
    }
}
