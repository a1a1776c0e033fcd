package hypercube.store.table;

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

    static void require(Path path, SnapshotContents.File file, StructType schema) throws IOException {
        if (!agrees(footer(path, 0, Long.MAX_VALUE), file, schema) || !eachRangeHasItsRowGroup(path, file)) {
            throw new IOException("its footer has other rows or columns than its snapshot lists");
        }
    }

    /** Fails unless the footer leads to pages that pass Parquet's own checksums. It reads the whole file. */
    static void requireSoundPages(Path path) throws IOException {
        var options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).usePageChecksumVerification();
        try (var reader = ParquetFileReader.open(new LocalInputFile(path), options.build())) {
            for (int group = 0; group < reader.getRowGroups().size(); group++) {
                reader.readRowGroup(group).close();
            }
        }
    }

    /** A task reads the row groups whose middles lie in its range, and only the footer says where those are. */
    private static boolean eachRangeHasItsRowGroup(Path path, SnapshotContents.File file) throws IOException {
        List<Long> starts = file.rowGroups();
        for (int group = 0; group < starts.size(); group++) {
            long end = group + 1 < starts.size() ? starts.get(group + 1) : file.bytes();
            if (!starts(footer(path, starts.get(group), end)).equals(List.of(starts.get(group)))) {
                return false;
            }
        }
        return true;
    }

    private static ParquetMetadata footer(Path path, long start, long end) throws IOException {
        var options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).withRange(start, end);
        try (var reader = ParquetFileReader.open(new LocalInputFile(path), options.build())) {
            return reader.getFooter();
        }
    }

    private static List<Long> starts(ParquetMetadata footer) {
        return footer.getBlocks().stream().map(BlockMetaData::getStartingPos).toList();
    }

    private static boolean agrees(ParquetMetadata footer, SnapshotContents.File file, StructType schema) {
        List<BlockMetaData> groups = footer.getBlocks();
        var columns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        footer.getFileMetaData().getSchema().getFields().forEach(field -> columns.add(field.getName()));
        return groups.stream().mapToLong(BlockMetaData::getRowCount).sum() == file.rows()
                && starts(footer).equals(file.rowGroups())
                && columns.containsAll(List.of(schema.fieldNames()));
    }
}
