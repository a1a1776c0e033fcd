package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Reads and makes columns of the kind {@link ValueKind#WIDE_DECIMAL}. */
public final class WideDecimals {
    /**
     * In place of an unscaled value, this says that it must be read or computed the slow way. That way is right for any
     * value, so it does no harm if this is the value itself.
     */
    static final long TOO_WIDE = Long.MIN_VALUE;

    private WideDecimals() {}

    /** @param unscaled has null for a null */
    public static WordColumn of(BigInteger[] unscaled) {
        boolean[] nulls = null;
        long[] highs = new long[unscaled.length];
        long[] lows = new long[unscaled.length];
        for (int row = 0; row < unscaled.length; row++) {
            if (unscaled[row] == null) {
                nulls = nulls == null ? new boolean[unscaled.length] : nulls;
                nulls[row] = true;
            } else {
                highs[row] = unscaled[row].shiftRight(Long.SIZE).longValue();
                lows[row] = unscaled[row].longValue();
            }
        }
        return Int128.column(highs, lows, nulls);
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

    static WordColumn inHeap(WordColumn decimals) {
        if (decimals.heap() != null) {
            return decimals;
        }
        long[] locations = new long[decimals.words().length];
        byte[] heap = new byte[(locations.length + 1) * Long.BYTES];
        var value = new Int128();
        for (int row = 0, offset = 0; row < locations.length; row++, offset += Long.BYTES) {
            locations[row] = WordColumn.locate(offset, value.read(decimals, row).write(heap, offset));
        }
        return Loops.column(locations, decimals.nulls(), heap);
    }

    /** Each unscaled value or {@link #TOO_WIDE}, and 0 for a null. Nobody may change the array. */
    static long[] words(WordColumn decimals) {
        if (decimals.heap() == null) {
            return decimals.words();
        }
        long[] words = new long[decimals.words().length];
        var value = new Int128();
        for (int row = 0; row < words.length; row++) {
            words[row] = decimals.length(row) > Long.BYTES
                    ? TOO_WIDE
                    : value.read(decimals, row).low();
        }
        return words;
    }

    static BigDecimal value(WordColumn decimals, int row, int scale) {
        Int128 value = new Int128().read(decimals, row);
        return value.fitsWord() ? BigDecimal.valueOf(value.low(), scale) : new BigDecimal(value.toBigInteger(), scale);
    }
}
