package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Type.decimal;
import static hypercube.spark.fuzz.Type.exact;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Types that can be compared with each other, and values that all of them hold.
 *
 * @param awkward the first and most frequent values: those that a careless encoding confuses, or tells apart wrongly
 * @param ordinary the values after those
 * @param computed expressions of a key {@code $} that are keys too
 */
record Keys(List<Type> types, List<String> awkward, IntFunction<String> ordinary, List<String> computed) {
    private static final List<String> ARITHMETIC = List.of("$ % 7", "CAST($ AS STRING)", "coalesce($, 0)");
    private static final List<String> TEXTUAL = List.of("upper($)", "$ || 'x'", "substr($, 1, 30)", "coalesce($, '')");
    private static final List<String> CASED = List.of("a", "A", "a ", "", "É", "é", "e", " ", "ab", "aB");

    static final Keys SMALL_INTEGERS = new Keys(
            List.of(exact("TINYINT"), exact("SMALLINT"), Type.INT, Type.BIGINT, decimal(5, 1), Type.DOUBLE),
            List.of("0", "-1", "1", "-128", "127"),
            index -> String.valueOf(index % 120),
            List.of("CAST($ AS INT) + 1", "abs(CAST($ AS BIGINT))", "coalesce($, 0)"));

    static final Keys BOOLEANS =
            new Keys(List.of(exact("BOOLEAN")), List.of(), index -> String.valueOf(index % 2 == 0), List.of("(NOT $)"));

    /** A name for each digit. Most of the names can be cast to numbers. */
    static final Keys DIGIT_NAMES = new Keys(
            List.of(Type.STRING), List.of(), digit -> digit < 8 ? "" + digit : "n/a " + digit, List.of("upper($)"));

    private static final Keys INTEGERS = new Keys(
            List.of(Type.INT, Type.BIGINT),
            List.of("0", "-1", "-2147483648", "2147483647"),
            String::valueOf,
            ARITHMETIC);

    // Multiples of 2^32 defeat a hash of the low word.
    private static final Keys LONGS = new Keys(
            List.of(Type.BIGINT),
            List.of("-9223372036854775808", "0", "9223372036854775807", "-1", "9223372036854775806"),
            index -> String.valueOf((long) index << 32),
            ARITHMETIC);

    private static final List<Keys> OTHERS = List.of(
            SMALL_INTEGERS,
            new Keys(
                    List.of(decimal(9, 2), decimal(12, 3), decimal(18, 2), decimal(24, 6)),
                    List.of("0", "-0.01", "0.01", "9999999.99"),
                    index -> index + ".25",
                    List.of("$ * 2", "abs($)")),
            // Multiples of 2^64 differ only beyond a long.
            new Keys(
                    List.of(decimal(38, 0), decimal(30, 4)),
                    List.of("0", "-1", "9".repeat(26), "-" + "9".repeat(26)),
                    index -> new BigDecimal(2)
                            .pow(64)
                            .multiply(new BigDecimal(index))
                            .toString(),
                    List.of("abs($)", "coalesce($, 0)")),
            new Keys(
                    List.of(Type.DOUBLE, Type.FLOAT),
                    List.of("0.0", "-0.0", "NaN", "Infinity", "-Infinity", "0.1"),
                    index -> index + ".5",
                    List.of("(-$)", "$ * 2", "abs($)")),
            new Keys(
                    List.of(Type.DATE, Type.TIMESTAMP_NTZ),
                    List.of("1970-01-01", "1969-12-31", "9999-12-30", "1901-01-01"),
                    index -> LocalDate.of(2026, 1, 1).plusDays(index).toString(),
                    List.of("CAST($ AS DATE)", "CAST($ AS DATE) + 1")),
            new Keys(
                    List.of(Type.TIMESTAMP),
                    List.of("1970-01-01 00:00:00", "1969-12-31 23:59:59.999999", "1970-01-01 00:00:00.000001"),
                    index -> "2026-12-29 12:00:00.%06d".formatted(index),
                    List.of("$ + INTERVAL 1 DAY")),
            new Keys(List.of(Type.STRING), CASED, index -> "k" + index, TEXTUAL),
            // "Aa" and "BB" have one hashCode, and the others a long common prefix.
            new Keys(
                    List.of(Type.STRING),
                    List.of("Aa", "BB", "", "😀", "x".repeat(300), "x".repeat(301), "NULL"),
                    index -> "GB29NWBK60161331926819" + index,
                    TEXTUAL),
            collated("UTF8_LCASE", "$ COLLATE nocase"),
            collated("UNICODE_CI_AI", "$ COLLATE nocase.noaccent"),
            collated("UTF8_BINARY_RTRIM", "rtrim($)"),
            new Keys(
                    List.of(new Type("unhex($)", "unhex($)", true)),
                    List.of("", "00", "0000", "ff", "80", "0000000000000000", "000000000000000000"),
                    "%04x"::formatted,
                    List.of("hex($)")),
            new Keys(
                    List.of(nested(
                            "named_struct('p', try_cast($ AS DOUBLE), 'q', 'x')",
                            "{p: try_cast($ AS DOUBLE), q: 'x'}")),
                    List.of("0.0", "-0.0", "NaN", "null"),
                    String::valueOf,
                    List.of("$.p")),
            new Keys(
                    List.of(nested("try_cast(split($, ',') AS ARRAY<DOUBLE>)", "try_cast(split($, ',') AS DOUBLE[])")),
                    List.of("0.0", "-0.0", "0.0,0.0", "NaN,1", "null", "null,null"),
                    index -> index + ",1",
                    List.of("coalesce($, $)")),
            new Keys(
                    List.of(nested("split($, ',')", "split($, ',')")),
                    List.of("a,b", "ab", "ab,", ",ab", ""),
                    index -> "k," + index,
                    List.of("coalesce($, $)")));

    /** Those that Spark and DuckDB compare, sort and group alike. */
    private static final List<Keys> PLAIN = List.of(
            INTEGERS,
            new Keys(List.of(Type.INT), List.of(), String::valueOf, ARITHMETIC),
            new Keys(List.of(Type.STRING), CASED, index -> "k" + index, TEXTUAL),
            new Keys(List.of(decimal(9, 2), decimal(24, 6)), List.of(), index -> index + ".25", List.of("$ * 2")),
            new Keys(
                    List.of(Type.DATE),
                    List.of(),
                    index -> LocalDate.EPOCH.plusDays(index).toString(),
                    List.of("$ + 1")));

    static Keys drawPlain(Dice dice) {
        return dice.pick(PLAIN);
    }

    /** Those, and more that the engines agree on: long texts, numbers that fill a word, and many widths. */
    static Keys drawAccounts(Dice dice) {
        var addresses = new Keys(
                List.of(Type.STRING),
                List.of("Aa", "BB", "", "😀"),
                index -> "GB29NWBK60161331926819" + index,
                TEXTUAL);
        var widths = new Keys(
                List.of(exact("SMALLINT"), Type.INT, Type.BIGINT, decimal(12, 0)),
                List.of("0", "-1"),
                String::valueOf,
                ARITHMETIC);
        return dice.chance(0.5) ? drawPlain(dice) : dice.pick(addresses, addresses, widths, LONGS);
    }

    static Keys draw(Dice dice) {
        return dice.chance(0.3) ? dice.pick(INTEGERS, LONGS) : dice.pick(OTHERS);
    }

    String value(int index) {
        return index < awkward.size() ? awkward.get(index) : ordinary.apply(index);
    }

    private static Keys collated(String collation, String duckDb) {
        var type = new Type("$ COLLATE " + collation, duckDb, false);
        return new Keys(List.of(type), CASED, index -> (index % 2 == 0 ? "k" : "K") + index / 2, List.of("trim($)"));
    }

    private static Type nested(String spark, String duckDb) {
        var unlessNull = "CASE WHEN $ IS NOT NULL THEN %s END";
        return new Type(unlessNull.formatted(spark), unlessNull.formatted(duckDb), false);
    }
}
