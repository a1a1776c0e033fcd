package hypercube.core.reduce;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A table of plain objects: longs, doubles, strings and nulls. A row's first column is its number.
 *
 * @param copies the copies are keyed by so many columns, from {@link #FIRST_KEY} on
 */
record TestTable(List<List<Object>> rows, int copies, int orderColumn, int splits, int chunkRows) {
    static final int ID = 0;
    static final int FIRST_KEY = 1;
    static final int TIME = 4;
    static final int AMOUNT = 5;
    static final int MEMO = 6;
    static final int COLUMNS = 7;

    Object value(int row, int column) {
        return rows.get(row).get(column);
    }

    Object key(int row, int copy) {
        return value(row, FIRST_KEY + copy);
    }

    List<ColumnarRows> chunks(int split) {
        int end = (split + 1) * rows.size() / splits;
        return IntStream.iterate(split * rows.size() / splits, from -> from < end, from -> from + chunkRows)
                .mapToObj(from -> encode(rows.subList(from, Math.min(end, from + chunkRows))))
                .toList();
    }

    static ColumnarRows encode(List<List<Object>> rows) {
        var columns = IntStream.range(0, rows.get(0).size())
                .mapToObj(column ->
                        encodeColumn(rows.stream().map(row -> row.get(column)).toList()));
        return new ColumnarRows(rows.size(), columns.toArray(WordColumn[]::new));
    }

    /** For rows that have all the columns. */
    static List<Object> decode(ColumnarRows rows, int row) {
        var values = new Object[COLUMNS];
        Arrays.setAll(values, column -> decode(rows.columns()[column], row, column == AMOUNT));
        return Arrays.asList(values);
    }

    static Object decode(WordColumn column, int row, boolean floating) {
        if (column.isNull(row)) return null;
        if (column.heap() != null) return new String(column.heap(), column.offset(row), column.length(row), UTF_8);
        return floating ? (Object) Double.longBitsToDouble(column.words()[row]) : (Object) column.words()[row];
    }

    /** The word by which a layout groups this key. A null has that of 0, as in the engine. */
    static long keyWord(Object key) {
        return key == null ? 0 : key instanceof Long number ? number : key.hashCode();
    }

    private static WordColumn encodeColumn(List<Object> values) {
        var column = new WordColumnBuilder(values.size());
        for (Object value : values) {
            if (value == null) {
                column.addNull();
            } else if (value instanceof String text) {
                byte[] bytes = text.getBytes(UTF_8);
                column.add(bytes, 0, bytes.length);
            } else {
                column.add(value instanceof Double number ? Double.doubleToLongBits(number) : (Long) value);
            }
        }
        return column.build();
    }
}
