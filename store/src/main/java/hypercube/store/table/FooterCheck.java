package hypercube.store.table;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;
import org.apache.spark.sql.types.StructType;

/** Holds the footer of a local Parquet file that has no checksums against what its snapshot says of the file. */
final class FooterCheck {
    private FooterCheck() {}

    static void require(Path path, SnapshotContents.File file, StructType schema) {
        var options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
        try (var reader = ParquetFileReader.open(new LocalInputFile(path), options)) {
            if (!agrees(reader.getFooter(), file, schema)) {
                throw new IOException("its footer has other rows or columns than its snapshot lists");
            }
        } catch (IOException | RuntimeException damage) {
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE,
                    "The file %s is damaged or lost: %s. Restore it, or load its table again."
                            .formatted(path, damage.getMessage()),
                    damage);
        }
    }

    private static boolean agrees(ParquetMetadata footer, SnapshotContents.File file, StructType schema) {
        List<BlockMetaData> groups = footer.getBlocks();
        var columns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        footer.getFileMetaData().getSchema().getFields().forEach(field -> columns.add(field.getName()));
        return groups.stream().mapToLong(BlockMetaData::getRowCount).sum() == file.rows()
                && groups.stream().map(BlockMetaData::getStartingPos).toList().equals(file.rowGroups())
                && columns.containsAll(List.of(schema.fieldNames()));
    }
}
