package hypercube.core.vector.keys;

import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import java.math.BigInteger;
import java.util.Arrays;

/** The equality and the order of the values of each {@link ValueKind}. */
public final class ValueOrder {
    private ValueOrder() {}

    /** Whether the column's words have the equality and the order of its values. */
    public static boolean areWords(ValueKind kind, WordColumn column) {
        return kind != ValueKind.FLOATING && column.heap() == null;
    }

    /** A null equals a null, and nothing else. */
    public static boolean equal(ValueKind kind, WordColumn left, int leftRow, WordColumn right, int rightRow) {
        if (left.isNull(leftRow) || right.isNull(rightRow)) {
            return left.isNull(leftRow) && right.isNull(rightRow);
        }
        return kind == ValueKind.BYTES
                ? ShortStrings.equal(left.heap(), left.words()[leftRow], right.heap(), right.words()[rightRow])
                : compare(kind, left, leftRow, right, rightRow) == 0;
    }

    /** Neither value may be null. */
    public static int compare(ValueKind kind, WordColumn left, int leftRow, WordColumn right, int rightRow) {
        if (left.heap() != null || right.heap() != null) {
            return compareInHeap(kind, left, leftRow, right, rightRow);
        }
        long leftWord = left.words()[leftRow];
        long rightWord = right.words()[rightRow];
        return kind == ValueKind.FLOATING
                ? Long.compare(floatingRank(leftWord), floatingRank(rightWord))
                : Long.compare(leftWord, rightWord);
    }

    /** A word whose equality and order are those of the double with these bits. */
    public static long floatingRank(long bits) {
        long canonical = Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
        return canonical ^ canonical >> 63 >>> 1;
    }

    /** The value of a {@link ValueKind#WIDE_DECIMAL} that is not null. */
    public static BigInteger unscaled(WordColumn decimals, int row) {
        return decimals.heap() == null
                ? BigInteger.valueOf(decimals.words()[row])
                : new BigInteger(decimals.heap(), decimals.offset(row), decimals.length(row));
    }

    private static int compareInHeap(ValueKind kind, WordColumn left, int leftRow, WordColumn right, int rightRow) {
        if (kind == ValueKind.WIDE_DECIMAL) {
            return new Int128().read(left, leftRow).compare(new Int128().read(right, rightRow));
        }
        int leftStart = left.offset(leftRow);
        int rightStart = right.offset(rightRow);
        return Arrays.compareUnsigned(
                left.heap(),
                leftStart,
                leftStart + left.length(leftRow),
                right.heap(),
                rightStart,
                rightStart + right.length(rightRow));
    }
}
