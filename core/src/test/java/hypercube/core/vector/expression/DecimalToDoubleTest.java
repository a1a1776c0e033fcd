package hypercube.core.vector.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.vector.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Spark casts by {@link BigDecimal#doubleValue}. Random values would never lie half way between two doubles. */
class DecimalToDoubleTest {
    private final Random random = new Random(1);

    @Test
    void roundsAsSparkDoesAtAndBesideEachTie() {
        for (int scale = 0; scale <= 38; scale++) {
            int places = scale;
            var unscaled = new BigInteger[RowBatch.MOST_ROWS];
            Arrays.setAll(unscaled, row -> nearATie(places));

            long[] doubles = FloatingKernels.ofDecimal(new InputColumn(0), scale)
                    .evaluate(RowBatch.of(unscaled.length, WideDecimals.of(unscaled)))
                    .words();

            for (int row = 0; row < doubles.length; row++) {
                assertEquals(new BigDecimal(unscaled[row], scale).doubleValue(), Double.longBitsToDouble(doubles[row]));
            }
        }
    }

    private BigInteger nearATie(int scale) {
        double below = new BigDecimal(new BigInteger(random.nextInt(126), random), scale).doubleValue();
        BigDecimal tie = new BigDecimal(below).add(new BigDecimal(Math.ulp(below) / 2));
        BigInteger near = tie.movePointRight(scale).toBigInteger().add(BigInteger.valueOf(random.nextInt(3) - 1));
        return random.nextBoolean() ? near : near.negate();
    }
}
