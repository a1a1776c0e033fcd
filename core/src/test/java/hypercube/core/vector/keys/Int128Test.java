package hypercube.core.vector.keys;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.WordColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class Int128Test {
    private static final int TRIES = 100_000;

    private final Random random = new Random(1);

    @Test
    void readsAndWritesTheBytesOfABigInteger() {
        for (int turn = 0; turn < TRIES; turn++) {
            BigInteger value = value();
            byte[] bytes = value.toByteArray();
            byte[] written = new byte[Int128.BYTES];
            assertEquals(bytes.length, register(value).write(written, 0));
            assertArrayEquals(Arrays.copyOf(bytes, Int128.BYTES), written);
            var column = new WordColumn(new long[] {bytes.length}, null, turn % 2 == 0 ? bytes : written);
            assertEquals(value, new Int128().read(column, 0).toBigInteger());
        }
    }

    @Test
    void computesAsABigIntegerDoes() {
        for (int turn = 0; turn < TRIES; turn++) {
            BigInteger left = value();
            BigInteger right = value();
            int places = random.nextInt(-40, 41);
            check(left, value -> value.add(register(right)), left.add(right));
            check(left, Int128::negate, left.negate());
            check(
                    left,
                    value -> value.multiply(right.longValue()),
                    left.multiply(BigInteger.valueOf(right.longValue())));
            check(
                    left,
                    value -> value.shift(places),
                    new BigDecimal(left).setScale(places, RoundingMode.HALF_UP).unscaledValue());
            assertEquals(left.compareTo(right), register(left).compare(register(right)));
            if (right.signum() > 0) {
                assertEquals(left.abs().compareTo(right) < 0, register(left).isWithin(register(right)));
            }
        }
    }

    @Test
    void givesTheNearestDoubleOrNone() {
        int undecided = 0;
        for (int turn = 0; turn < TRIES; turn++) {
            BigInteger value = value();
            int scale = random.nextInt(23);
            double quotient =
                    register(value).dividedBy(BigInteger.TEN.pow(scale).doubleValue());
            if (Double.isNaN(quotient)) {
                undecided++;
            } else {
                assertEquals(new BigDecimal(value, scale).doubleValue(), quotient);
            }
        }
        assertTrue(undecided < TRIES / 50, "undecided: " + undecided);
    }

    /** It may report an overflow for a result that only just fits, or where an argument is the least of its width. */
    private static void check(BigInteger argument, Predicate<Int128> operation, BigInteger expected) {
        Int128 value = register(argument);
        if (operation.test(value)) {
            assertEquals(expected, value.toBigInteger());
        } else {
            assertTrue(
                    expected.bitLength() > 126
                            || argument.abs().bitLength() > 127
                            || expected.getLowestSetBit() >= 63 && argument.signum() < 0,
                    expected::toString);
        }
    }

    /** Most lie at or beside a power of two, a power of ten, or half of one. */
    private BigInteger value() {
        BigInteger near = switch (random.nextInt(4)) {
            case 0 -> BigInteger.ONE.shiftLeft(random.nextInt(128));
            case 1 -> BigInteger.TEN.pow(random.nextInt(39)).shiftRight(random.nextInt(2));
            default -> new BigInteger(random.nextInt(128), random);
        };
        BigInteger value = (random.nextBoolean() ? near : near.negate()).add(BigInteger.valueOf(random.nextInt(3) - 1));
        return value.bitLength() < 128 ? value : value();
    }

    private static Int128 register(BigInteger value) {
        var register = new Int128();
        assertTrue(register.set(value));
        return register;
    }
}
