package hypercube.core.layout;

import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.BiFunction;

/** The rows {@code rows[start..end)} of a shard that is on the heap. */
public record ShardRows(KeyedShard shard, int[] rows, int start, int end) {
    private static final long BATCH_STRING_BYTES = 2 << 20;

    /**
     * No value is decoded until an operator reads it, and then only for the rows that are left.
     *
     * @param asSource is given each of the columns with its place among them
     */
    public Iterator<RowBatch> batches(int[] columns, BiFunction<PackedColumn, Integer, ColumnSource> asSource) {
        var sources = new ArrayList<ColumnSource>();
        long longestRowBytes = 0;
        for (int column : columns) {
            sources.add(asSource.apply(shard.column(column), sources.size()));
            longestRowBytes += shard.column(column).longestString();
        }
        boolean mayBeLarge = longestRowBytes * RowBatch.MOST_ROWS > BATCH_STRING_BYTES;
        return new Iterator<>() {
            private int from = start;

            @Override
            public boolean hasNext() {
                return from < end;
            }

            @Override
            public RowBatch next() {
                int most = Math.min(RowBatch.MOST_ROWS, end - from);
                int count = mayBeLarge ? shard.rowsWithin(BATCH_STRING_BYTES, columns, rows, from, most) : most;
                int[] numbers = Arrays.copyOfRange(rows, from, from + count);
                from += count;
                var lazy = new ArrayList<BatchColumn>(sources.size());
                for (ColumnSource source : sources) {
                    lazy.add(new BatchColumn(source, numbers));
                }
                return new RowBatch(count, lazy);
            }
        };
    }
}
