package hypercube.core.layout;

/**
 * Lets a shard name its rows to the shards of another copy, which hold their <i>twins</i>: the same rows of the table.
 *
 * <p>Two shards agree on the order of the rows that they share when the layout is built. So a set of rows can travel as
 * positions in that order, with no key or identifier. A row's <i>slot</i> is its position, counted on through the
 * sections for all the other shards. Each section begins at a whole word of a bitmap.
 */
public final class TwinIndex {
    private final int[] firstWords;
    private final int[] slotOfRow;
    private final int[] rowOfSlot;

    /**
     * @param shared how many rows have their twin in each shard
     * @param rows all of them, shard after shard and in the agreed order
     */
    TwinIndex(int[] shared, int[] rows) {
        firstWords = new int[shared.length + 1];
        for (int shard = 0; shard < shared.length; shard++) {
            firstWords[shard + 1] = firstWords[shard] + (shared[shard] + Long.SIZE - 1) / Long.SIZE;
        }
        slotOfRow = new int[rows.length];
        rowOfSlot = new int[slots()];
        for (int shard = 0, next = 0; shard < shared.length; shard++) {
            for (int slot = firstSlot(shard), end = slot + shared[shard]; slot < end; slot++) {
                rowOfSlot[slot] = rows[next];
                slotOfRow[rows[next++]] = slot;
            }
        }
    }

    public int slots() {
        return firstSlot(firstWords.length - 1);
    }

    /** Where the section for that shard begins, and the one before it ends. */
    public int firstSlot(int shard) {
        return firstWords[shard] * Long.SIZE;
    }

    public int slot(int row) {
        return slotOfRow[row];
    }

    public int row(int slot) {
        return rowOfSlot[slot];
    }

    long bytes() {
        return (long) Integer.BYTES * (firstWords.length + slotOfRow.length + rowOfSlot.length);
    }
}
