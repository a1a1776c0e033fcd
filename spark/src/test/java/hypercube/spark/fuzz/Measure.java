package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Type.decimal;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A quantity that bands compare, such as an amount or a time. Its values and its differences lie on one short ladder,
 * so that rows often fall exactly on a band's edge.
 *
 * @param value the text of the value on a rung, from {@link #LOWEST} to {@link #HIGHEST}
 * @param difference the SQL for a distance of so many rungs
 * @param literal the SQL for a value {@code $}
 * @param extremes values off the ladder
 */
record Measure(
        List<Type> types,
        IntFunction<String> value,
        IntFunction<String> difference,
        String literal,
        List<String> extremes) {
    static final int LOWEST = -10;
    static final int HIGHEST = 30;

    private static final String NUMBER = "($)";
    private static final DateTimeFormatter MICROS = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS");

    /** Two days before the clocks go back in London. */
    private static final LocalDateTime NOON = LocalDateTime.of(2026, 10, 23, 12, 0);

    private static final List<Measure> ALL = List.of(
            number(List.of(Type.INT, Type.BIGINT, Type.exact("SMALLINT")), "0", "1"),
            number(List.of(Type.INT), "15", "1", "2147483647", "-2147483648", "2147483600"),
            number(List.of(Type.BIGINT), "0", "1", "9223372036854775807", "-9223372036854775808"),
            // Neighbours that a double cannot tell apart, and whose derived bounds overflow.
            number(List.of(Type.BIGINT), "9223372036854775750", "1", "0"),
            number(List.of(Type.BIGINT), "-9007199254740992", "1", "0"),
            number(List.of(decimal(12, 2)), "100", "5", "0", "9999999999.99", "-0.01"),
            number(List.of(decimal(12, 2), decimal(6, 3), decimal(20, 4)), "0", "0.01"),
            number(List.of(decimal(38, 18)), "0", "0.000000000000000001", "1", "-1"),
            number(List.of(decimal(38, 6)), "0", "0.000001", "1000000000000000000000000"),
            number(List.of(decimal(30, 2)), "100000000000000000000", "0.01", "0"),
            number(List.of(Type.INT, decimal(10, 2), Type.DOUBLE), "10", "1"),
            number(List.of(Type.DOUBLE), "0", "0.1", "NaN", "Infinity", "-Infinity", "-0.0", "1.7e308", "4.9e-324"),
            number(List.of(Type.DOUBLE), "10000000000000000", "1", "NaN", "0"),
            number(List.of(Type.FLOAT, Type.DOUBLE), "1", "0.1", "NaN", "Infinity", "-Infinity", "-0.0", "3e38"),
            number(List.of(Type.FLOAT), "16777216", "1", "NaN"),
            new Measure(
                    List.of(Type.DATE),
                    rung -> LocalDate.EPOCH.plusDays(rung).toString(),
                    String::valueOf,
                    "DATE '$'",
                    List.of("9999-01-01", "1900-01-02")),
            new Measure(
                    List.of(Type.DATE, Type.TIMESTAMP_NTZ),
                    rung -> LocalDate.of(2026, 1, 28).plusDays(rung * 10L).toString(),
                    rungs -> rungs % 3 == 0 ? "INTERVAL " + rungs / 3 + " MONTH" : "INTERVAL " + rungs * 10 + " DAY",
                    "DATE '$'",
                    List.of("2026-01-31", "2026-02-28", "2026-03-31")),
            new Measure(
                    List.of(Type.TIMESTAMP_NTZ, Type.TIMESTAMP),
                    rung -> MICROS.format(NOON.plusHours(rung * 12L)),
                    rungs -> rungs % 2 == 0 ? "INTERVAL " + rungs / 2 + " DAY" : "INTERVAL " + rungs * 12 + " HOUR",
                    "TIMESTAMP '$'",
                    List.of("9999-01-01 00:00:00", "1969-12-31 23:59:59.999999")),
            new Measure(
                    List.of(Type.TIMESTAMP_NTZ),
                    rung -> MICROS.format(NOON.plusYears(5000).plusNanos(rung * 1000L)),
                    rungs -> "INTERVAL " + rungs + " MICROSECOND",
                    "TIMESTAMP '$'",
                    List.of("1970-01-01 00:00:00")));

    static Measure draw(Dice dice) {
        var measure = dice.pick(ALL);
        // One NaN can turn bands off, so most columns have none.
        return dice.chance(0.4)
                ? measure
                : new Measure(measure.types, measure.value, measure.difference, measure.literal, List.of());
    }

    /** Small numbers that are not negative, whose arithmetic is the same in Spark and in DuckDB. */
    static Measure drawPlain(Dice dice) {
        return dice.chance(0.6) ? number(List.of(Type.DOUBLE), "1", "0.1") : number(List.of(Type.INT), "10", "1");
    }

    boolean hasRatios() {
        return literal.equals(NUMBER);
    }

    String drawValue(Dice dice) {
        return !extremes.isEmpty() && dice.chance(0.05)
                ? dice.pick(extremes)
                : value.apply(dice.between(LOWEST, HIGHEST));
    }

    String drawLiteral(Dice dice) {
        return literal.replace("$", value.apply(dice.between(LOWEST, HIGHEST)));
    }

    private static Measure number(List<Type> types, String origin, String step, String... extremes) {
        IntFunction<BigDecimal> distance = rungs -> new BigDecimal(step).multiply(new BigDecimal(rungs));
        return new Measure(
                types,
                rung -> new BigDecimal(origin).add(distance.apply(rung)).toPlainString(),
                rungs -> distance.apply(rungs).toPlainString(),
                NUMBER,
                List.of(extremes));
    }
}
