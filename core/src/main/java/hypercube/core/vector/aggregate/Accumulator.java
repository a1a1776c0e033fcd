package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import java.util.List;

/** The state of one aggregate for numbered groups. */
interface Accumulator {
    /** Makes room for so many groups in all. The new ones have seen no rows. */
    void grow(int capacity);

    /** Adds each row to its group, in the rows' order. */
    void add(RowBatch batch, int[] groups);

    /** The result's columns for {@code count} groups, beginning with {@code first}. */
    List<WordColumn> results(int first, int count);

    int bytesPerGroup();

    /** The memory of the values that do not fit a word. */
    default long wideBytes() {
        return 0;
    }
}
