package hypercube.core.layout;

import hypercube.core.tile.WordColumn;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Unpacks a column of an earlier shard and the same column of the added rows into one, in the order of a {@link RowMerge}. */
final class ColumnMerger {
    private final RowMerge merge;
    private final int size;
    private final int[] addedRows;
    private final long[] addedWords;

    ColumnMerger(RowMerge merge) {
        this.merge = merge;
        this.size = merge.size();
        this.addedRows = IntStream.range(0, merge.rowOfAdded.length).toArray();
        this.addedWords = new long[addedRows.length];
    }

    /** @param words one for each merged row, which the result takes for its own */
    ParcelReader.Column merged(PackedColumn earlier, PackedColumn added, long[] words) {
        boolean[] nulls = size == addedRows.length ? null : earlier.asSource().read(merge.earlierRows, 0, size, words);
        boolean[] addedNulls = added.asSource().read(addedRows, 0, addedRows.length, addedWords);
        nulls = nulls == null && addedNulls != null ? new boolean[size] : nulls;
        int earlierStrings = earlier.stringCount();
        for (int row : addedRows) {
            words[merge.rowOfAdded[row]] = addedWords[row] + earlierStrings;
            if (nulls != null) {
                nulls[merge.rowOfAdded[row]] = addedNulls != null && addedNulls[row];
            }
        }
        return earlier.hasStrings() || added.hasStrings()
                ? withStrings(earlier, added, words, nulls)
                : new ParcelReader.Column(new WordColumn(words, nulls, null), null);
    }

    /**
     * It leaves out the strings that only dropped rows had, and hashes a dictionary's strings once, not once for each row.
     *
     * @param words the strings' numbers, with those of the added strings counted on from the earlier ones
     */
    private ParcelReader.Column withStrings(PackedColumn earlier, PackedColumn added, long[] words, boolean[] nulls) {
        ParcelSource old = earlier.asSource();
        ParcelSource fresh = added.asSource();
        int earlierStrings = earlier.stringCount();
        long addedOrigin = WordColumn.locate(earlier.stringHeapBytes(), 0);
        int[] entryAfter = new int[earlierStrings + added.stringCount()];
        long[] locations = new long[entryAfter.length];
        int entries = 0;
        for (int row = 0; row < size; row++) {
            if (nulls == null || !nulls[row]) {
                int number = (int) words[row];
                if (entryAfter[number] == 0) {
                    locations[entries++] = number < earlierStrings
                            ? old.locate(number)
                            : fresh.locate(number - earlierStrings) + addedOrigin;
                    entryAfter[number] = entries;
                }
                words[row] = entryAfter[number] - 1;
            }
        }
        byte[] heap = entries == 0 ? null : heapOf(earlier, added);
        if (entries == 0 || entries > size / 2) {
            return new ParcelReader.Column(new WordColumn(lookedUp(words, nulls, locations), nulls, heap), null);
        }
        long[] numbers = new long[entries];
        var dictionary = DistinctStrings.of(new WordColumn(Arrays.copyOf(locations, entries), null, heap), numbers);
        return new ParcelReader.Column(new WordColumn(lookedUp(words, nulls, numbers), nulls, null), dictionary);
    }

    private long[] lookedUp(long[] entries, boolean[] nulls, long[] byEntry) {
        for (int row = 0; row < size; row++) {
            entries[row] = nulls != null && nulls[row] ? 0 : byEntry[(int) entries[row]];
        }
        return entries;
    }

    private static byte[] heapOf(PackedColumn earlier, PackedColumn added) {
        byte[] heap = new byte[Math.addExact(earlier.stringHeapBytes(), added.stringHeapBytes())];
        if (earlier.hasStrings()) {
            earlier.asSource().heap().copy(0, heap, 0, earlier.stringHeapBytes());
        }
        if (added.hasStrings()) {
            added.asSource().heap().copy(0, heap, earlier.stringHeapBytes(), added.stringHeapBytes());
        }
        return heap;
    }
}
