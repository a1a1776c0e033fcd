package hypercube.core.vector.spill;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.ValueOrder;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Rows of boxed values for tests, and their conversion to and from batches. */
public record RandomRows(List<ValueKind> kinds, List<List<Object>> rows) {
    private static final double[] ODD_DOUBLES = {
        0.0, -0.0, Double.NaN, Double.longBitsToDouble(-1L), Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
    };
    private static final long[] ODD_WORDS = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE};

    /** Each column has about {@code spread} values, with nulls and extremes among them. */
    public static RandomRows of(Random random, List<ValueKind> kinds, int size, int spread) {
        return new RandomRows(
                kinds,
                Stream.generate(() -> kinds.stream()
                                .map(kind -> value(random, kind, spread))
                                .toList())
                        .limit(size)
                        .toList());
    }

    /** Batches of uneven sizes. */
    public Operator open(Random random) {
        return new Operator() {
            private int position;

            @Override
            public RowBatch next() {
                int from = position;
                position =
                        Math.min(rows.size(), from + 1 + random.nextInt(random.nextBoolean() ? 5 : RowBatch.MOST_ROWS));
                return from == position ? null : batch(rows.subList(from, position));
            }

            @Override
            public void close() {}
        };
    }

    /** Closes the operator too. */
    public static List<List<Object>> drain(Operator operator, List<ValueKind> kinds) {
        var rows = new ArrayList<List<Object>>();
        try (operator) {
            for (RowBatch batch = operator.next(); batch != null; batch = operator.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    var values = new ArrayList<>();
                    for (int column = 0; column < kinds.size(); column++) {
                        values.add(read(kinds.get(column), batch.values(column), row));
                    }
                    rows.add(values);
                }
            }
        }
        return rows;
    }

    /** Equal keys give equal lists. */
    public static List<Object> canonical(List<Object> row) {
        return row.stream()
                .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
                .toList();
    }

    private RowBatch batch(List<List<Object>> someRows) {
        var columns = new WordColumn[kinds.size()];
        for (int column = 0; column < columns.length; column++) {
            var buffer = new ColumnBuffer(kinds.get(column));
            for (List<Object> row : someRows) {
                write(row.get(column), buffer);
            }
            columns[column] = buffer.toColumn();
        }
        return RowBatch.of(someRows.size(), columns);
    }

    private static Object value(Random random, ValueKind kind, int spread) {
        int number = random.nextInt(spread) - spread / 2;
        boolean odd = random.nextInt(300) == 0;
        if (random.nextInt(200) == 0) {
            return null;
        }
        return switch (kind) {
            case EXACT -> (Object) (odd ? ODD_WORDS[random.nextInt(ODD_WORDS.length)] : number);
            case FLOATING -> (Object) (odd ? ODD_DOUBLES[random.nextInt(ODD_DOUBLES.length)] : number / 7.0);
            case WIDE_DECIMAL -> BigInteger.valueOf(number).shiftLeft(odd ? 62 : 0);
            case BYTES, OPAQUE ->
                odd ? "\0".repeat(random.nextInt(10)) : "\u00e9".repeat(Math.abs(number) % 70) + number;
        };
    }

    private static void write(Object value, ColumnBuffer buffer) {
        if (value == null) {
            buffer.addNull();
        } else if (value instanceof Double number) {
            buffer.addWord(Double.doubleToRawLongBits(number));
        } else if (value instanceof String text) {
            buffer.addBytes(text.getBytes(StandardCharsets.ISO_8859_1), 0, text.length());
        } else if (value instanceof BigInteger number && number.bitLength() >= Long.SIZE) {
            buffer.addBytes(number.toByteArray(), 0, number.toByteArray().length);
        } else {
            buffer.addWord(((Number) value).longValue());
        }
    }

    private static Object read(ValueKind kind, WordColumn column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (kind) {
            case EXACT -> (Object) column.words()[row];
            case FLOATING -> (Object) Double.longBitsToDouble(column.words()[row]);
            case WIDE_DECIMAL -> ValueOrder.unscaled(column, row);
            case BYTES, OPAQUE ->
                new String(column.heap(), column.offset(row), column.length(row), StandardCharsets.ISO_8859_1);
        };
    }
}
