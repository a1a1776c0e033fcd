package hypercube.core.tile;

import java.util.List;
import java.util.function.Supplier;

/** Rows that lie in blocks, and what is known of them without reading any. */
public final class TileRows {
    private final Supplier<List<TileBlock>> blocks;
    private final int[] columns;
    private final RowExtents extents;
    private final long size;
    private final long servedAtoms;
    /** By block, the bytes of wide values in the blocks before it. */
    private final long[] heapBefore;

    /**
     * @param blocks always gives the same rows in the same blocks, though these may have moved to disk
     * @param atoms that read such rows
     * @param extents of at least these rows
     */
    public TileRows(Supplier<List<TileBlock>> blocks, int[] columns, long atoms, RowExtents extents) {
        this.blocks = blocks;
        this.columns = columns;
        this.extents = extents;
        List<TileBlock> all = blocks.get();
        this.heapBefore = new long[all.size() + 1];
        long rows = 0;
        long served = atoms;
        for (int block = 0; block < all.size(); block++) {
            TileBlockHeader header = all.get(block).header();
            rows += header.rows();
            served &= header.commonMask();
            heapBefore[block + 1] = heapBefore[block] + header.heapBytes();
        }
        this.size = rows;
        this.servedAtoms = served;
    }

    public List<TileBlock> blocks() {
        return blocks.get();
    }

    public BlockCursor newCursor() {
        return new BlockCursor(columns);
    }

    public RowExtents extents() {
        return extents;
    }

    public long size() {
        return size;
    }

    /** The atoms that every row serves. */
    public long servedAtoms() {
        return servedAtoms;
    }

    public long heapBytes() {
        return heapBefore[heapBefore.length - 1];
    }

    /** Where a block's wide values begin in the {@link #unpackHeap heap}. */
    public int heapStart(int block) {
        return Math.toIntExact(heapBefore[block]);
    }

    /** All wide values in one array. */
    public byte[] unpackHeap(ParallelLoop cores) {
        byte[] heap = new byte[Math.toIntExact(heapBytes())];
        List<TileBlock> all = blocks();
        cores.stretches(all.size(), size, (first, last) -> {
            BlockCursor cursor = newCursor();
            for (int block = first; block < last; block++) {
                cores.stopIfCancelled().run();
                cursor.open(all.get(block), BlockCursor.EVERY_ATOM);
                cursor.copyHeap(heap, heapStart(block));
            }
        });
        return heap;
    }
}
