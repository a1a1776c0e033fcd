package hypercube.store.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;

/** Reads a CSV field as a value of a type. Where Spark's casts would round or cut the value, this refuses it. */
final class CsvValue {
    private static final Pattern MOMENT = Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)"
            + "(?:[T ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,6})0*)?)?(Z|[-+]\\d\\d(?::?\\d\\d)?)?)?");

    private static final Pattern ALWAYS_EXACT = Pattern.compile("-?[0-9.]{1,15}");

    static final Object MISFIT = new Object();

    private CsvValue() {}

    /** The value as a Spark {@code Row} holds it, or {@link #MISFIT}. A timestamp without an offset is in UTC. */
    static Object parse(String text, DataType type) {
        try {
            return value(text, type);
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException misfit) {
            return MISFIT;
        }
    }

    private static Object value(String text, DataType type) {
        if (text == null || type instanceof StringType) {
            return text;
        } else if (type instanceof BinaryType) {
            return text.getBytes(UTF_8);
        } else if (type instanceof LongType) {
            return Long.valueOf(text);
        } else if (type instanceof IntegerType) {
            return Integer.valueOf(text);
        } else if (type instanceof ShortType) {
            return Short.valueOf(text);
        } else if (type instanceof ByteType) {
            return Byte.valueOf(text);
        } else if (type instanceof DecimalType decimal) {
            return decimal(text, decimal);
        } else if (type instanceof DoubleType) {
            Double number = Double.valueOf(spelledForJava(text));
            return ALWAYS_EXACT.matcher(text).matches() ? number : exactly(text, number);
        } else if (type instanceof FloatType) {
            return exactly(text, Float.valueOf(spelledForJava(text)));
        } else if (type instanceof BooleanType) {
            require(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
            return Boolean.valueOf(text);
        }
        return moment(text, type);
    }

    private static BigDecimal decimal(String text, DecimalType type) {
        BigDecimal value = new BigDecimal(text).stripTrailingZeros();
        require(value.scale() <= type.scale());
        require(value.signum() == 0 || (long) value.precision() - value.scale() <= type.precision() - type.scale());
        return value.setScale(type.scale());
    }

    /** The number, if printing it with as many digits as the text has gives the text's value again. */
    private static Number exactly(String text, Number number) {
        if (!Character.isLetter(text.charAt(text.length() - 1))) {
            BigDecimal written = new BigDecimal(text).stripTrailingZeros();
            BigDecimal held = new BigDecimal(number.doubleValue()).round(new MathContext(written.precision()));
            require(written.compareTo(held) == 0 || written.compareTo(new BigDecimal(number.toString())) == 0);
        } else {
            require(!Double.isFinite(number.doubleValue()) && text.chars().noneMatch(Character::isDigit));
        }
        return number;
    }

    private static String spelledForJava(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> "NaN";
            case "inf", "infinity" -> "Infinity";
            case "-inf", "-infinity" -> "-Infinity";
            default -> text;
        };
    }

    private static Object moment(String text, DataType type) {
        Matcher parts = MOMENT.matcher(text);
        require(parts.matches());
        LocalDate date = LocalDate.of(number(parts, 1), number(parts, 2), number(parts, 3));
        if (type instanceof DateType) {
            require(parts.group(4) == null);
            return date;
        }
        int nanos = parts.group(7) == null ? 0 : Integer.parseInt((parts.group(7) + "00000000").substring(0, 9));
        LocalDateTime local = date.atTime(LocalTime.of(number(parts, 4), number(parts, 5), number(parts, 6), nanos));
        String offset = parts.group(8);
        if (type instanceof TimestampType) {
            return local.toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
        }
        require(type instanceof TimestampNTZType && offset == null);
        return local;
    }

    private static int number(Matcher parts, int group) {
        return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
    }

    private static void require(boolean fits) {
        if (!fits) {
            throw new IllegalArgumentException();
        }
    }
}
