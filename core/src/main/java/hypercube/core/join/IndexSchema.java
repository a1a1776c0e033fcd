package hypercube.core.join;

import hypercube.core.tile.BlockCursor;
import hypercube.core.tile.RecordLayout;
import hypercube.core.tile.TileRows;
import hypercube.core.tile.WordColumnBuilder;
import java.util.List;

/** What a {@link TrieIndex} holds, and the memory that this takes. Atoms with equal schemas share one index. */
public final class IndexSchema {
    /** What a row takes in a large index, beside its columns. */
    public static final int OVERHEAD_BYTES = KeyDirectory.ROW_BYTES + KeyDirectory.RUN_BYTES;

    /** An index has this many records to spare at its end, so that a word can be read from one past the last. */
    static final int SPARE_RECORDS = 4;

    /**
     * @param atom whose rows are held, or {@link BlockCursor#EVERY_ATOM}
     * @param intersected the columns that may have fingerprints
     */
    record Contents(int atom, RowOrder order, List<Integer> columns, List<Integer> intersected) {}

    final TileRows rows;
    final Contents contents;
    final RecordLayout layout;

    IndexSchema(TileRows rows, Contents contents) {
        this.rows = rows;
        this.contents = contents;
        this.layout = new RecordLayout(
                contents.columns, rows.extents(), contents.order.isLookedUp() ? KeyDirectory.RUN_BYTES : 0);
    }

    public TileRows rows() {
        return rows;
    }

    /** Whether the index reads the rows' {@link TileRows#unpackHeap heap}. */
    public boolean needsHeap() {
        return layout.needsHeap();
    }

    /** Whether the records fit one array, and the heap another. */
    public boolean fitsArrays() {
        return Math.max(recordBytes(rows.size()), needsHeap() ? rows.heapBytes() : 0)
                <= WordColumnBuilder.MAX_HEAP_BYTES;
    }

    /** The most that the index's arrays take, without the heap, and without the fingerprints that it may add. */
    public long bytes() {
        long size = rows.size();
        return recordBytes(size)
                + (contents.order.sortedKeys() == 0 ? 0 : Integer.BYTES * KeyDirectory.mostSlots(size))
                + (layout.weights().mask() == 0 ? 0 : RunningWeights.bytes(size));
    }

    long recordBytes(long size) {
        return (size + SPARE_RECORDS) * layout.recordBytes();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof IndexSchema schema && rows == schema.rows && contents.equals(schema.contents);
    }

    @Override
    public int hashCode() {
        return 31 * rows.hashCode() + contents.atom;
    }
}
