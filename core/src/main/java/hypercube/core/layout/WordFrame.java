package hypercube.core.layout;

/**
 * A frame of reference for some words. A word's <i>code</i> is its distance from the least, counted in the largest step that
 * divides all the distances. Timestamps in whole seconds thus lose their six zeros.
 */
record WordFrame(long least, long most, long step) {
    /** One load of eight bytes reaches so many bits, wherever in a byte they begin. */
    private static final int MOST_UNALIGNED_BITS = 57;

    /** Of the first {@code size} words. */
    static WordFrame of(long[] words, int size) {
        long least = size == 0 ? 0 : words[0];
        long most = least;
        for (int i = 1; i < size; i++) {
            least = Math.min(least, words[i]);
            most = Math.max(most, words[i]);
        }
        return new WordFrame(least, most, most - least > 0 ? commonStep(words, size, least, most - least) : 1);
    }

    /** The frame of these words and the other's, neither of which are none. */
    WordFrame and(WordFrame other) {
        long low = Math.min(least, other.least);
        long high = Math.max(most, other.most);
        if (high - low <= 0) {
            return new WordFrame(low, high, 1);
        }
        long steps = commonDivisor(least == most ? 0 : step, other.least == other.most ? 0 : other.step);
        return new WordFrame(low, high, commonDivisor(steps, Math.max(least, other.least) - low));
    }

    /** The code of the greatest word, taken as unsigned. */
    long lastCode() {
        return step == 1 ? most - least : (most - least) / step;
    }

    int bits() {
        int needed = Long.SIZE - Long.numberOfLeadingZeros(lastCode());
        return needed > MOST_UNALIGNED_BITS ? Long.SIZE : needed;
    }

    long mask() {
        return bits() == Long.SIZE ? -1L : (1L << bits()) - 1;
    }

    /** What the codes of so many words take, with room for a whole word to be loaded or stored at the last. */
    int packedBytes(int size) {
        return Math.toIntExact((long) size * bits() / Byte.SIZE + Long.BYTES);
    }

    /** Writes {@link #packedBytes} at most. */
    void pack(long[] words, int size, byte[] out, int at) {
        int bits = bits();
        int shift = Long.numberOfTrailingZeros(step);
        long inverse = inverseOf(step >>> shift);
        long pending = 0;
        int filled = 0;
        for (int i = 0; i < size && bits > 0; i++) {
            long code = (words[i] - least >>> shift) * inverse;
            pending |= code << filled;
            filled += bits;
            if (filled >= Long.SIZE) {
                StoredBytes.WORD.set(out, at, pending);
                at += Long.BYTES;
                filled -= Long.SIZE;
                pending = code >>> 1 >>> bits - filled - 1;
            }
        }
        StoredBytes.WORD.set(out, at, pending);
    }

    void unpack(byte[] in, int at, long[] words, int from, int size) {
        int bits = bits();
        long mask = mask();
        long bit = (long) at * Byte.SIZE;
        for (int i = from; i < from + size; i++, bit += bits) {
            words[i] = least + ((long) StoredBytes.WORD.get(in, (int) (bit >>> 3)) >>> (bit & 7) & mask) * step;
        }
    }

    /** Divides only where the step must shrink. Multiplying by an odd step's inverse takes just its multiples to small numbers. */
    private static long commonStep(long[] words, int size, long least, long span) {
        long step = span;
        for (int i = 0; i < size && step > 1; ) {
            int shift = Long.numberOfTrailingZeros(step);
            long inverse = inverseOf(step >>> shift);
            long mostCode = span / step;
            while (i < size
                    && Long.compareUnsigned(Long.rotateRight((words[i] - least) * inverse, shift), mostCode) <= 0) {
                i++;
            }
            step = i < size ? commonDivisor(words[i] - least, step) : step;
        }
        return step;
    }

    private static long commonDivisor(long one, long other) {
        return other == 0 ? one : commonDivisor(other, one % other);
    }

    /** Modulo 2^64, by Newton's method, of which each round doubles the right bits. */
    private static long inverseOf(long odd) {
        long inverse = odd;
        for (int rightBits = 3; rightBits < Long.SIZE; rightBits *= 2) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }
}
