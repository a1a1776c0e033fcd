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
    private Column[] columns;

    Cursor(Shape shape) {
        this.shape = shape;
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
        return index.rows[position];
    }

    /** The rows that agree on all the sorted keys. */
    long matches() {
        return ranges[ranges.length - 1];
    }
}
