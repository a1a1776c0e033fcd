package hypercube.core.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.util.List;
import java.util.stream.IntStream;

/** A row of any test table: three keys, a time, an amount that is a double, and a note that may be null. */
public record Row(long first, long second, long third, long time, double amount, String note) {
    public static final int TIME = 3;
    public static final int AMOUNT = 4;
    public static final int NOTE = 5;

    public long word(int column) {
        return switch (column) {
            case 0 -> first;
            case 1 -> second;
            case 2 -> third;
            case TIME -> time;
            case AMOUNT -> Double.doubleToLongBits(amount);
            default -> note == null ? -1 : note.hashCode();
        };
    }

    /** What {@link #word} gives for the row that a column was packed from. */
    public static long word(WordColumn values, int column, int row) {
        if (column != NOTE) {
            return values.words()[row];
        }
        return values.isNull(row)
                ? -1
                : new String(values.heap(), values.offset(row), values.length(row), UTF_8).hashCode();
    }

    /** Only the given columns are filled, as by a scan. */
    static ColumnarRows pack(List<Row> rows, List<Integer> columns) {
        return new ColumnarRows(
                rows.size(),
                IntStream.rangeClosed(0, NOTE)
                        .mapToObj(column -> columns.contains(column) ? pack(rows, column) : null)
                        .toArray(WordColumn[]::new));
    }

    private static WordColumn pack(List<Row> rows, int column) {
        var builder = new WordColumnBuilder(rows.size());
        for (Row row : rows) {
            if (column != NOTE) {
                builder.add(row.word(column));
            } else if (row.note == null) {
                builder.addNull();
            } else {
                builder.add(row.note.getBytes(UTF_8), 0, row.note.length());
            }
        }
        return builder.build();
    }
}
