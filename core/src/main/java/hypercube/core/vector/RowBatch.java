package hypercube.core.vector;

import hypercube.core.tile.WordColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows that one operator hands to the next. A batch never changes, so its receiver may keep it.
 *
 * @param size at most {@link #MOST_ROWS}
 */
public record RowBatch(int size, List<BatchColumn> columns) {
    public static final int MOST_ROWS = 1024;

    public static RowBatch of(int size, WordColumn... values) {
        return new RowBatch(size, Arrays.stream(values).map(BatchColumn::new).toList());
    }

    public WordColumn values(int column) {
        return columns.get(column).values();
    }

    /** The first {@code count} of the picked rows, which may repeat. No value is read, and the array is not kept. */
    public RowBatch take(int[] picks, int count) {
        var taken = new ArrayList<BatchColumn>(columns.size());
        int[] rows = null;
        int[] pickedRows = null;
        for (BatchColumn column : columns) {
            if (pickedRows == null || column.rows() != rows) {
                rows = column.rows();
                pickedRows = pick(rows, picks, count);
            }
            taken.add(new BatchColumn(column.source(), pickedRows));
        }
        return new RowBatch(count, taken);
    }

    /** The rows from {@code from} up to {@code to}. No value is read. */
    public RowBatch slice(int from, int to) {
        if (to - from == size) {
            return this;
        }
        int[] rows = new int[to - from];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = from + i;
        }
        return take(rows, rows.length);
    }

    /** These columns, and then those of another batch of the same size. */
    public RowBatch beside(RowBatch other) {
        var both = new ArrayList<>(columns);
        both.addAll(other.columns);
        return new RowBatch(size, both);
    }

    private static int[] pick(int[] rows, int[] picks, int count) {
        int[] picked = Arrays.copyOf(picks, count);
        for (int i = 0; rows != null && i < count; i++) {
            picked[i] = rows[picked[i]];
        }
        return picked;
    }
}
