package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.MessageType;

/**
 * A footer has no checksum, but it counts its rows three times: for the file, for each row group, and for each column.
 * Readers follow the row groups alone, so this compares them with the other two.
 */
final class ParquetRowCounts {
    /** A file ends with the length of its footer and Parquet's mark. */
    private static final int TAIL_BYTES = 8;

    private ParquetRowCounts() {}

    /** The number of the file's rows. A footer that contradicts itself is refused. */
    static long agreedOn(FileStatus file, ParquetMetadata footer, SeekableInputStream in) {
        long rows = 0;
        Set<Long> starts = new HashSet<>();
        for (BlockMetaData rowGroup : footer.getBlocks()) {
            rows += rowGroup.getRowCount();
            for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
                requireValues(file, footer.getFileMetaData().getSchema(), chunk, rowGroup.getRowCount());
                requireLevels(file, footer.getFileMetaData().getSchema(), chunk);
                if (chunk.getValueCount() > 0 && !starts.add(chunk.getStartingPos())) {
                    throw damaged(file, "two column chunks begin at byte %,d".formatted(chunk.getStartingPos()));
                }
            }
        }
        long total = totalOf(file, in);
        if (total != rows) {
            throw damaged(file, "it counts %,d rows, and its row groups count %,d".formatted(total, rows));
        }
        return rows;
    }

    /** NULL and an empty list count as one value each, so only a column within a list has more values than rows. */
    private static void requireValues(FileStatus file, MessageType schema, ColumnChunkMetaData chunk, long rows) {
        String[] path = chunk.getPath().toArray();
        long values = chunk.getValueCount();
        if (values < rows || values > rows && schema.getMaxRepetitionLevel(path) == 0) {
            throw damaged(
                    file,
                    "a row group counts %,d rows, and its column %s has %,d values".formatted(rows, path[0], values));
        }
    }

    /** Some writers count a column's values by their definition levels, which the schema must then have too. */
    private static void requireLevels(FileStatus file, MessageType schema, ColumnChunkMetaData chunk) {
        String[] path = chunk.getPath().toArray();
        SizeStatistics sizes = chunk.getSizeStatistics();
        int levels = sizes == null ? 0 : sizes.getDefinitionLevelHistogram().size();
        if (levels > 0 && levels != schema.getMaxDefinitionLevel(path) + 1) {
            throw damaged(
                    file, "its schema and its counts disagree on where the column %s may be NULL".formatted(path[0]));
        }
    }

    /** Parquet's reader drops the file's own count when it converts the footer. */
    private static long totalOf(FileStatus file, SeekableInputStream in) {
        try {
            in.seek(file.getLen() - TAIL_BYTES);
            in.seek(file.getLen() - TAIL_BYTES - BytesUtils.readIntLittleEndian(in));
            return Util.readFileMetaData(new BufferedInputStream(in), true).getNum_rows();
        } catch (IOException | RuntimeException failure) {
            throw ReadErrorClassifier.file(file.getPath(), failure);
        }
    }

    private static CodedException damaged(FileStatus file, String contradiction) {
        return new CodedException(
                ErrorCode.CORRUPT_FILE,
                "The footer of %s is damaged: %s. Copy or write the file again."
                        .formatted(file.getPath(), contradiction));
    }
}
