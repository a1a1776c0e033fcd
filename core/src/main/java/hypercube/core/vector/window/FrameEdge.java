package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.sort.SortKey;
import java.time.DateTimeException;
import java.util.List;

/** Finds the start or the end of each row's frame. */
final class FrameEdge {
    private final FrameBound bound;
    private final boolean isEnd;

    /** The window's order key and its values, or null unless the bound is a range. */
    private final SortKey key;

    private final ColumnCursor keyValues;
    private long[] edges = {};
    private long position;

    FrameEdge(FrameBound bound, boolean isEnd, RetainedRows rows, List<SortKey> order) {
        this.bound = bound;
        this.isEnd = isEnd;
        this.key = bound instanceof FrameBound.Range ? order.get(0) : null;
        this.keyValues = key == null ? null : new ColumnCursor(rows, key.column());
    }

    /** Each frame's first row, or the row after its last. None is before its partition, or above its ceiling. */
    long[] find(WindowBatch batch, long[] ceilings) {
        long[] floors = batch.partitions().starts();
        if (bound instanceof FrameBound.Unbounded) {
            return isEnd ? ceilings : floors;
        }
        edges = WindowBatch.reused(edges, batch.size());
        if (bound instanceof FrameBound.Range range) {
            return search(new RangeValues(range.value(), batch.rows()), range.mayMoveBack(), floors, ceilings);
        }

        if (bound instanceof FrameBound.Rows rows) {
            long shifted = batch.firstRow() + rows.offset() + (isEnd ? 1 : 0);
            for (int i = 0; i < edges.length; i++) {
                edges[i] = least(ceilings[i], -least(-floors[i], -shifted - i));
            }
        } else {
            long[] peers = isEnd ? batch.peers().ends() : batch.peers().starts();
            for (int i = 0; i < edges.length; i++) {
                edges[i] = least(ceilings[i], peers[i]);
            }
        }
        return edges;
    }

    private long[] search(RangeValues values, boolean mayMoveBack, long[] floors, long[] ceilings) {

        int passedBelow = isEnd ? 1 : 0;
        for (int i = 0; i < edges.length; i++) {
            position = least(ceilings[i], Math.max(position, floors[i]));
            long before = position;
            while (position < ceilings[i] && compareKeyWith(position, values, i) < passedBelow) {
                position++;
            }
            if (mayMoveBack && position == before) {
                while (position > floors[i] && compareKeyWith(position - 1, values, i) >= passedBelow) {
                    position--;
                }
            }
            edges[i] = position;
        }
        return edges;
    }

    private int compareKeyWith(long keyRow, RangeValues values, int row) {
        int place = keyValues.seek(keyRow);
        int valuePlace = values.seek(row);
        return key.compare(keyValues.values(), place, values.current, valuePlace);
    }

    /** Java 17 compiles {@link Math#min} of longs to a branch, which short partitions make unpredictable. */
    private static long least(long left, long right) {
        return right + (left - right & left - right >> 63);
    }

    /** A range's values for one batch. If any of them fails, each is computed by itself when it is first needed. */
    private static final class RangeValues {
        private final VectorExpression expression;
        private final RowBatch batch;
        private WordColumn current;
        private boolean rowByRow;
        private int currentRow = -1;

        RangeValues(VectorExpression expression, RowBatch batch) {
            this.expression = expression;
            this.batch = batch;
            try {
                current = expression.evaluate(batch);
            } catch (ArithmeticException | DateTimeException perhapsNotNeeded) {
                rowByRow = true;
            }
        }

        int seek(int row) {
            if (rowByRow && row != currentRow) {
                current = expression.evaluate(batch.take(new int[] {row}, 1));
                currentRow = row;
            }
            return rowByRow ? 0 : row;
        }
    }
}
