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
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;

/** Reads a CSV field as a value of a type. Where Spark's casts would round or cut the value, this refuses it. */
final class CsvValue {
    private static final Pattern MOMENT = Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)"
            + "(?:[T ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,6})0*)?)?(Z|[-+]\\d\\d(?::?\\d\\d)?)?)?");

    private static final Pattern ALWAYS_EXACT = Pattern.compile("-?[0-9.]{1,15}");

    private static final Pattern OTHER_NUMBER =
            Pattern.compile("-?(?:0|[1-9][0-9]*)(?:\\.[0-9]+[eE][-+]?|[eE][-+])[0-9]{1,3}|(?i:nan|-?inf(inity)?)");
    private static final Pattern ANY_MOMENT = Pattern.compile(MOMENT.pattern().replace("0*", "\\d*"));
    private static final Set<String> MISSING =
            Set.of("", "-", "na", "n/a", "#n/a", "<na>", "nat", "null", "none", "\\n");

    /** What a field is as it stands. A number or a date that is not spelled in the plain way is {@code OTHER}. */
    enum Kind {
        WHOLE,
        FRACTION,
        MOMENT,
        BOOLEAN,
        OTHER
    }

    /** No number or date has more characters: this is above the 1,077 of the longest double, written out in full. */
    static final int LONGEST = 1100;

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

    static Kind kindOf(String text) {
        int places = plainPlaces(text);
        if (places >= 0) {
            return places == 0 ? Kind.WHOLE : Kind.FRACTION;
        } else if (ANY_MOMENT.matcher(text).matches()) {
            return Kind.MOMENT;
        } else if (OTHER_NUMBER.matcher(text).matches()) {
            return Kind.FRACTION;
        }
        return isBoolean(text) ? Kind.BOOLEAN : Kind.OTHER;
    }

    static boolean isPlainNumber(String text) {
        return plainPlaces(text) >= 0 || OTHER_NUMBER.matcher(text).matches();
    }

    /** The digits after the point of a number such as {@code -12.50}, or -1. {@code 007} and {@code +7} are no such numbers. */
    static int plainPlaces(String text) {
        int start = text.startsWith("-") ? 1 : 0;
        int point = endOfDigits(text, start);
        if (point == start || (text.charAt(start) == '0' && point > start + 1)) {
            return -1;
        } else if (point == text.length()) {
            return 0;
        }
        int places = text.length() - point - 1;
        return text.charAt(point) == '.' && places > 0 && endOfDigits(text, point + 1) == text.length() ? places : -1;
    }

    /** Whether this is a usual way to leave out a number or a date. In a column of text it is text like any other. */
    static boolean meansMissing(String text) {
        return text.length() <= 4 && MISSING.contains(text.toLowerCase(Locale.ROOT));
    }

    /** Whether a CSV column may be given this type. */
    static boolean canBe(DataType type) {
        return type instanceof StringType
                ? type.equals(DataTypes.StringType)
                : Stream.of("0", "true", "2000-01-01").anyMatch(text -> parse(text, type) != MISFIT);
    }

    private static boolean isBoolean(String text) {
        return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
    }

    private static int endOfDigits(String text, int start) {
        int end = start;
        while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
            end++;
        }
        return end;
    }

    private static Object value(String text, DataType type) {
        if (text == null || type instanceof StringType) {
            return text;
        } else if (type instanceof BinaryType) {
            return text.getBytes(UTF_8);
        } else if (type instanceof NumericType && (text.length() > LONGEST || !isPlainNumber(text))) {
            return MISFIT;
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
            require(isBoolean(text));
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
