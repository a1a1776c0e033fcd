package hypercube.core.layout;

import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.util.Optional;
import java.util.stream.IntStream;

/** Puts the columns of some rows in a given order, and chooses for each the smallest of {@link PackedColumn}'s forms. */
final class ColumnEncoder {
    /** Runs cost a second load for each row, and so must save at least this much for each. */
    private static final int BITS_WORTH_RUNS = 6;

    /** Whole words of a bitmap, and few enough for a core's first cache. */
    private static final int BATCH_ROWS = 1024;

    private final int[] order;
    private final int size;
    private final long[] batch = new long[BATCH_ROWS];
    private long[] stringNumbers;

    ColumnEncoder(int[] order) {
        this.order = order;
        this.size = order.length;
    }

    /** For rows that stay in their order. */
    ColumnEncoder(int size) {
        this(IntStream.range(0, size).toArray());
    }

    PackedColumn encode(WordColumn column) {
        return encode(new ParcelReader.Column(column, null));
    }

    PackedColumn encode(ParcelReader.Column arrived) {
        WordColumn column = arrived.values();
        boolean[] isNull = hasNulls(column) ? inOrder(column.nulls()) : null;
        if (column.heap() == null) {
            return encode(column, isNull, arrived.dictionary());
        }
        stringNumbers = stringNumbers == null ? new long[size] : stringNumbers;
        Optional<DistinctStrings> distinct =
                DistinctStrings.ifRecurring(column, stringNumbers).filter(all -> isWorthADictionary(column, all));
        if (distinct.isPresent()) {
            return encode(new WordColumn(stringNumbers, column.nulls(), null), isNull, distinct.get());
        }
        long[] locations = stringNumbers;
        gather(column.words(), 0, size, locations);
        var strings = new PackedStrings(column.heap(), locations, size, isNull);
        return new PackedColumn(bitmapOf(isNull), null, null, strings, ColumnExtremes.NONE);
    }

    private boolean isWorthADictionary(WordColumn column, DistinctStrings distinct) {
        long numberBytes = (long) size * bitsFor(distinct.count()) / Byte.SIZE;
        return distinct.count() <= size / 2 || distinct.bytes() + numberBytes < totalLength(column);
    }

    /** It reads the words twice, for their frame and to pack them. A null is stored as the least word. */
    private PackedColumn encode(WordColumn unordered, boolean[] isNull, DistinctStrings dictionary) {
        WordFrame present = null;
        long magnitude = 0;
        for (int from = 0; from < size; from += BATCH_ROWS) {
            int count = takePresent(unordered.words(), isNull == null ? null : unordered.nulls(), from);
            if (count > 0) {
                WordFrame own = WordFrame.of(batch, count);
                present = present == null ? own : present.and(own);
                magnitude = Math.max(magnitude, own.least() >= 0 ? own.most() : greatestMagnitude(count));
            }
        }
        WordFrame frame = present == null ? WordFrame.of(batch, 0) : present;
        long[] firstRows = RowSets.none(size);
        PackedWords packed = pack(unordered.words(), isNull, frame, firstRows);
        long savedBits = (long) (size - RowSets.count(firstRows)) * bitsFor(frame.most() - frame.least());
        boolean hasRuns = savedBits > (long) size * (RunIndex.BITS_PER_ROW + BITS_WORTH_RUNS);
        return new PackedColumn(
                bitmapOf(isNull),
                hasRuns ? new RunIndex(firstRows) : null,
                hasRuns ? firstOfEachRun(packed, frame, firstRows) : packed,
                dictionary == null ? null : dictionary.pack(),
                dictionary == null && present != null
                        ? new ColumnExtremes(frame.least(), frame.most(), magnitude)
                        : ColumnExtremes.NONE);
    }

    /** @param firstRows gets the first row of each run */
    private PackedWords pack(long[] unordered, boolean[] isNull, WordFrame frame, long[] firstRows) {
        byte[] codes = new byte[frame.packedBytes(size)];
        long previous = 0;
        for (int from = 0; from < size; from += BATCH_ROWS) {
            int count = Math.min(BATCH_ROWS, size - from);
            gather(unordered, from, count, batch);
            if (isNull != null) {
                fillNulls(isNull, from, count, frame.least());
            }
            markChanges(from == 0 ? ~batch[0] : previous, count, firstRows, from / Long.SIZE);
            previous = batch[count - 1];
            frame.pack(batch, count, codes, ParcelReader.codeBytes(frame, from));
        }
        return new PackedWords(codes, size, frame);
    }

    private static PackedWords firstOfEachRun(PackedWords all, WordFrame frame, long[] firstRows) {
        int[] rows = RowSets.rows(firstRows);
        long[] words = new long[rows.length];
        all.gather(rows, 0, words);
        return new PackedWords(words, words.length, frame);
    }

    private int takePresent(long[] words, boolean[] nulls, int from) {
        int end = Math.min(size, from + BATCH_ROWS);
        if (nulls == null) {
            System.arraycopy(words, from, batch, 0, end - from);
            return end - from;
        }
        int count = 0;
        for (int row = from; row < end; row++) {
            batch[count] = words[row];
            count += nulls[row] ? 0 : 1;
        }
        return count;
    }

    private long greatestMagnitude(int count) {
        long magnitude = 0;
        for (int i = 0; i < count; i++) {
            magnitude = Math.max(magnitude, batch[i] & Long.MAX_VALUE);
        }
        return magnitude;
    }

    private void gather(long[] unordered, int from, int count, long[] to) {
        for (int i = 0; i < count; i++) {
            to[i] = unordered[order[from + i]];
        }
    }

    private void fillNulls(boolean[] isNull, int from, int count, long filler) {
        for (int i = 0; i < count; i++) {
            batch[i] = isNull[from + i] ? filler : batch[i];
        }
    }

    private void markChanges(long previous, int count, long[] firstRows, int firstWord) {
        for (int first = 0; first < count; first += Long.SIZE) {
            long changes = 0;
            for (int i = first, end = Math.min(count, first + Long.SIZE); i < end; i++) {
                long change = batch[i] ^ previous;
                changes |= (change | -change) >>> 63 << i;
                previous = batch[i];
            }
            firstRows[firstWord + first / Long.SIZE] = changes;
        }
    }

    private boolean hasNulls(WordColumn column) {
        boolean[] nulls = column.nulls();
        for (int row = 0; nulls != null && row < size; row++) {
            if (nulls[row]) {
                return true;
            }
        }
        return false;
    }

    private boolean[] inOrder(boolean[] unordered) {
        boolean[] ordered = new boolean[size];
        for (int row = 0; row < size; row++) {
            ordered[row] = unordered[order[row]];
        }
        return ordered;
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
