package hypercube.core.join;

import hypercube.core.tile.RecordField;
import hypercube.core.tile.WordHash;

/**
 * Says where the rows of each slot begin, a slot being a small range of hashes of the first key. It holds no keys: those
 * that share a slot are told apart in the rows, which are sorted there. A record's first byte says how many rows from it
 * on have its key, so a search steps from key to key.
 */
final class KeyDirectory {
    /** The directory's own bytes for a row of a large index. */
    static final int ROW_BYTES = 2;

    static final int RUN_BYTES = 1;
    /** Stands for this many rows or more. */
    static final int LONG_RUN = 255;

    /** A small index can afford a slot for each row, and then fewer keys share one. */
    private static final int CHEAP_SLOTS = 1 << 18;

    /** By slot, and then the number of rows. */
    final int[] starts;

    /** @param sections into how many equal ranges of hashes the slots must be divisible */
    KeyDirectory(int rows, int sections) {
        starts = new int[Math.max(1, (int) mostSlots(rows) / sections) * sections + 1];
        starts[slots()] = rows;
    }

    static long mostSlots(long rows) {
        return Math.max(rows * ROW_BYTES / Integer.BYTES, Math.min(rows, CHEAP_SLOTS));
    }

    int slots() {
        return starts.length - 1;
    }

    /** The rows of each key's slot. An empty range keeps its place. */
    void lookUp(long[] keys, int count, long[] ranges) {
        for (int i = 0, slots = slots(); i < count; i++) {
            ranges[i] = WordHash.range(WordHash.index(keys[i]), slots);
        }
        // Apart from the hashing, so that more of the cache misses overlap.
        for (int i = 0; i < count; i++) {
            int slot = (int) ranges[i];
            ranges[i] = (long) starts[slot] << 32 | starts[slot + 1];
        }
    }

    /** Writes the first byte of these sorted records, and returns how many keys they have. */
    static int markRuns(byte[] records, RecordField keys, int from, int to) {
        if (from == to) {
            return 0;
        }
        int repeats = 0;
        int run = 1;
        long key = keys.get(records, to - 1);
        for (int at = to - 1; at > from; at--) {
            // This word may overlap the byte, and reading it just after the write would stall.
            long earlier = keys.get(records, at - 1);
            records[at * keys.stride()] = (byte) Math.min(run, LONG_RUN);
            int same = SortedArrays.equal(earlier, key);
            run = 1 + (run & -same);
            repeats += same;
            key = earlier;
        }
        records[from * keys.stride()] = (byte) Math.min(run, LONG_RUN);
        return to - from - repeats;
    }

    /** A key's slot within its section, if there are two to the power of {@code sectionBits} sections. */
    static int slotInSection(long key, int sectionBits, int sectionSlots) {
        return WordHash.range(WordHash.index(key) >>> 32 << 32 + sectionBits, sectionSlots);
    }
}
