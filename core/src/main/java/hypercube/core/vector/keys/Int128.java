package hypercube.core.vector.keys;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.stream.LongStream;

/**
 * A register for the unscaled value of a {@link ValueKind#WIDE_DECIMAL}, in two's complement. One register serves a whole
 * loop. An operation that returns false has overflowed, and leaves no useful value.
 */
public final class Int128 {
    public static final int BYTES = 2 * Long.BYTES;

    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long LOW_HALF = 0xFFFFFFFFL;
    private static final int WORD_DIGITS = 18;
    private static final int HALF_WORD_DIGITS = 9;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(WORD_DIGITS + 1).toArray();

    /** Far above the relative error of the correction in {@link #dividedBy}. */
    private static final double DOUBT = 0x1p-30;

    private long high;
    private long low;

    /** Up to the greatest that fits a word. */
    public static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** A column of these values, which has no heap if they all fit words. It takes over the array of low words. */
    public static WordColumn column(long[] highs, long[] lows, boolean[] nulls) {
        long excess = 0;
        for (int row = 0; row < lows.length; row++) {
            long present = nulls != null && nulls[row] ? 0 : -1;
            excess |= (highs[row] ^ lows[row] >> 63) & present;
            lows[row] &= present;
        }
        byte[] heap = excess == 0 ? null : new byte[lows.length * BYTES];
        var value = new Int128();
        for (int row = 0; heap != null && row < lows.length; row++) {
            if (nulls == null || !nulls[row]) {
                lows[row] = WordColumn.locate(
                        row * BYTES, value.set(highs[row], lows[row]).write(heap, row * BYTES));
            }
        }
        return new WordColumn(lows, nulls, heap);
    }

    public long high() {
        return high;
    }

    public long low() {
        return low;
    }

    public boolean fitsWord() {
        return high == low >> 63;
    }

    public Int128 set(long highWord, long lowWord) {
        high = highWord;
        low = lowWord;
        return this;
    }

    public Int128 set(long word) {
        return set(word >> 63, word);
    }

    public boolean set(BigInteger value) {
        set(value.shiftRight(Long.SIZE).longValue(), value.longValue());
        return value.bitLength() < 2 * Long.SIZE;
    }

    /** A null is read as 0. */
    public Int128 read(WordColumn decimals, int row) {
        byte[] heap = decimals.heap();
        if (heap == null) {
            return set(decimals.words()[row]);
        }
        int offset = decimals.offset(row);
        int highBytes = decimals.length(row) - Long.BYTES;
        return highBytes <= 0
                ? set(signed(heap, offset, decimals.length(row)))
                : set(signed(heap, offset, highBytes), (long) BIG_ENDIAN.get(heap, offset + highBytes));
    }

    /** Writes what {@link BigInteger#toByteArray} would, then zeros up to {@link #BYTES}, and returns the length without those. */
    public int write(byte[] heap, int offset) {
        boolean fitsWord = fitsWord();
        long first = fitsWord ? low : high;
        int spareBits = Long.numberOfLeadingZeros(first ^ first >> 63) - 1 & -Byte.SIZE;
        long second = fitsWord ? 0 : low;
        BIG_ENDIAN.set(heap, offset, first << spareBits | second >>> 1 >>> Long.SIZE - 1 - spareBits);
        BIG_ENDIAN.set(heap, offset + Long.BYTES, second << spareBits);
        return (fitsWord ? Long.BYTES : BYTES) - spareBits / Byte.SIZE;
    }

    public BigInteger toBigInteger() {
        byte[] bytes = new byte[BYTES];
        return new BigInteger(bytes, 0, write(bytes, 0));
    }

    /** Negative if this is the lesser. */
    public int compare(Int128 other) {
        return high == other.high ? Long.compareUnsigned(low, other.low) : Long.compare(high, other.high);
    }

    /** Whether its magnitude is below a positive limit. */
    public boolean isWithin(Int128 limit) {
        long highMagnitude = high >= 0 ? high : low == 0 ? -high : ~high;
        return highMagnitude == limit.high
                ? Long.compareUnsigned(high >= 0 ? low : -low, limit.low) < 0
                : Long.compareUnsigned(highMagnitude, limit.high) < 0;
    }

    public boolean add(Int128 other) {
        long before = high;
        long sum = low + other.low;
        high += other.high + ((low & other.low | (low | other.low) & ~sum) >>> 63);
        low = sum;
        return ((before ^ high) & (other.high ^ high)) >= 0;
    }

    public boolean negate() {
        long before = high;
        set(low == 0 ? -high : ~high, -low);
        return (before & high) >= 0;
    }

    public boolean abs() {
        return high >= 0 || negate();
    }

    public boolean multiply(long factor) {
        long carried = Math.multiplyHigh(low, factor) + (low >> 63 & factor);
        long upper = high * factor;
        long sum = upper + carried;
        boolean fits = Math.multiplyHigh(high, factor) == upper >> 63 && ((upper ^ sum) & (carried ^ sum)) >= 0;
        set(sum, low * factor);
        return fits;
    }

    /** Gives it so many more decimal places, or fewer, with halves rounded away from zero. */
    public boolean shift(int places) {
        boolean fits = true;
        for (int left = places; fits && left > 0; left -= WORD_DIGITS) {
            fits = multiply(POWERS_OF_TEN[Math.min(left, WORD_DIGITS)]);
        }
        return places >= 0 ? fits : dropDigits(-places);
    }

    /**
     * The double nearest to its quotient by a positive number, or NaN if that is too close to call. The value is lost.
     * The quotient of the leading 53 bits is corrected by its exact remainder, and by the other bits.
     */
    public double dividedBy(double divisor) {
        double sign = high < 0 ? -1 : 1;
        if (!abs()) {
            return Double.NaN;
        }
        int zeros = high == 0 ? Long.SIZE + Long.numberOfLeadingZeros(low) : Long.numberOfLeadingZeros(high);
        int otherBits = Math.max(0, 2 * Long.SIZE - 53 - zeros);
        long highMask = otherBits > Long.SIZE ? -1L << otherBits - Long.SIZE : -1L;
        long lowMask = otherBits >= Long.SIZE ? 0 : -1L << otherBits;
        double leading = approximate(high & highMask, low & lowMask);
        double quotient = leading / divisor;
        double remainder = Math.fma(-quotient, divisor, leading) + approximate(high & ~highMask, low & ~lowMask);
        double correction = remainder / divisor;
        double result = quotient + correction * (1 + DOUBT);
        return result == quotient + correction * (1 - DOUBT) ? sign * result : Double.NaN;
    }

    private boolean dropDigits(int digits) {
        boolean isNegative = high < 0;
        if (!abs()) {
            return false;
        }
        boolean roundsUp = false;
        for (int left = digits; left > 0; left -= HALF_WORD_DIGITS) {
            long unit = POWERS_OF_TEN[Math.min(left, HALF_WORD_DIGITS)];
            long middle = high % unit << Integer.SIZE | low >>> Integer.SIZE;
            long bottom = middle % unit << Integer.SIZE | low & LOW_HALF;
            set(high / unit, middle / unit << Integer.SIZE | bottom / unit);
            roundsUp = 2 * (bottom % unit) >= unit;
        }
        if (roundsUp) {
            set(low == -1 ? high + 1 : high, low + 1);
        }
        return !isNegative || negate();
    }

    /** Exact if the bits that are set span no more than a double has. */
    private static double approximate(long high, long low) {
        return high * 0x1p64 + (low >>> Integer.SIZE) * 0x1p32 + (low & LOW_HALF);
    }

    private static long signed(byte[] heap, int offset, int length) {
        if (length > 0 && offset <= heap.length - Long.BYTES) {
            return (long) BIG_ENDIAN.get(heap, offset) >> Long.SIZE - length * Byte.SIZE;
        }
        long word = length == 0 ? 0 : heap[offset];
        for (int at = 1; at < length; at++) {
            word = word << Byte.SIZE | heap[offset + at] & 0xFF;
        }
        return word;
    }
}
