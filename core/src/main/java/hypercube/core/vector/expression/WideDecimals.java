package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.ValueOrder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;

/** Reads and makes columns of the kind {@link ValueKind#WIDE_DECIMAL}, with objects only for values beyond a word. */
public final class WideDecimals {
    /**
     * In place of an unscaled value, this says that it must be read or computed the slow way. That way is right for any
     * value, so it does no harm if this is the value itself.
     */
    static final long TOO_WIDE = Long.MIN_VALUE;

    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private WideDecimals() {}

    /** @param unscaled has null for a null */
    public static WordColumn of(BigInteger[] unscaled) {
        boolean[] nulls = null;
        for (int row = 0; row < unscaled.length; row++) {
            if (unscaled[row] == null) {
                nulls = nulls == null ? new boolean[unscaled.length] : nulls;
                nulls[row] = true;
            }
        }
        return of(new long[unscaled.length], unscaled, nulls);
    }

    /** The same values without a heap, if each fits a word. */
    public static WordColumn inWordsIfPossible(WordColumn decimals) {
        if (decimals.heap() == null) {
            return decimals;
        }
        for (int row = 0; row < decimals.words().length; row++) {
            if (decimals.length(row) > Long.BYTES) {
                return decimals;
            }
        }
        return new WordColumn(words(decimals), decimals.nulls(), null);
    }

    /** @param exceptions the values of some rows, which replace their words */
    static WordColumn of(long[] words, BigInteger[] exceptions, boolean[] nulls) {
        int wideBytes = 0;
        for (int row = 0; row < words.length; row++) {
            if (exceptions[row] != null) {
                words[row] = exceptions[row].longValue();
                int bits = exceptions[row].bitLength();
                wideBytes += bits < Long.SIZE ? 0 : bits / Byte.SIZE + 1;
            }
        }
        return wideBytes == 0 ? Loops.column(words, nulls, null) : inHeap(words, exceptions, nulls, wideBytes);
    }

    static WordColumn inHeap(WordColumn decimals) {
        long[] words = decimals.words();
        return decimals.heap() != null ? decimals : inHeap(words, new BigInteger[words.length], decimals.nulls(), 0);
    }

    /** Each unscaled value or {@link #TOO_WIDE}, and 0 for a null. Nobody may change the array. */
    static long[] words(WordColumn decimals) {
        if (decimals.heap() == null) {
            return decimals.words();
        }
        long[] words = new long[decimals.words().length];
        for (int row = 0; row < words.length; row++) {
            words[row] = word(decimals, row);
        }
        return words;
    }

    static BigDecimal value(WordColumn decimals, int row, int scale) {
        long word = word(decimals, row);
        return word == TOO_WIDE
                ? new BigDecimal(ValueOrder.unscaled(decimals, row), scale)
                : BigDecimal.valueOf(word, scale);
    }

    static int compare(WordColumn left, WordColumn right, int row) {
        long leftWord = word(left, row);
        long rightWord = word(right, row);
        return leftWord == TOO_WIDE || rightWord == TOO_WIDE
                ? ValueOrder.compare(ValueKind.WIDE_DECIMAL, left, row, right, row)
                : Long.compare(leftWord, rightWord);
    }

    private static long word(WordColumn decimals, int row) {
        byte[] heap = decimals.heap();
        if (heap == null) {
            return decimals.words()[row];
        }
        int offset = decimals.offset(row);
        int length = decimals.length(row);
        if (length == 0 || length > Long.BYTES) {
            return length == 0 ? 0 : TOO_WIDE;
        }
        return offset + Long.BYTES <= heap.length
                ? (long) BIG_ENDIAN.get(heap, offset) >> Long.SIZE - length * Byte.SIZE
                : ValueOrder.unscaled(decimals, row).longValue();
    }

    private static WordColumn inHeap(long[] words, BigInteger[] exceptions, boolean[] nulls, int wideBytes) {
        byte[] heap = new byte[words.length * Long.BYTES + wideBytes];
        long[] locations = new long[words.length];
        for (int row = 0, offset = 0; row < words.length; row++) {
            int length = exceptions[row] == null ? put(words[row], heap, offset) : put(exceptions[row], heap, offset);
            locations[row] = WordColumn.locate(offset, length);
            offset += length;
        }
        return Loops.column(locations, nulls, heap);
    }

    private static int put(long word, byte[] heap, int offset) {
        int length = (Long.SIZE - Long.numberOfLeadingZeros(word ^ word >> 63)) / Byte.SIZE + 1;
        BIG_ENDIAN.set(heap, offset, word << Long.SIZE - length * Byte.SIZE);
        return length;
    }

    private static int put(BigInteger value, byte[] heap, int offset) {
        byte[] bytes = value.toByteArray();
        System.arraycopy(bytes, 0, heap, offset, bytes.length);
        return bytes.length;
    }
}
