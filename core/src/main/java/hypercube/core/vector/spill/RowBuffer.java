package hypercube.core.vector.spill;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Copies of rows in memory, numbered as they came. Its holder reserves {@link #bytesAfter} before each batch. Once nothing
 * more is added, any thread may read it.
 */
public final class RowBuffer {
    private final ColumnBuffer[] columns;
    private int size;

    public RowBuffer(List<ValueKind> kinds) {
        columns = new ColumnBuffer[kinds.size()];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = new ColumnBuffer(kinds.get(column));
        }
    }

    public void add(RowBatch batch) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].addAll(batch.values(column), batch.size());
        }
        size += batch.size();
    }

    /** Adds the first {@code count} of these rows. */
    public void addPicked(RowBatch batch, int[] rows, int count) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].addPicked(batch.values(column), rows, count);
        }
        size += count;
    }

    public void addRow(RowBatch batch, int row) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].add(batch.values(column), row);
        }
        size++;
    }

    public int size() {
        return size;
    }

    public ColumnBuffer column(int column) {
        return columns[column];
    }

    public long bytes() {
        return bytesAfter(0);
    }

    /** About how much memory it takes once so many more rows are in. */
    public long bytesAfter(int moreRows) {
        long bytes = 0;
        for (ColumnBuffer column : columns) {
            bytes += column.bytesAfter(moreRows);
        }
        return bytes;
    }

    /** Whether its holder must spill, however much memory there is. */
    public boolean isFull() {
        boolean full = false;
        for (ColumnBuffer column : columns) {
            full |= column.isFull();
        }
        return full;
    }

    /** All the rows, which must be few enough for one batch. */
    public RowBatch toBatch() {
        return RowBatch.of(
                size, Arrays.stream(columns).map(ColumnBuffer::toColumn).toArray(WordColumn[]::new));
    }

    /** These rows, of which no value is read yet. The array is kept. */
    public RowBatch batch(int[] rows) {
        var picked = new ArrayList<BatchColumn>(columns.length);
        for (ColumnBuffer column : columns) {
            picked.add(new BatchColumn(new ColumnSource.Flat(column.view()), rows));
        }
        return new RowBatch(rows.length, picked);
    }

    /** As many rows as a batch can hold, beginning with this one, or null if there are none. */
    public RowBatch batchFrom(int first) {
        if (first >= size) {
            return null;
        }
        int[] rows = new int[Math.min(RowBatch.MOST_ROWS, size - first)];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = first + i;
        }
        return batch(rows);
    }
}
