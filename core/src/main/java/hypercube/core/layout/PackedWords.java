package hypercube.core.layout;

import hypercube.core.tile.RangeFilter;
import java.util.Arrays;

/**
 * Words in a frame of reference, bit-packed. Each is stored as its <i>code</i>: its distance from the least, counted in
 * the largest step that divides all the distances. Timestamps in whole seconds thus lose their six zeros.
 */
final class PackedWords {
    /** One load of eight bytes reaches so many bits, wherever in a byte they begin. */
    private static final int MOST_UNALIGNED_BITS = 57;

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
        long min = size == 0 ? 0 : Long.MAX_VALUE;
        long max = size == 0 ? 0 : Long.MIN_VALUE;
        for (int i = 0; i < size; i++) {
            min = Math.min(min, words[i]);
            max = Math.max(max, words[i]);
        }
        this.size = size;
        this.least = min;
        this.most = max;
        this.step = max - min > 0 ? commonStep(words, size, min, max - min) : 1;
        int needed = Long.SIZE - Long.numberOfLeadingZeros(lastCode());
        this.bits = needed > MOST_UNALIGNED_BITS ? Long.SIZE : needed;
        this.mask = bits == Long.SIZE ? -1L : (1L << bits) - 1;
        this.bytes = pack(words);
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

    private static long commonStep(long[] words, int size, long least, long span) {
        long step = span;
        for (int i = 0; i < size && step > 1; i++) {
            for (long rest = (words[i] - least) % step; rest != 0; ) {
                long next = step % rest;
                step = rest;
                rest = next;
            }
        }
        return step;
    }

    private StoredBytes pack(long[] words) {
        byte[] out = new byte[Math.toIntExact((long) size * bits / Byte.SIZE + Long.BYTES)];
        long pending = 0;
        int filled = 0;
        int at = 0;
        for (int i = 0; i < size; i++) {
            long code = step == 1 ? words[i] - least : (words[i] - least) / step;
            pending |= code << filled;
            filled += bits;
            if (filled >= Long.SIZE) {
                StoredBytes.WORD.set(out, at, pending);
                at += Long.BYTES;
                filled -= Long.SIZE;
                pending = filled == 0 ? 0 : code >>> bits - filled;
            }
        }
        StoredBytes.WORD.set(out, at, pending);
        return new StoredBytes(out);
    }
}
