package hypercube.core.layout;

import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Lets a shard name its rows to the shards of another copy, which hold their <i>twins</i>: the same rows of the table.
 *
 * <p>Two shards agree on the order of the rows that they share when the layout is built. So a set of rows can travel as
 * positions in that order, with no key or identifier. A row's <i>slot</i> is its position, counted on through the
 * sections for all the other shards. Each section begins at a whole word of a bitmap.
 */
public final class TwinIndex implements Serializable {
    private static final long serialVersionUID = 1;

    private final int[] shared;
    private final int[] firstWords;
    private final PackedWords slotOfRow;
    private final PackedWords rowOfSlot;

    /**
     * @param shared how many rows have their twin in each shard
     * @param rows all of them, shard after shard and in the agreed order
     */
    TwinIndex(int[] shared, int[] rows) {
        this.shared = shared;
        firstWords = new int[shared.length + 1];
        for (int shard = 0; shard < shared.length; shard++) {
            firstWords[shard + 1] = firstWords[shard] + (shared[shard] + Long.SIZE - 1) / Long.SIZE;
        }
        long[] slots = new long[rows.length];
        long[] slotted = new long[slots()];
        for (int shard = 0, next = 0; shard < shared.length; shard++) {
            for (int slot = firstSlot(shard), end = slot + shared[shard]; slot < end; slot++) {
                slotted[slot] = rows[next];
                slots[rows[next++]] = slot;
            }
        }
        slotOfRow = new PackedWords(slots, slots.length);
        rowOfSlot = new PackedWords(slotted, slotted.length);
    }

    public int slots() {
        return firstSlot(firstWords.length - 1);
    }

    /** Where the section for that shard begins, and the one before it ends. */
    public int firstSlot(int shard) {
        return firstWords[shard] * Long.SIZE;
    }

    /** By shard and one more, the word of a bitmap of slots at which its section begins. It must not be changed. */
    public int[] firstWords() {
        return firstWords;
    }

    /** Replaces each row by its slot. */
    public void toSlots(int[] rows) {
        slotOfRow.lookUp(rows);
    }

    /** Replaces each slot by its row. */
    public void toRows(int[] slots) {
        rowOfSlot.lookUp(slots);
    }

    /** The rows that have their twins in that shard, in the agreed order. */
    public int[] rowsSharedWith(int shard) {
        int[] rows = new int[shared[shard]];
        Arrays.setAll(rows, index -> firstSlot(shard) + index);
        toRows(rows);
        return rows;
    }

    Stream<StoredBytes> arrays() {
        return Stream.of(slotOfRow.bytes(), rowOfSlot.bytes());
    }
}
