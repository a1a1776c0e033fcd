package hypercube.spark.exec.vector.grouping;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.types.StructType;

/**
 * A random table {@code t}, and random aggregates, sorts and windows over it. The columns {@code big} and {@code widest}
 * have one sign throughout, so that whether their sums overflow does not depend on the order of the rows.
 */
final class GroupingQueries {
    static final StructType SCHEMA = StructType.fromDDL("""
            id INT, flag BOOLEAN, tiny BYTE, small INT, whole LONG, big LONG, single FLOAT, real DOUBLE, price DECIMAL(7, 2),
            amount DECIMAL(18, 2), wide DECIMAL(26, 3), widest DECIMAL(38, 0), text STRING, bytes BINARY, day DATE,
            time TIMESTAMP""");

    private static final String KEYS =
            "flag tiny small whole big single real price amount wide widest text bytes day time small%3 upper(text) id%2";
    private static final String SUMMED =
            "tiny small big big big single real price amount amount amount wide widest 100/small";

    private final SplittableRandom random;
    private final int size;

    GroupingQueries(long seed) {
        random = new SplittableRandom(seed);
        size = new int[] {16_000, 300, 7, 2_500, 40, 0}[(int) (seed % 6)];
    }

    List<Row> rows() {
        int sign = random.nextBoolean() ? 1 : -1;
        List<Supplier<Object>> columns = List.of(
                column(n -> n > 0, true),
                column(n -> (byte) n, Byte.MIN_VALUE, Byte.MAX_VALUE),
                column(n -> n, Integer.MIN_VALUE, Integer.MAX_VALUE),
                column(n -> (long) n << 31, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1),
                column(n -> (long) sign * Math.abs(n), sign > 0 ? Long.MAX_VALUE : Long.MIN_VALUE, sign * (1L << 62)),
                column(n -> n / 3f, Float.NaN, -0f, Float.MAX_VALUE, Float.NEGATIVE_INFINITY),
                column(n -> n / 7d, Double.NaN, -0d, 1e300, Double.MIN_VALUE, Double.POSITIVE_INFINITY),
                column(n -> BigDecimal.valueOf(n * 25L, 2), nines(7, 2, 1), nines(7, 2, -1)),
                column(n -> BigDecimal.valueOf(n * 9_000_000_000_001L, 2), nines(18, 2, 1), nines(18, 2, sign)),
                column(
                        n -> BigDecimal.valueOf(n * 500L, 3),
                        nines(26, 3, 1),
                        nines(20, 3, -1),
                        BigDecimal.valueOf(Long.MIN_VALUE, 3)),
                column(
                        n -> BigDecimal.valueOf((long) sign * Math.abs(n) << 46),
                        nines(38, 0, sign),
                        nines(37, 0, sign)),
                column(
                        n -> "k".repeat(Math.abs(n) % 5 * 17) + n,
                        "",
                        "\0",
                        "\u00e9",
                        "1234567",
                        "1234567\0",
                        "\ud83d\ude00"),
                column(n -> BigInteger.valueOf(n).toByteArray(), new byte[0], new byte[9]),
                column(n -> LocalDate.ofEpochDay(20_000 + n), LocalDate.of(1, 1, 1), LocalDate.of(9999, 12, 31)),
                column(n -> Instant.ofEpochSecond(1_774_746_000L + n * 1_800L), Instant.EPOCH));
        var rows = new ArrayList<Row>();
        for (int id = 0; id < size; id++) {
            rows.add(RowFactory.create(
                    Stream.concat(Stream.of(id), columns.stream().map(Supplier::get))
                            .toArray()));
        }
        return rows;
    }

    String next() {
        return switch (random.nextInt(10)) {
            case 0 -> "SELECT *, array(id) FROM t SORT BY " + order();
            case 1 -> "SELECT * FROM t ORDER BY %s, id LIMIT %s".formatted(order(), oneOf("1 5 1100 5000"));
            case 2 -> firstOfEachPartition();
            case 3, 4, 5 -> grouping();
            default -> windows();
        };
    }

    /** Spark makes a top-k of row numbers without partitions, and its top-k breaks ties in no fixed way. */
    private String firstOfEachPartition() {
        String ranking = oneOf("row_number rank dense_rank");
        String partitioning = partitioning();
        String order = order() + (ranking.equals("row_number") && partitioning.isEmpty() ? ", id" : "");
        return "SELECT * FROM (SELECT *, %s() OVER (%s ORDER BY %s) AS place FROM t) WHERE place <= %s"
                .formatted(ranking, partitioning, order, oneOf("1 2 900"));
    }

    private String grouping() {
        String keys = several(3, () -> oneOf(KEYS + " id id id"));
        String input = random.nextInt(3) > 0
                ? "t"
                : "(SELECT *, rank() OVER (PARTITION BY %s ORDER BY id) AS place FROM t) WHERE place <> 2"
                        .formatted(keys.split(",")[0]);
        return switch (random.nextInt(6)) {
            case 0 -> "SELECT DISTINCT %s FROM %s".formatted(keys, input);
            case 1 -> "SELECT %s FROM %s".formatted(several(4, this::groupAggregate), input);
            default -> "SELECT %s, %s FROM %s GROUP BY %1$s".formatted(keys, several(4, this::groupAggregate), input);
        };
    }

    private String groupAggregate() {
        String call = random.nextInt(7) > 0 ? aggregate() : distinctAggregate();
        return random.nextInt(4) > 0 ? call : call + " FILTER (WHERE %s)".formatted(oneOf("flag small<>0 id<0"));
    }

    private String distinctAggregate() {
        return random.nextBoolean()
                ? "count(DISTINCT %s)".formatted(oneOf(KEYS))
                : "sum(DISTINCT %s)".formatted(oneOf(SUMMED));
    }

    private String aggregate() {
        return switch (random.nextInt(10)) {
            case 0 -> "count(%s)".formatted(random.nextBoolean() ? "*" : several(2, this::anyValue));
            case 1, 2, 3 -> "%s(%s)".formatted(oneOf("sum sum avg try_avg"), oneOf(SUMMED));
            case 4, 5 -> "%s(%s)".formatted(oneOf("min max"), oneOf(KEYS));
            case 6 -> "%s(%s, %s)".formatted(oneOf("first last any_value"), anyValue(), random.nextBoolean());
            case 7 -> "%s(%s, %s)".formatted(oneOf("min_by max_by"), anyValue(), oneOf(KEYS));
            case 8 -> "%s(%s)".formatted(oneOf("stddev stddev_pop variance var_pop"), oneOf(SUMMED));
            default -> oneOf("bool_and bool_or count_if") + "(flag)";
        };
    }

    private String windows() {
        String key = oneOf("tiny small whole single real price wide day time");
        boolean byRange = random.nextBoolean();
        String window = partitioning() + " ORDER BY " + (byRange ? directed(key) : order());
        return "SELECT id, %s FROM t".formatted(several(4, () -> switch (random.nextInt(8)) {
            case 0 ->
                "%s OVER (%s)"
                        .formatted(
                                oneOf("row_number() rank() dense_rank() percent_rank() cume_dist() ntile(3) ntile(77)"),
                                window);
            case 1 -> shift() + " OVER (%s)".formatted(window);
            case 2 ->
                "nth_value(%s, %s) %s NULLS OVER (%s %s)"
                        .formatted(
                                anyValue(),
                                oneOf("1 2 9"),
                                oneOf("IGNORE RESPECT"),
                                window,
                                frame(byRange ? key : null));
            default -> "%s OVER (%s %s)".formatted(aggregate(), window, frame(byRange ? key : null));
        }));
    }

    private String shift() {
        String offset = oneOf("1 1 2 0 -1 1500");
        String arguments =
                random.nextBoolean() ? anyValue() + ", " + offset : "small, %s, %s".formatted(offset, oneOf("id 7"));
        return "%s(%s) %s NULLS".formatted(oneOf("lag lead"), arguments, oneOf("IGNORE RESPECT"));
    }

    /** Spark takes quadratic time where a frame's start moves, so such frames stay short in the largest table. */
    private String frame(String rangeKey) {
        boolean byRows = random.nextBoolean();
        int first = random.nextInt(-6, 3);
        int last = first + random.nextInt(8);
        first = byRows && size == 2_500 && random.nextInt(4) == 0 ? -1_100 : first;
        String start = random.nextInt(3) == 0 ? "UNBOUNDED PRECEDING" : bound(first, byRows ? "rows" : rangeKey);
        String end = random.nextInt(4) == 0 ? "UNBOUNDED FOLLOWING" : bound(last, byRows ? "rows" : rangeKey);
        start = size > 2_500 && (!byRows || end.startsWith("UNBOUNDED")) ? "UNBOUNDED PRECEDING" : start;
        return "%s BETWEEN %s AND %s".formatted(byRows ? "ROWS" : "RANGE", start, end);
    }

    private static String bound(int offset, String key) {
        if (offset == 0 || key == null) {
            return "CURRENT ROW";
        }
        String distance = key.equals("time") ? "INTERVAL %d DAYS" : "%d";
        return distance.formatted(Math.abs(offset)) + (offset < 0 ? " PRECEDING" : " FOLLOWING");
    }

    private String partitioning() {
        return random.nextInt(3) == 0 ? "" : "PARTITION BY " + several(2, () -> oneOf(KEYS));
    }

    private String order() {
        return several(3, () -> directed(oneOf(KEYS)));
    }

    private String directed(String key) {
        return "%s %s NULLS %s".formatted(key, oneOf("ASC DESC"), oneOf("FIRST LAST"));
    }

    private String anyValue() {
        return oneOf(String.join(" ", SCHEMA.fieldNames()));
    }

    private String several(int most, Supplier<String> one) {
        return Stream.generate(one).limit(1 + random.nextInt(most)).distinct().collect(joining(", "));
    }

    private String oneOf(String words) {
        String[] choices = words.split(" ");
        return choices[random.nextInt(choices.length)];
    }

    private Supplier<Object> column(IntFunction<Object> ordinary, Object... extremes) {
        int spread = new int[] {2, 20, 50_000}[random.nextInt(3)];
        double nullShare = new double[] {0, 0, 0.001, 0.2, 0.2, 0.9, 1}[random.nextInt(7)];
        double extremeShare = new double[] {0, 0.002, 0.1}[random.nextInt(3)];
        return () -> {
            if (random.nextDouble() < nullShare) {
                return null;
            }
            return random.nextDouble() < extremeShare
                    ? extremes[random.nextInt(extremes.length)]
                    : ordinary.apply(random.nextInt(-spread, spread));
        };
    }

    private static BigDecimal nines(int digits, int scale, int sign) {
        BigInteger magnitude = BigInteger.TEN.pow(digits).subtract(BigInteger.ONE);
        return new BigDecimal(sign < 0 ? magnitude.negate() : magnitude, scale);
    }
}
