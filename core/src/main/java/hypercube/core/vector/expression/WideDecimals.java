package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.vector.ValueKind;
import java.math.BigInteger;

/** Makes columns of the kind {@link ValueKind#WIDE_DECIMAL}. */
public final class WideDecimals {
    private WideDecimals() {}

    /** @param unscaled has null for a null */
    public static WordColumn of(BigInteger[] unscaled) {
        var builder = new WordColumnBuilder(unscaled.length);
        for (BigInteger value : unscaled) {
            if (value == null) {
                builder.addNull();
            } else {
                byte[] bytes = value.toByteArray();
                builder.add(bytes, 0, bytes.length);
            }
        }
        return inWordsIfPossible(builder.build());
    }

    /** The same values without a heap, if each fits a word. */
    public static WordColumn inWordsIfPossible(WordColumn decimals) {
        byte[] heap = decimals.heap();
        if (heap == null) {
            return decimals;
        }
        long[] words = new long[decimals.words().length];
        for (int row = 0; row < words.length; row++) {
            int offset = decimals.offset(row);
            int length = decimals.length(row);
            if (length > Long.BYTES) {
                return decimals;
            }
            for (int at = 0; at < length; at++) {
                words[row] = at == 0 ? heap[offset] : words[row] << Byte.SIZE | heap[offset + at] & 0xFF;
            }
        }
        return new WordColumn(words, decimals.nulls(), null);
    }
}
