package hypercube.core.vector.join;

import hypercube.core.query.InequalityBound;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.ValueOrder;
import java.math.BigInteger;

/**
 * An inequality between a value of the build row and a limit that the probe row sets.
 *
 * @param isLower whether the value must be above the limit, and not below
 * @param nullPasses whether a build row whose value is null passes, as a range without an end does
 */
public record BandBound(
        VectorExpression value,
        VectorExpression limit,
        ValueKind kind,
        boolean isLower,
        boolean isStrict,
        boolean nullPasses) {
    private static final BigInteger LEAST_WORD = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST_WORD = BigInteger.valueOf(Long.MAX_VALUE);

    /** The bound {@code low <= line(high)}, of which the build row has one side and the probe row the other. */
    public static BandBound along(InequalityBound line, BandSide low, BandSide high, boolean buildIsHigh) {
        return buildIsHigh
                ? new BandBound(high.atMost(x -> x), low.atLeast(line::floor), ValueKind.FLOATING, true, false, false)
                : new BandBound(
                        low.atLeast(x -> x), high.atMost(line::ceiling), ValueKind.FLOATING, false, false, false);
    }

    /** A word that never falls as the value moves towards passing. Different wide values may share one. */
    long score(WordColumn values, int row) {
        long rank = switch (kind) {
            case EXACT -> values.words()[row];
            case FLOATING -> ValueOrder.floatingRank(values.words()[row]);
            case WIDE_DECIMAL ->
                values.heap() == null
                        ? values.words()[row]
                        : ValueOrder.unscaled(values, row)
                                .max(LEAST_WORD)
                                .min(GREATEST_WORD)
                                .longValue();
            case BYTES -> firstBytes(values, row);
            case OPAQUE -> 0;
        };
        return isLower ? rank : ~rank;
    }

    /** No value with a lower score passes this row's limit. */
    long leastScore(WordColumn limits, int row) {
        if (limits.isNull(row)) {
            return Long.MAX_VALUE;
        }
        long score = score(limits, row);
        boolean tiesFail = isStrict && (kind == ValueKind.EXACT || kind == ValueKind.FLOATING);
        return tiesFail && score < Long.MAX_VALUE ? score + 1 : score;
    }

    private static long firstBytes(WordColumn values, int row) {
        long bytes = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            bytes = bytes << Byte.SIZE | (i < values.length(row) ? values.heap()[values.offset(row) + i] & 0xFF : 0);
        }
        return bytes ^ Long.MIN_VALUE;
    }
}
