package hypercube.core.vector.expression;

import hypercube.core.vector.RowBatch;
import java.util.Arrays;

/** Those rows of a batch that a CASE or a coalesce has yet to find a value for. */
final class RemainingRows {
    private final RowBatch whole;
    private final int[] rows;
    private int count;

    RemainingRows(RowBatch whole) {
        this.whole = whole;
        this.rows = new int[whole.size()];
        this.count = Loops.selectAll(whole.size(), rows);
    }

    boolean isEmpty() {
        return count == 0;
    }

    RowBatch batch() {
        return Loops.thinned(whole, rows, count);
    }

    /** Their numbers in the whole batch. */
    int[] rows() {
        return Arrays.copyOf(rows, count);
    }

    /** Removes the first so many of the picked rows of {@link #batch}, and returns their numbers in the whole batch. */
    int[] remove(int[] picks, int pickCount) {
        int[] removed = new int[pickCount];
        for (int i = 0; i < pickCount; i++) {
            removed[i] = rows[picks[i]];
            rows[picks[i]] = -1;
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += ~row >>> 31;
        }
        count = kept;
        return removed;
    }

    /** Keeps the rows of {@link #batch} that are marked. */
    void keep(boolean[] isKept) {
        int kept = 0;
        for (int i = 0; isKept != null && i < count; i++) {
            rows[kept] = rows[i];
            kept += isKept[i] ? 1 : 0;
        }
        count = kept;
    }
}
