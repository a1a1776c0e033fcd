package hypercube.cli;

import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a whole number above zero, which may be written as 6000000, 6_000_000 or 6e6. */
final class PositiveNumberConverter implements ITypeConverter<Long> {
    /** The same, for options that count workers, runs and their kin. */
    static final class Count implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return (int) upTo(Integer.MAX_VALUE, text);
        }
    }

    @Override
    public Long convert(String text) {
        return upTo(Long.MAX_VALUE, text);
    }

    private static long upTo(long most, String text) {
        try {
            long number = new BigDecimal(text.replace("_", "")).longValueExact();
            if (number > 0 && number <= most) {
                return number;
            }
        } catch (NumberFormatException | ArithmeticException notWhole) {
            // Falls through to the one message for all bad values.
        }
        throw new TypeConversionException("'%s' is not a whole number from 1 to %,d".formatted(text, most));
    }
}
