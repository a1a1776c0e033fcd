package hypercube.core.vector.sort;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.ValueOrder;
import java.io.Serializable;
import java.util.List;

/** One column of an order. Where the nulls go does not depend on the direction. */
public record SortKey(int column, ValueKind kind, boolean descending, boolean nullsFirst) implements Serializable {

    public static SortKey ascending(int column, ValueKind kind) {
        return new SortKey(column, kind, false, true);
    }

    /** Negative if the left row comes first. */
    public int compare(WordColumn left, int leftRow, WordColumn right, int rightRow) {
        if (left.isNull(leftRow) || right.isNull(rightRow)) {
            int nullsLast = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
            return nullsFirst ? -nullsLast : nullsLast;
        }
        int ascending = ValueOrder.compare(kind, left, leftRow, right, rightRow);
        return descending ? -ascending : ascending;
    }

    static int compare(List<SortKey> keys, RowBatch left, int leftRow, RowBatch right, int rightRow) {
        int order = 0;
        for (int i = 0; order == 0 && i < keys.size(); i++) {
            SortKey key = keys.get(i);
            order = key.compare(left.values(key.column), leftRow, right.values(key.column), rightRow);
        }
        return order;
    }
}
