package hypercube.core.layout;

import hypercube.core.tile.RangeFilter;
import java.io.Serializable;
import java.util.Arrays;

/** Words, bit-packed as their codes in a {@link WordFrame}. */
final class PackedWords implements Serializable {
    private static final long serialVersionUID = 1;

    /** The codes {@code first} to {@code first + span}, taken as unsigned. */
    record CodeRange(long first, long span) {
        /** 1 or 0, without a branch. */
        long excludes(long code) {
            return RangeFilter.exceeds(code - first, span);
        }
    }

    private final int size;
    private final long least;
    private final long most;
    private final long step;
    private final int bits;
    private final long mask;
    private final StoredBytes bytes;

    /** The first {@code size} of the words. */
    PackedWords(long[] words, int size) {
        this(words, size, WordFrame.of(words, size));
    }

    PackedWords(long[] words, int size, WordFrame frame) {
        this(new byte[frame.packedBytes(size)], size, frame);
        frame.pack(words, size, bytes.onHeap(), 0);
    }

    /** @param packed as {@link WordFrame#pack} writes them */
    PackedWords(byte[] packed, int size, WordFrame frame) {
        this.size = size;
        this.least = frame.least();
        this.most = frame.most();
        this.step = frame.step();
        this.bits = frame.bits();
        this.mask = frame.mask();
        this.bytes = new StoredBytes(packed);
    }

    static PackedWords of(int[] numbers) {
        long[] words = new long[numbers.length];
        Arrays.setAll(words, i -> numbers[i]);
        return new PackedWords(words, words.length);
    }

    int size() {
        return size;
    }

    long get(int index) {
        return decode(code(index));
    }

    /** Fills the array with the words that have these indexes, from {@code from} on. */
    void gather(int[] indexes, int from, long[] gathered) {
        gather(indexes, from, gathered.length, gathered);
    }

    void gather(int[] indexes, int from, int count, long[] gathered) {
        if (bytes.onHeap() != null) {
            gatherFromHeap(indexes, from, count, gathered);
            return;
        }
        for (int i = 0; i < count; i++) {
            gathered[i] = get(indexes[from + i]);
        }
    }

    /** The shorter the loop is, the more of its cache misses overlap. */
    private void gatherFromHeap(int[] indexes, int from, int count, long[] gathered) {
        byte[] packed = bytes.onHeap();
        long width = bits;
        long codes = mask;
        long unit = step;
        long origin = least;
        for (int i = 0; i < count; i++) {
            long bit = indexes[from + i] * width;
            long word = (long) StoredBytes.WORD.get(packed, (int) (bit >>> 3));
            gathered[i] = origin + (word >>> (bit & 7) & codes) * unit;
        }
    }

    /** Replaces each index by its word. With no branch between the loads, their cache misses overlap. */
    void lookUp(int[] indexes) {
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = (int) get(indexes[i]);
        }
    }

    long code(int index) {
        return codeAt((long) index * bits);
    }

    /** A bit for each of up to 64 words from {@code first} on, which is set if its code is outside the range. */
    long outside(CodeRange range, int first, int count) {
        long low = range.first();
        long high = low + range.span();
        long outside = 0;
        long bit = (long) (first + count - 1) * bits;
        for (int i = 0; i < count; i++, bit -= bits) {
            long code = codeAt(bit);
            outside += outside + (bits == Long.SIZE ? range.excludes(code) : (code - low | high - code) >>> 63);
        }
        return outside;
    }

    /** Likewise, but the bit is set if the code is in the set. */
    long among(long[] codes, int first, int count) {
        long among = 0;
        long bit = (long) (first + count - 1) * bits;
        for (int i = 0; i < count; i++, bit -= bits) {
            long code = codeAt(bit);
            among += among + (codes[(int) (code >>> 6)] >>> code & 1);
        }
        return among;
    }

    long decode(long code) {
        return least + code * step;
    }

    /** The code of the greatest word, taken as unsigned. */
    long lastCode() {
        return Long.divideUnsigned(most - least, step);
    }

    int bits() {
        return bits;
    }

    /** The codes of the words from {@code low} to {@code high}, or null if there is none. */
    CodeRange codesBetween(long low, long high) {
        if (low > high || low > most || high < least) {
            return null;
        }
        long first = low <= least ? 0 : Long.divideUnsigned(low - least - 1, step) + 1;
        long last = Long.divideUnsigned(Math.min(high, most) - least, step);
        return Long.compareUnsigned(first, last) > 0 ? null : new CodeRange(first, last - first);
    }

    StoredBytes bytes() {
        return bytes;
    }

    private long codeAt(long bit) {
        return bytes.word((int) (bit >>> 3)) >>> (bit & 7) & mask;
    }
}
