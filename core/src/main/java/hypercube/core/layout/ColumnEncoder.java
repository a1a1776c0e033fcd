package hypercube.core.layout;

import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.util.stream.IntStream;

/** Puts the columns of some rows in a given order, and chooses for each the smallest of {@link PackedColumn}'s forms. */
final class ColumnEncoder {
    /** Runs cost a second load for each row, and so must save at least this much for each. */
    private static final int BITS_WORTH_RUNS = 6;

    private final int[] order;
    private final int size;

    /** The column that is being encoded, in order. */
    private final long[] words;

    private long[] stringNumbers;

    ColumnEncoder(int[] order) {
        this.order = order;
        this.size = order.length;
        this.words = new long[size];
    }

    /** For rows that stay in their order. */
    ColumnEncoder(int size) {
        this(IntStream.range(0, size).toArray());
    }

    PackedColumn encode(WordColumn column) {
        boolean[] isNull = nullsInOrder(column);
        if (column.heap() == null) {
            return encode(column.words(), isNull, null);
        }
        stringNumbers = stringNumbers == null ? new long[size] : stringNumbers;
        var distinct = new DistinctStrings(column, stringNumbers);
        long numberBytes = (long) size * bitsFor(distinct.count()) / Byte.SIZE;
        if (distinct.count() <= size / 2 || distinct.bytes() + numberBytes < totalLength(column)) {
            return encode(stringNumbers, isNull, distinct.pack());
        }
        putInOrder(column.words());
        var strings = new PackedStrings(column.heap(), words, size, isNull);
        return new PackedColumn(bitmapOf(isNull), null, null, strings, ColumnExtremes.NONE);
    }

    /** A null is stored as the least word. */
    private PackedColumn encode(long[] unordered, boolean[] isNull, PackedStrings dictionary) {
        putInOrder(unordered);
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        long magnitude = 0;
        for (int row = 0; row < size; row++) {
            if (isNull == null || !isNull[row]) {
                least = Math.min(least, words[row]);
                most = Math.max(most, words[row]);
                magnitude = Math.max(magnitude, words[row] & Long.MAX_VALUE);
            }
        }
        for (int row = 0; isNull != null && row < size; row++) {
            words[row] = !isNull[row] ? words[row] : least <= most ? least : 0;
        }
        int runCount = countRuns();
        long savedBits = (long) (size - runCount) * (least < most ? bitsFor(most - least) : 0);
        RunIndex runs = savedBits > (long) size * (RunIndex.BITS_PER_ROW + BITS_WORTH_RUNS) ? collapseRuns() : null;
        var packed = new PackedWords(words, runs == null ? size : runCount);
        var extremes = dictionary == null ? new ColumnExtremes(least, most, magnitude) : ColumnExtremes.NONE;
        return new PackedColumn(bitmapOf(isNull), runs, packed, dictionary, extremes);
    }

    private void putInOrder(long[] unordered) {
        for (int row = 0; row < size; row++) {
            words[row] = unordered[order[row]];
        }
    }

    /** Null if there is none. */
    private boolean[] nullsInOrder(WordColumn column) {
        boolean[] unordered = column.nulls();
        boolean hasNulls = false;
        for (int row = 0; unordered != null && row < size && !hasNulls; row++) {
            hasNulls = unordered[row];
        }
        boolean[] isNull = hasNulls ? new boolean[size] : null;
        for (int row = 0; hasNulls && row < size; row++) {
            isNull[row] = unordered[order[row]];
        }
        return isNull;
    }

    private StoredBytes bitmapOf(boolean[] isNull) {
        if (isNull == null) {
            return null;
        }
        long[] bits = RowSets.none(size);
        for (int row = 0; row < size; row++) {
            bits[row >>> 6] |= (isNull[row] ? 1L : 0) << row;
        }
        return StoredBytes.ofWords(bits);
    }

    private int countRuns() {
        int runs = Math.min(1, size);
        for (int row = 1; row < size; row++) {
            long change = words[row] ^ words[row - 1];
            runs += (int) ((change | -change) >>> 63);
        }
        return runs;
    }

    /** Moves the first word of each run to the front. */
    private RunIndex collapseRuns() {
        long[] firstRows = RowSets.none(size);
        for (int row = 0, runs = 0; row < size; row++) {
            if (row == 0 || words[row] != words[runs - 1]) {
                RowSets.add(firstRows, row);
                words[runs++] = words[row];
            }
        }
        return new RunIndex(firstRows);
    }

    private long totalLength(WordColumn strings) {
        long total = 0;
        for (int row = 0; row < size; row++) {
            total += strings.length(row);
        }
        return total;
    }

    private static int bitsFor(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }
}
