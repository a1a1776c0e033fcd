package hypercube.spark.runtime.expression;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/** Rows with columns of every type that has kernels: ordinary values, nulls, and those at which things go wrong. */
final class FuzzedTable {
    static final int ROWS = 400;

    private static final long SECOND = 1_000_000;
    private static final long DAY = 86_400 * SECOND;
    private static final long HALFWAY_BETWEEN_FLOATS = (1 << 24) + 1;
    private static final String FAMILIES = """
            bool: boolean; boolean; boolean
            int: tinyint; smallint; int; int; bigint; bigint
            small: tinyint; int
            real: float; float; double; double
            dec: decimal(5,4); decimal(14,2); decimal(14,2); decimal(18,0); decimal(18,17); decimal(24,2); decimal(38,0); decimal(38,6); decimal(38,37)
            date: date; date
            time: timestamp; timestamp; timestamp; timestamp_ntz; timestamp_ntz
            span: interval day to second; interval day to second
            text: string; string
            collated: string collate utf8_lcase; string collate utf8_lcase
            """;

    final Map<String, List<StructField>> families = new LinkedHashMap<>();
    final StructType schema;
    final List<InternalRow> rows = new ArrayList<>();

    private final Random random;
    private final List<Long> clockChanges = new ArrayList<>();

    FuzzedTable(Random random, List<String> zones) {
        this.random = random;
        var columns = new StructType();
        for (String line : FAMILIES.lines().toList()) {
            String family = line.split(": ")[0];
            for (String type : line.split(": ")[1].split("; ")) {
                columns = columns.add(family + columns.size(), type);
                families.computeIfAbsent(family, name -> new ArrayList<>()).add(columns.apply(columns.size() - 1));
            }
        }
        schema = columns;
        zones.forEach(zone -> addClockChanges(ZoneId.of(zone)));
        var toUnsafe = UnsafeProjection.create(schema);
        while (rows.size() < ROWS) {
            var values =
                    Stream.of(schema.fields()).map(field -> random.nextInt(9) == 0 ? null : value(field.dataType()));
            rows.add(toUnsafe.apply(new GenericInternalRow(values.toArray())).copy());
        }
    }

    /** Gives the first rows each pair of these words, in two columns of BIGINT or of decimals that fit a word. */
    void putAllPairs(String first, String second, long... words) {
        for (int pair = 0; pair < words.length * words.length; pair++) {
            rows.get(pair).setLong(schema.fieldIndex(first), words[pair / words.length]);
            rows.get(pair).setLong(schema.fieldIndex(second), words[pair % words.length]);
        }
    }

    /** A value that is not null, as Catalyst holds it. */
    Object value(DataType type) {
        if (type instanceof DecimalType decimal) {
            var value = new BigDecimal(unscaled(decimal), decimal.scale());
            return Decimal.apply(value, decimal.precision(), decimal.scale());
        }
        return switch (type instanceof StringType ? "string" : type.simpleString()) {
            case "boolean" -> random.nextBoolean();
            case "tinyint" -> (byte) integer(Byte.SIZE);
            case "smallint" -> (short) integer(Short.SIZE);
            case "int" -> (int) integer(Integer.SIZE);
            case "bigint" -> integer(Long.SIZE);
            case "float" -> (float) real();
            case "double" -> real();
            case "date" -> (int) (isRare() ? integer(Integer.SIZE) : Math.floorDiv(time(), DAY));
            case "timestamp", "timestamp_ntz" -> time();
            case "string" -> text();
            default ->
                isRare() ? integer(Long.SIZE) : random.nextInt(-3, 4) * DAY + random.nextInt(-1, 2) * 1800 * SECOND;
        };
    }

    private void addClockChanges(ZoneId zone) {
        for (String after : List.of("1800-01", "2011-12", "2018-01", "2018-07")) {
            var change = zone.getRules().nextTransition(Instant.parse(after + "-01T00:00:00Z"));
            clockChanges.add(change == null ? 0 : change.toEpochSecond() * SECOND);
        }
    }

    private long integer(int bits) {
        return switch (random.nextInt(8)) {
            case 0 -> (1L << bits - 1) + random.nextInt(-2, 2);
            case 1 -> random.nextLong() >> random.nextInt(Long.SIZE - bits, Long.SIZE);
            case 2 -> (1L << random.nextInt(bits)) + random.nextInt(-1, 2);
            case 3 -> bits == Long.SIZE && isRare() ? (HALFWAY_BETWEEN_FLOATS << 36) + 1 : random.nextInt(100);
            case 4 -> random.nextInt(-100, 0);
            default -> random.nextInt(-2, 4);
        };
    }

    private BigInteger unscaled(DecimalType type) {
        BigInteger limit = BigInteger.TEN.pow(type.precision());
        BigInteger power = BigInteger.TEN.pow(random.nextInt(type.precision()));
        BigInteger nudge = BigInteger.valueOf(random.nextInt(-1, 2));
        BigInteger size = switch (random.nextInt(10)) {
            case 0 -> limit.subtract(BigInteger.ONE);
            case 1 -> power.add(nudge);
            case 2 -> power.multiply(BigInteger.valueOf(5L * random.nextInt(8))).add(nudge);
            case 3 ->
                BigInteger.ONE.shiftLeft(pick(List.of(50, 52, 53, 62, 63, 64))).add(nudge);
            case 4, 5 -> new BigInteger(random.nextInt(limit.bitLength()), random);
            case 6 -> BigInteger.TEN.pow(type.scale()).multiply(BigInteger.valueOf(random.nextInt(4)));
            case 7 -> BigInteger.ONE.shiftLeft(random.nextInt(40));
            default -> BigInteger.valueOf(random.nextInt(2000) * 5L);
        };
        return random.nextInt(3) == 0 ? size.mod(limit).negate() : size.mod(limit);
    }

    private double real() {
        double size = switch (random.nextInt(8)) {
            case 0 -> pick(List.of(0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.MAX_VALUE, Double.MIN_VALUE));
            case 1 -> Double.longBitsToDouble(random.nextLong());
            case 2, 3 -> integer(pick(List.of(Integer.SIZE, Long.SIZE)));
            case 4 -> Math.nextDown(random.nextInt(100) + 0.5);
            case 5 -> random.nextDouble() * Math.pow(10, random.nextInt(20));
            default -> (random.nextInt(2000) * 10 + 5) / Math.pow(10, random.nextInt(1, 5));
        };
        return random.nextInt(3) == 0 ? -size : size;
    }

    private long time() {
        long nearChange = pick(clockChanges) + random.nextInt(-1, 2);
        return switch (random.nextInt(8)) {
            case 0 -> integer(Long.SIZE);
            case 1 -> random.nextLong(-800_000 * DAY, 3_000_000 * DAY);
            case 2 -> random.nextLong(20_000 * DAY, 21_000 * DAY);
            case 3, 4 -> nearChange + random.nextInt(-30, 30) * 1800 * SECOND;
            default -> nearChange + random.nextInt(-1, 2) * DAY + random.nextInt(-3, 4) * 1200 * SECOND;
        };
    }

    /** A rare one is not UTF-8. None ends within a character, since Spark's substring then reads beyond the string. */
    private UTF8String text() {
        var text = new StringBuilder();
        for (int length = random.nextInt(isRare() ? 30 : 5); length > 0; length--) {
            text.append(pick(
                    isRare()
                            ? List.of(
                                    "é", "ß", "İ", "😀", "\n", "\t", "\0", "%", "_", "!", "@", "[", "`", "{", "z", "Z")
                            : List.of("a", "a", "b", "b", "A", "B", " ", "1")));
        }
        UTF8String valid = UTF8String.fromString(text.toString());
        byte[] stray = {(byte) random.nextInt(0x80, 0x100), 'a', 'b', 'a'};
        return isRare() ? UTF8String.concat(valid, UTF8String.fromBytes(stray)) : valid;
    }

    private boolean isRare() {
        return random.nextInt(6) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
