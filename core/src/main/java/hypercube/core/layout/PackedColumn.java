package hypercube.core.layout;

import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A shard's column, packed for reading at random. Each word is stored as its distance from the least, in as few whole
 * bytes as the largest needs. Strings lie in a heap, where those that recur are stored once.
 */
public final class PackedColumn {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int REMEMBERED_STRINGS = 4096;

    private final byte[] bytes;
    private final int width;
    private final long widthMask;
    private final ColumnExtremes extremes;
    private final long least;
    private final long[] nulls;
    private final byte[] heap;

    /** A string's word is its offset in the heap, followed by this many bits of its length. */
    private final int lengthBits;

    /** The column's rows in the given order. */
    static PackedColumn of(WordColumn column, int[] order) {
        long[] nulls = column.nulls() == null
                ? null
                : RowSets.keep(RowSets.all(order.length), row -> column.isNull(order[row]));
        long[] words = new long[order.length];
        long[] unordered = column.words();
        for (int row = 0; row < order.length; row++) {
            words[row] = unordered[order[row]];
        }
        return column.heap() == null ? new PackedColumn(words, nulls, null, 0) : ofStrings(words, nulls, column.heap());
    }

    private static PackedColumn ofStrings(long[] words, long[] nulls, byte[] source) {
        int longest = 0;
        long total = 0;
        for (long word : words) {
            longest = Math.max(longest, (int) word);
            total += (int) word;
        }
        int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(longest);
        byte[] heap = new byte[Math.toIntExact(total)];
        int used = 0;
        int[] recent = new int[REMEMBERED_STRINGS];
        var strings = new WordColumn(words, null, source);
        for (int row = 0; row < words.length; row++) {
            int from = strings.offset(row);
            int length = strings.length(row);
            int slot = WordHash.range(WordHash.route(strings.digest(row)), recent.length);
            int at = recent[slot];
            if (at + length > used || !Arrays.equals(heap, at, at + length, source, from, from + length)) {
                System.arraycopy(source, from, heap, used, length);
                at = recent[slot] = used;
                used += length;
            }
            words[row] = (long) at << lengthBits | length;
        }
        return new PackedColumn(words, nulls, Arrays.copyOf(heap, used), lengthBits);
    }

    /** A null is stored as the least word. */
    private PackedColumn(long[] words, long[] nulls, byte[] heap, int lengthBits) {
        this.nulls = nulls;
        this.heap = heap;
        this.lengthBits = lengthBits;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        long magnitude = 0;
        for (int row = 0; row < words.length; row++) {
            if (!isNull(row)) {
                min = Math.min(min, words[row]);
                max = Math.max(max, words[row]);
                magnitude = Math.max(magnitude, words[row] & Long.MAX_VALUE);
            }
        }
        this.extremes = new ColumnExtremes(min, max, magnitude);
        this.least = min;
        this.width = min > max ? 0 : (Long.SIZE - Long.numberOfLeadingZeros(max - min) + 7) / 8;
        this.widthMask = width == Long.BYTES ? -1L : (1L << 8 * width) - 1;
        this.bytes = new byte[Math.multiplyExact(words.length, width) + Long.BYTES];
        for (int row = 0; row < words.length; row++) {
            WORD.set(bytes, row * width, isNull(row) ? 0L : words[row] - min);
        }
    }

    /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
    public int keep(RangeFilter range, int[] rows, int count) {
        int present = nulls == null ? count : keepPresent(rows, count);
        if (passesAllValues(range)) {
            return present;
        }
        int kept = 0;
        for (int i = 0; i < present && range.low() <= range.high(); i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += (int) (1 - outside(row, range.low(), range.high() - range.low()));
        }
        return kept;
    }

    /** Clears the bits of the rows that do not pass. */
    public void keep(RangeFilter range, long[] bits) {
        long low = range.low();
        long span = range.high() - low;
        for (int at = 0; at < bits.length; at++) {
            long word = range.high() < low ? 0 : nulls == null ? bits[at] : bits[at] & ~nulls[at];
            if (word != 0 && !passesAllValues(range)) {
                long outside = 0;
                for (int i = 0, end = Long.SIZE - Long.numberOfLeadingZeros(word); i < end; i++) {
                    outside |= outside(at * Long.SIZE + i, low, span) << i;
                }
                word &= ~outside;
            }
            bits[at] = word;
        }
    }

    /** The numbers that the rows stand for, with NaN for a null. Returns whether the column has any nulls. */
    public boolean values(int[] rows, int count, boolean floating, double[] values) {
        if (floating) {
            for (int i = 0; i < count; i++) {
                values[i] = Double.longBitsToDouble(word(rows[i]));
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = word(rows[i]);
            }
        }
        for (int i = 0; i < count && nulls != null; i++) {
            values[i] = isNull(rows[i]) ? Double.NaN : values[i];
        }
        return nulls != null;
    }

    /** The result shares this column's heap, so it is no larger than its words. */
    public WordColumn gather(int[] rows, int from, int count) {
        long[] words = new long[count];
        for (int i = 0; i < count; i++) {
            words[i] = word(rows[from + i]);
        }
        for (int i = 0; i < count && heap != null; i++) {
            words[i] = WordColumn.locate((int) (words[i] >>> lengthBits), (int) (words[i] & (1L << lengthBits) - 1));
        }
        boolean[] missing = nulls == null ? null : new boolean[count];
        for (int i = 0; i < count && nulls != null; i++) {
            missing[i] = isNull(rows[from + i]);
            words[i] = missing[i] ? 0 : words[i];
        }
        return new WordColumn(words, missing, heap);
    }

    public long word(int row) {
        return least + ((long) WORD.get(bytes, row * width) & widthMask);
    }

    ColumnExtremes extremes() {
        return extremes;
    }

    long bytes() {
        return bytes.length + (nulls == null ? 0 : (long) Long.BYTES * nulls.length) + (heap == null ? 0 : heap.length);
    }

    private boolean isNull(int row) {
        return nulls != null && RowSets.has(nulls, row);
    }

    private boolean passesAllValues(RangeFilter range) {
        return range.low() <= least && range.high() == Long.MAX_VALUE;
    }

    private int keepPresent(int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += isNull(rows[i]) ? 0 : 1;
        }
        return kept;
    }

    private long outside(int row, long low, long span) {
        return RangeFilter.exceeds(word(row) - low, span);
    }
}
