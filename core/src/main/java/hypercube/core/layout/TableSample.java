package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** What a few chunks say of a table before it is laid out: how much space it will take. */
public final class TableSample implements Serializable {
    private static final long serialVersionUID = 1;

    /** For a row's number in its shard, or a slot's. */
    private static final int ROW_BITS = 21;

    private final long rows;
    private final List<ColumnSample> columns;

    /** By copy. It is empty if there are no rows. */
    private final List<KeySample> keys;

    private TableSample(long rows, List<ColumnSample> columns, List<KeySample> keys) {
        this.rows = rows;
        this.columns = columns;
        this.keys = keys;
    }

    public static TableSample none(int columns) {
        return new TableSample(0, Collections.nCopies(columns, ColumnSample.NONE), List.of());
    }

    /** @param keys by copy, each row's key */
    public static TableSample of(ColumnarRows rows, List<long[]> keys) {
        return new TableSample(
                rows.size(),
                Arrays.stream(rows.columns()).map(ColumnSample::of).toList(),
                keys.stream().map(KeySample::of).toList());
    }

    public TableSample and(TableSample other) {
        if (rows == 0 || other.rows == 0) {
            return rows == 0 ? other : this;
        }
        return new TableSample(
                rows + other.rows,
                IntStream.range(0, columns.size())
                        .mapToObj(column -> columns.get(column).and(other.columns.get(column)))
                        .toList(),
                IntStream.range(0, keys.size())
                        .mapToObj(copy -> keys.get(copy).and(other.keys.get(copy)))
                        .toList());
    }

    public long rows() {
        return rows;
    }

    /** What a column adds to a copy of the whole table that is not grouped by it. */
    public long packedBytes(long tableRows, int column) {
        return (long) (columns.get(column).packedBits(rows) / Byte.SIZE * tableRows);
    }

    /** What a column takes of an unpacked row, on average. */
    public double unpackedBytes(int column) {
        return Long.BYTES + columns.get(column).stringBytes() / Math.max(1.0, rows);
    }

    /**
     * What one copy of the whole table will take, with both ends of its index of twins. It is meant to err on the high side.
     *
     * @param keyColumns those that the copy is grouped by, which are stored once for each group
     */
    public long packedBytes(long tableRows, int copy, int[] keyColumns) {
        double groups = copy < keys.size() ? keys.get(copy).keysPerRow(rows, tableRows) : 1;
        double bits = groups * (Long.SIZE + ROW_BITS) + RunIndex.BITS_PER_ROW + (copy == 0 ? 0 : 4 * ROW_BITS);
        for (ColumnSample column : columns) {
            bits += column.packedBits(rows);
        }
        for (int column : IntStream.of(keyColumns).distinct().toArray()) {
            double own = columns.get(column).packedBits(rows);
            bits -= Math.max(0, own - RunIndex.BITS_PER_ROW - groups * (own + ROW_BITS));
        }
        return (long) (bits / Byte.SIZE * tableRows);
    }
}
