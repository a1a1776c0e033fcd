package hypercube.core.join;

import hypercube.core.tile.WordHash;
import java.util.Arrays;

/** Orders one partition after another. Equal first keys need only be neighbours, so those are grouped by hashing. */
final class PartitionSorter {
    /** So sparse a table seldom makes a search take a second step. */
    private static final int SLOTS_PER_ROW = 4;

    private static final int MOST_SPARSE_SLOTS = 1 << 18;
    private static final int WORTH_PRESORTING_ROWS = 4;
    private static final int PRESORT_BITS = 9;

    private final IndexSchema schema;
    private final long[][] indexColumns;
    private final int[] rows;
    private final Runnable stopIfCancelled;
    private final int[] starts = new int[(1 << PRESORT_BITS) + 1];

    /** Each holds a group's number, from 1, or 0. */
    private int[] slots = {};

    private int[] groupOf = {};
    private int[] ends = {};
    private int[] order = {};
    private long[] words = {};

    PartitionSorter(IndexSchema schema, long[][] indexColumns, int[] rows, Runnable stopIfCancelled) {
        this.schema = schema;
        this.indexColumns = indexColumns;
        this.rows = rows;
        this.stopIfCancelled = stopIfCancelled;
    }

    /** Returns how many first keys differ. */
    int sort(int from, int to) {
        int size = to - from;
        if (size <= 1) {
            return size;
        }
        makeRoom(size);
        int groups = 1;
        if (schema.sortedKeys() == 0) {
            Arrays.setAll(order, i -> from + i);
            sortRun(0, size, 0);
        } else {
            groups = group(indexColumns[0], from, size);
            if (groups == size) {
                return groups;
            }
            place(from, size, groups);
            sortGroups(groups);
        }
        for (long[] indexColumn : indexColumns) {
            permute(indexColumn, from, size);
        }
        for (int i = 0; i < size; i++) {
            order[i] = rows[order[i]];
        }
        System.arraycopy(order, 0, rows, from, size);
        return groups;
    }

    private void makeRoom(int size) {
        if (order.length < size) {
            int room = size + size / 8;
            int grouped = schema.sortedKeys() == 0 ? 0 : room;
            slots = new int[slotCount(grouped)];
            groupOf = new int[grouped];
            ends = new int[grouped + 2];
            order = new int[room];
            words = new long[room + 1];
        }
    }

    private static int slotCount(int size) {
        return (int) Math.min((long) SLOTS_PER_ROW * size, Math.max(MOST_SPARSE_SLOTS, size + size / 2L));
    }

    /** Numbers the keys as they come. Whether a key is new is unpredictable, so nothing branches on that. */
    private int group(long[] keys, int from, int size) {
        int slotCount = slotCount(size);
        Arrays.fill(slots, 0, slotCount, 0);
        int groups = 0;
        for (int i = 0; i < size; i++) {
            long key = keys[from + i];
            // A free slot then seems to hold this very key.
            words[0] = key;
            int at = WordHash.slot(key, slotCount);
            while (words[slots[at]] != key) {
                at = at + 1 == slotCount ? 0 : at + 1;
            }
            int isNew = slots[at] - 1 >>> 31;
            groups += isNew;
            int group = groupOf[i] = slots[at] |= groups & -isNew;
            words[group] = key;
        }
        return groups;
    }

    /** Leaves the end of group {@code g} in {@code ends[g]}. */
    private void place(int from, int size, int groups) {
        Arrays.fill(ends, 0, groups + 2, 0);
        for (int i = 0; i < size; i++) {
            ends[groupOf[i] + 1]++;
        }
        for (int group = 1; group <= groups; group++) {
            ends[group + 1] += ends[group];
        }
        if (needsSorting(1, size / groups) && size / groups >= WORTH_PRESORTING_ROWS) {
            presort(indexColumns[1], from, size);
            for (int i = 0; i < size; i++) {
                order[ends[groupOf[slots[i]]]++] = from + slots[i];
            }
        } else {
            for (int i = 0; i < size; i++) {
                order[ends[groupOf[i]]++] = from + i;
            }
        }
    }

    /** Leaves the rows in {@code slots}, roughly in order. Groups that are filled so have little left to mispredict. */
    private void presort(long[] indexColumn, int from, int size) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = from; i < from + size; i++) {
            least = Math.min(least, indexColumn[i]);
            most = Math.max(most, indexColumn[i]);
        }
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(most - least) - PRESORT_BITS);
        Arrays.fill(starts, 0);
        for (int i = 0; i < size; i++) {
            starts[1 + (int) (indexColumn[from + i] - least >>> shift)]++;
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        for (int i = 0; i < size; i++) {
            slots[starts[(int) (indexColumn[from + i] - least >>> shift)]++] = i;
        }
    }

    private void sortGroups(int groups) {
        for (int group = 1; group <= groups; group++) {
            if (needsSorting(1, ends[group] - ends[group - 1])) {
                sortRun(ends[group - 1], ends[group], 1);
            }
        }
    }

    private boolean needsSorting(int indexColumn, int run) {
        return indexColumn < schema.sortedColumns()
                && run > (indexColumn < schema.sortedKeys() ? 1 : TrieIndex.SHORT_RUN);
    }

    /** Sorts by one column, and then each run of equal words by the next. */
    private void sortRun(int from, int to, int indexColumn) {
        long[] held = indexColumns[indexColumn];
        for (int i = from; i < to; i++) {
            words[i] = held[order[i]];
        }
        SortedArrays.sort(words, order, from, to, stopIfCancelled);
        for (int start = from, end; start < to && needsSorting(indexColumn + 1, to - start); start = end) {
            end = SortedArrays.endOfRun(words, start, to);
            if (needsSorting(indexColumn + 1, end - start)) {
                sortRun(start, end, indexColumn + 1);
            }
        }
    }

    private void permute(long[] indexColumn, int from, int size) {
        System.arraycopy(indexColumn, from, words, 0, size);
        for (int i = 0; i < size; i++) {
            indexColumn[from + i] = words[order[i] - from];
        }
    }
}
