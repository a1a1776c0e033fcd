package hypercube.core.join;

import hypercube.core.tile.Column;

/** Where the join stands in one atom: the rows that agree with each further key, and the row in hand. */
public final class Cursor {
    final Shape shape;
    /** At {@code n}, the rows that agree on the first {@code n} keys. */
    final long[] ranges;
    /** The measures of the row in hand. */
    final double[] values;

    Index index;
    int position;
    private final int[] used;
    private Column[] columns;
    private int reads;

    Cursor(Shape shape, int[] used) {
        this.shape = shape;
        this.used = used;
        this.ranges = new long[shape.sortedKeys() + 1];
        this.values = new double[shape.measures().size()];
    }

    void reset(Column[] rowColumns, Index rowIndex) {
        columns = rowColumns;
        index = rowIndex;
        ranges[0] = rowIndex.all();
    }

    void release() {
        columns = null;
        index = null;
    }

    public Column column(int column) {
        return columns[column];
    }

    public int row() {
        reads++;
        return index.rows[position];
    }

    /** Whether the host has lately read about as many rows as this, and so is likely to read those of the next batch. */
    boolean isRead(int batchRows) {
        boolean read = reads >= batchRows;
        reads = 0;
        return read;
    }

    /** Brings the values at a position into the cache. */
    long touch(int at) {
        int row = index.rows[at];
        long sum = 0;
        for (int ordinal : used) {
            Column column = columns[ordinal];
            boolean inHeap = column.heap() != null && column.length(row) > 0;
            sum += inHeap ? column.heap()[column.offset(row)] : column.words()[row];
        }
        return sum;
    }

    /** The rows that agree on all the sorted keys. */
    long matches() {
        return ranges[ranges.length - 1];
    }
}
