package hypercube.core.layout;

/**
 * A permutation of many rows, split into two steps that both suit a core's cache. The first sorts each block of rows by itself, which
 * leaves them <i>staged</i>. The second merges the blocks, and reads each from its start to its end. In one step, every value would
 * cost a whole line of memory.
 */
final class BlockedOrder {
    static final int BLOCK_ROWS = 1 << 14;

    /** By staged row, where in its block it lay before. */
    private final char[] withinBlocks;

    private final int[] merge;
    private final long[] spareWords;
    private final boolean[] spareFlags;

    /** @param order the row at each position. It becomes {@link #merge} */
    BlockedOrder(int[] order) {
        this.merge = order;
        this.withinBlocks = new char[order.length];
        this.spareWords = new long[Math.min(BLOCK_ROWS, order.length)];
        this.spareFlags = new boolean[spareWords.length];
        int[] filled = new int[order.length / BLOCK_ROWS + 1];
        for (int position = 0; position < order.length; position++) {
            int block = order[position] / BLOCK_ROWS;
            int staged = block * BLOCK_ROWS + filled[block]++;
            withinBlocks[staged] = (char) (order[position] % BLOCK_ROWS);
            merge[position] = staged;
        }
    }

    /** The staged row at each position. */
    int[] merge() {
        return merge;
    }

    /** Stages the block that begins at this row, and returns where it ends. */
    int stage(long[] words, int from) {
        int end = Math.min(merge.length, from + BLOCK_ROWS);
        System.arraycopy(words, from, spareWords, 0, end - from);
        for (int row = from; row < end; row++) {
            words[row] = spareWords[withinBlocks[row]];
        }
        return end;
    }

    void stage(boolean[] flags, int from) {
        int end = Math.min(merge.length, from + BLOCK_ROWS);
        System.arraycopy(flags, from, spareFlags, 0, end - from);
        for (int row = from; row < end; row++) {
            flags[row] = spareFlags[withinBlocks[row]];
        }
    }
}
