package hypercube.core.tile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The extents of some rows' weights, and of each of their columns. */
public record RowExtents(ColumnExtent weights, Map<Integer, ColumnExtent> byColumn) {
    public static final RowExtents EMPTY = new RowExtents(ColumnExtent.between(1, 1), Map.of());

    /** Reads every word of the blocks. */
    public static RowExtents of(List<TileBlock> blocks, int[] columns) {
        var cursor = new BlockCursor(columns);
        ColumnExtent weights = EMPTY.weights;
        Map<Integer, ColumnExtent> byColumn = new HashMap<>();
        for (TileBlock block : blocks) {
            cursor.open(block, BlockCursor.EVERY_ATOM);
            int rows = cursor.picked();
            if (block.header().weight() != rows) {
                weights = weights.union(ColumnExtent.of(cursor.weights(), rows, false, false));
            }
            for (int column : columns) {
                var extent =
                        ColumnExtent.of(cursor.words(column), rows, cursor.hasNulls(column), cursor.hasHeap(column));
                byColumn.merge(column, extent, ColumnExtent::union);
            }
        }
        return new RowExtents(weights, byColumn);
    }

    public ColumnExtent column(int column) {
        return byColumn.getOrDefault(column, ColumnExtent.EMPTY);
    }

    public RowExtents union(RowExtents other) {
        Map<Integer, ColumnExtent> both = new HashMap<>(byColumn);
        other.byColumn.forEach((column, extent) -> both.merge(column, extent, ColumnExtent::union));
        return new RowExtents(weights.union(other.weights), both);
    }
}
