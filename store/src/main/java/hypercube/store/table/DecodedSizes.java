package hypercube.store.table;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;

/** Reads from a data file's footer what its columns take once they are decoded, which compression may hide. */
public final class DecodedSizes {
    private static final int CACHED_FILES = 4096;

    /** A data file never changes, and its name is never used again. */
    private static final Map<Path, Map<String, Long>> KNOWN = Collections.synchronizedMap(new LRUMap<>(CACHED_FILES));

    private DecodedSizes() {}

    /**
     * Empty if the footer cannot be read. It is for the scan to report that.
     *
     * @param columns their names, in lower case
     */
    public static OptionalLong of(Path file, Set<String> columns, Supplier<Configuration> hadoop) {
        try {
            Map<String, Long> sizes = KNOWN.get(file);
            if (sizes == null) {
                sizes = read(file, hadoop.get());
                KNOWN.put(file, sizes);
            }
            return OptionalLong.of(sizes.entrySet().stream()
                    .filter(column -> columns.contains(column.getKey()))
                    .mapToLong(Map.Entry::getValue)
                    .sum());
        } catch (IOException | RuntimeException unreadable) {
            return OptionalLong.empty();
        }
    }

    private static Map<String, Long> read(Path file, Configuration hadoop) throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        try (var reader = ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop))) {
            for (BlockMetaData group : reader.getRowGroups()) {
                for (ColumnChunkMetaData chunk : group.getColumns()) {
                    sizes.merge(chunk.getPath().toArray()[0].toLowerCase(Locale.ROOT), bytesOf(chunk), Long::sum);
                }
            }
        }
        return sizes;
    }

    /** A word for each value or element, and the bytes of the strings. */
    static long bytesOf(ColumnChunkMetaData chunk) {
        var statistics = chunk.getSizeStatistics();
        long strings = statistics == null
                ? chunk.getTotalUncompressedSize()
                : statistics.getUnencodedByteArrayDataBytes().orElse(0L);
        return Long.BYTES * chunk.getValueCount() + strings;
    }
}
