package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Merges a scan's chunks until each shard's part of them is worth a parcel. Among thousands of shards a single chunk would give
 * each a few dozen rows, which cost less than their parcel's header. The same chunks are always merged alike.
 */
final class ChunkMerger implements Consumer<ColumnarRows> {
    private static final long BYTES_FOR_A_SHARD = 8 << 10;
    private static final long MOST_BYTES = 32 << 20;

    private final long enoughBytes;
    private final Consumer<ColumnarRows> taker;
    private final List<ColumnarRows> waiting = new ArrayList<>();
    private long bytes;

    ChunkMerger(int shards, Consumer<ColumnarRows> taker) {
        this.enoughBytes = Math.min(MOST_BYTES, shards * BYTES_FOR_A_SHARD);
        this.taker = taker;
    }

    @Override
    public void accept(ColumnarRows chunk) {
        waiting.add(chunk);
        for (WordColumn column : chunk.columns()) {
            bytes += (long) Long.BYTES * chunk.size() + (column.heap() == null ? 0 : column.heap().length);
        }
        if (bytes >= enoughBytes) {
            flush();
        }
    }

    /** Hands on the rows that still wait. */
    void flush() {
        if (!waiting.isEmpty()) {
            ColumnarRows rows = waiting.size() == 1 ? waiting.get(0) : merged();
            waiting.clear();
            bytes = 0;
            taker.accept(rows);
        }
    }

    private ColumnarRows merged() {
        int size = waiting.stream().mapToInt(ColumnarRows::size).sum();
        WordColumn[] columns = new WordColumn[waiting.get(0).columns().length];
        for (int column = 0; column < columns.length; column++) {
            WordColumnBuilder builder = new WordColumnBuilder(size);
            for (ColumnarRows chunk : waiting) {
                builder.addAll(chunk.columns()[column], chunk.size());
            }
            columns[column] = builder.build();
        }
        return new ColumnarRows(size, columns);
    }
}
