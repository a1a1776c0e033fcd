package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** The bitmap never rules out a row that is within the limits, and rules out most others if the values differ. */
class BandBitmapTest {
    private static final double[] ODD = {
        0.0,
        -0.0,
        Double.NaN,
        -Double.NaN,
        Double.MIN_VALUE,
        1,
        Math.nextUp(1.0),
        1e30,
        -1e30,
        Double.MAX_VALUE,
        -Double.MAX_VALUE,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY
    };

    private final Random random = new Random(1);
    private final BandBitmap bitmap = new BandBitmap();
    private final List<DoubleSupplier> measures = List.of(
            () -> Math.exp(11 * random.nextDouble()),
            () -> 1.8e15 + 1e12 * random.nextDouble(),
            () -> 1e-9 * random.nextGaussian());

    @Test
    void keepsEveryRowWithinTheLimitsWhateverTheValues() {
        for (int trial = 0; trial < 2000; trial++) {
            DoubleSupplier usual = measures.get(trial % measures.size());
            double odd = RandomLayout.pick(random, 0.0, 0.05, 1.0);
            int kinds = random.nextInt(1, ODD.length + 1);
            DoubleSupplier any = () -> random.nextDouble() < odd ? ODD[random.nextInt(kinds)] : usual.getAsDouble();
            double[] values =
                    DoubleStream.generate(any).limit(random.nextInt(1, 200)).toArray();
            bitmap.load(values, values.length);
            for (int probe = 0; probe < 20; probe++) {
                candidates(values, any.getAsDouble(), any.getAsDouble());
                candidates(values, ODD[probe % ODD.length], ODD[random.nextInt(ODD.length)]);
            }
        }
    }

    @Test
    void rulesOutMostRowsOfAmountsTimesAndDifferences() {
        for (DoubleSupplier measure : measures) {
            double[] values = DoubleStream.generate(measure).limit(500).toArray();
            bitmap.load(values, values.length);
            int left = DoubleStream.of(values)
                    .mapToInt(value -> candidates(values, value, value))
                    .sum();
            assertTrue(left < 500 * 500 / 20, left + " pairs");
        }
    }

    private int candidates(double[] values, double low, double high) {
        int count = 0;
        for (int row = 0; row < values.length; row++) {
            int bit = (int)
                    (bitmap.rowsBetween(row / Long.SIZE, bitmap.bucketOf(low), bitmap.bucketOf(high)) >>> row & 1);
            if (values[row] >= low && values[row] <= high) {
                double value = values[row];
                assertEquals(1, bit, () -> value + " between " + low + " and " + high);
            }
            count += bit;
        }
        return count;
    }
}
