package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a few rows say of a table before it is laid out: how much memory it will take, and which keys are heavy.
 *
 * @param packedBytes what the rows take in one copy
 * @param unpackedBytes by column, what they take while a shard is built or a cell joins them
 * @param frequentKeys how many of the rows have each frequent key, in the copy where it has most
 */
public record TableSample(long rows, long packedBytes, long[] unpackedBytes, Map<Long, Long> frequentKeys)
        implements Serializable {
    private static final int TWIN_INDEX_BYTES = 2 * Integer.BYTES;

    /** A key and its group's start, if there are a few rows to a key. */
    private static final int GROUP_BYTES = 4;

    /** A key that has less of a sample than this is not even counted. */
    private static final double FREQUENT = 1e-4;

    /** @param keys by copy, each row's key */
    public static TableSample of(ColumnarRows rows, List<long[]> keys) {
        var encoder = new ColumnEncoder(rows.size());
        long packed = Arrays.stream(rows.columns())
                .flatMap(column -> encoder.encode(column).arrays())
                .mapToLong(StoredBytes::length)
                .sum();
        long[] unpacked =
                Arrays.stream(rows.columns()).mapToLong(TableSample::bytesOf).toArray();
        Map<Long, Long> frequent = new HashMap<>();
        for (long[] ofCopy : keys) {
            long[] sorted = ofCopy.clone();
            Arrays.sort(sorted);
            for (int from = 0, to = 1; from < sorted.length; to++) {
                if (to == sorted.length || sorted[to] != sorted[from]) {
                    if (to - from > Math.max(1, FREQUENT * sorted.length)) {
                        frequent.merge(sorted[from], (long) to - from, Math::max);
                    }
                    from = to;
                }
            }
        }
        long indexes = (long) rows.size() * (GROUP_BYTES + (keys.size() > 1 ? TWIN_INDEX_BYTES : 0));
        return new TableSample(rows.size(), packed + indexes, unpacked, frequent);
    }

    public TableSample and(TableSample other) {
        long[] unpacked = new long[unpackedBytes.length];
        Arrays.setAll(unpacked, column -> unpackedBytes[column] + other.unpackedBytes[column]);
        Map<Long, Long> frequent = new HashMap<>(frequentKeys);
        other.frequentKeys.forEach((key, count) -> frequent.merge(key, count, Long::sum));
        return new TableSample(rows + other.rows, packedBytes + other.packedBytes, unpacked, frequent);
    }

    public double packedRowBytes() {
        return packedBytes / Math.max(1.0, rows);
    }

    public double unpackedRowBytes(int[] columns) {
        return Arrays.stream(columns).mapToLong(column -> unpackedBytes[column]).sum() / Math.max(1.0, rows);
    }

    private static long bytesOf(WordColumn column) {
        return (long) Long.BYTES * column.words().length + (column.heap() == null ? 0 : column.heap().length);
    }
}
