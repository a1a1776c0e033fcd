package hypercube.core.vector;

import hypercube.core.tile.WordColumn;

/** One column of a batch. Until its values are asked for, it may be just the numbers of some rows of a source. */
public final class BatchColumn {
    private final ColumnSource source;
    private final int[] rows;
    private WordColumn values;

    /** The values' arrays are exactly as long as the batch. */
    public BatchColumn(WordColumn values) {
        this.source = new ColumnSource.Flat(values);
        this.rows = null;
        this.values = values;
    }

    /** Columns of one table should be given the very same array of rows, which is then thinned once for all. */
    public BatchColumn(ColumnSource source, int[] rows) {
        this.source = source;
        this.rows = rows;
    }

    /** Nobody may change its arrays. */
    public WordColumn values() {
        if (values == null) {
            values = source.gather(rows, 0, rows.length);
        }
        return values;
    }

    public ColumnSource source() {
        return source;
    }

    /** Each row's number in the source, or null if that is its number in the batch. */
    public int[] rows() {
        return rows;
    }
}
