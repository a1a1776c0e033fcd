package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import java.util.Arrays;
import java.util.List;

/** The state of one aggregate for numbered groups. */
public interface Accumulator {
    /** Makes room for so many groups in all. The new ones have seen no rows. */
    void grow(int capacity);

    /** Adds each row to its group, in the rows' order. */
    void add(RowBatch batch, int[] groups);

    /** The result's columns for {@code count} groups, beginning with {@code first}. Each is asked for once, in order. */
    List<WordColumn> results(int first, int count);

    int bytesPerGroup();

    /** Spark gives each DISTINCT aggregate a copy of the rows, in which the other aggregates' arguments are null. */
    static boolean areAllNull(WordColumn values) {
        boolean[] nulls = values.nulls();
        return nulls != null && nulls[0] && Arrays.equals(nulls, 1, nulls.length, nulls, 0, nulls.length - 1);
    }

    /** The memory of the values that do not fit a word. */
    default long wideBytes() {
        return 0;
    }
}
