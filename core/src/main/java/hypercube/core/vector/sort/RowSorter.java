package hypercube.core.vector.sort;

import hypercube.core.tile.RadixSorter;
import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.Int128;
import hypercube.core.vector.keys.ValueOrder;
import hypercube.core.vector.spill.RowBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Orders the rows of a buffer by radix: by the first key, and then each run of ties by the next. Strings count as
 * several keys of seven bytes each, and wide decimals as two of a word each. Equal rows keep their order.
 */
public final class RowSorter {
    private static final int PREFIX_BYTES = 7;

    /** Strings that agree for longer are compared whole, which bounds the depth of the recursion. */
    private static final int MOST_RADIX_BYTES = 8 * PREFIX_BYTES;

    private final SortKey[] keys;
    private final WordColumn[] columns;
    private final Runnable checkCancelled;
    private final RadixSorter radix;
    private final int[] order;
    private final long[] words;
    private long uncheckedRows;

    private RowSorter(int rows, IntFunction<WordColumn> values, List<SortKey> keys, Runnable checkCancelled) {
        this.keys = keys.toArray(SortKey[]::new);
        this.columns = new WordColumn[keys.size()];
        Arrays.setAll(columns, key -> values.apply(keys.get(key).column()));
        this.checkCancelled = checkCancelled;
        this.radix = new RadixSorter(rows);
        this.order = radix.order();
        this.words = radix.words();
    }

    /** The memory that sorting so many rows takes, beside the rows themselves. */
    public static long bytesFor(int rows) {
        return 2L * rows * (Integer.BYTES + Long.BYTES);
    }

    /** The rows' numbers, in the order of the keys. */
    public static int[] order(RowBuffer rows, List<SortKey> keys, Runnable checkCancelled) {
        return order(rows.size(), column -> rows.column(column).view(), keys, checkCancelled);
    }

    /** It asks only for the keys' columns. */
    static int[] order(int rows, IntFunction<WordColumn> values, List<SortKey> keys, Runnable checkCancelled) {
        var sorter = new RowSorter(rows, values, keys, checkCancelled);
        sorter.sort(0, rows, 0);
        return sorter.order;
    }

    private void sort(int from, int to, int key) {
        if (to - from < 2 || key == keys.length) {
            return;
        }
        if (haveOneWord(columns[key], from, to)) {
            sort(from, to, key + 1);
            return;
        }
        int nullCount = columns[key].nulls() == null ? 0 : moveNullsAside(from, to, key);
        if (keys[key].nullsFirst()) {
            sort(from, from + nullCount, key + 1);
            sortValues(from + nullCount, to, key, 0);
        } else {
            sortValues(from, to - nullCount, key, 0);
            sort(to - nullCount, to, key + 1);
        }
    }

    /** If so, they have one value, and no string need be read. A null may have the word of a 0 or an empty string. */
    private boolean haveOneWord(WordColumn column, int from, int to) {
        long[] values = column.words();
        long first = values[order[from]];
        int end = from + 1;
        while (end < to && values[order[end]] == first) {
            end++;
        }
        countWork(end - from);
        return end == to && ((int) first != 0 || column.nulls() == null);
    }

    private boolean haveSameBytes(WordColumn column, int from, int to) {
        long[] locations = column.words();
        long first = locations[order[from]];
        int end = from + 1;
        while (end < to && ShortStrings.equal(column.heap(), first, column.heap(), locations[order[end]])) {
            end++;
        }
        countWork(end - from);
        return end == to;
    }

    private int moveNullsAside(int from, int to, int key) {
        boolean[] nulls = columns[key].nulls();
        int side = keys[key].nullsFirst() ? -1 : 1;
        int nullCount = 0;
        for (int i = from; i < to; i++) {
            int isNull = nulls[order[i]] ? 1 : 0;
            words[i] = side * isNull;
            nullCount += isNull;
        }
        sortByWords(from, to);
        return nullCount;
    }

    /** None of these rows is null, and if they are strings, they agree in their first {@code agreedBytes}. */
    private void sortValues(int from, int to, int key, int agreedBytes) {
        boolean inHeap = columns[key].heap() != null;
        boolean isDecimal = keys[key].kind() == ValueKind.WIDE_DECIMAL;
        if (agreedBytes == MOST_RADIX_BYTES) {
            sortByComparing(from, to, key);
            return;
        }
        long flip = keys[key].descending() ? -1 : 0;
        fillWords(from, to, key, agreedBytes, flip);
        sortByWords(from, to);
        for (int first = from, end; first < to && (inHeap || key + 1 < keys.length); first = end) {
            end = first + 1;
            while (end < to && words[end] == words[first]) {
                end++;
            }
            boolean hasMore = isDecimal ? agreedBytes == 0 : (byte) (words[first] ^ flip) > PREFIX_BYTES;
            if (end - first > 1 && inHeap && hasMore && !haveSameBytes(columns[key], first, end)) {
                sortValues(first, end, key, agreedBytes + PREFIX_BYTES);
            } else {
                sort(first, end, key + 1);
            }
        }
    }

    private void fillWords(int from, int to, int key, int agreedBytes, long flip) {
        WordColumn column = columns[key];
        long[] values = column.words();
        if (column.heap() != null && keys[key].kind() == ValueKind.WIDE_DECIMAL) {
            var value = new Int128();
            for (int i = from; i < to; i++) {
                value.read(column, order[i]);
                words[i] = (agreedBytes == 0 ? value.high() : value.low() ^ Long.MIN_VALUE) ^ flip;
            }
        } else if (column.heap() != null) {
            for (int i = from; i < to; i++) {
                words[i] = prefix(column, order[i], agreedBytes) ^ flip;
            }
        } else if (keys[key].kind() == ValueKind.FLOATING) {
            for (int i = from; i < to; i++) {
                words[i] = ValueOrder.floatingRank(values[order[i]]) ^ flip;
            }
        } else {
            for (int i = from; i < to; i++) {
                words[i] = values[order[i]] ^ flip;
            }
        }
    }

    /** The next seven bytes, and then how many of them there are, or eight if more follow. */
    private static long prefix(WordColumn strings, int row, int skippedBytes) {
        int start = strings.offset(row) + skippedBytes;
        int length = Math.min(PREFIX_BYTES + 1, strings.length(row) - skippedBytes);
        long bytes = ShortStrings.asWord(strings.heap(), start, Math.min(length, PREFIX_BYTES));
        return (Long.reverseBytes(bytes) | length) ^ Long.MIN_VALUE;
    }

    private void sortByWords(int from, int to) {
        countWork(to - from);
        int sortedTo = from + 1;
        while (sortedTo < to && words[sortedTo - 1] <= words[sortedTo]) {
            sortedTo++;
        }
        if (sortedTo < to) {
            radix.sort(from, to);
        }
    }

    private void sortByComparing(int from, int to, int firstKey) {
        var rows = new Integer[to - from];
        Arrays.setAll(rows, i -> order[from + i]);
        Arrays.sort(rows, (left, right) -> compare(left, right, firstKey));
        for (int i = 0; i < rows.length; i++) {
            order[from + i] = rows[i];
        }
    }

    private int compare(int left, int right, int firstKey) {
        countWork(1);
        int comparison = 0;
        for (int key = firstKey; comparison == 0 && key < keys.length; key++) {
            comparison = keys[key].compare(columns[key], left, columns[key], right);
        }
        return comparison;
    }

    private void countWork(int rows) {
        uncheckedRows += rows;
        if (uncheckedRows >= RowBatch.MOST_ROWS) {
            uncheckedRows = 0;
            checkCancelled.run();
        }
    }
}
