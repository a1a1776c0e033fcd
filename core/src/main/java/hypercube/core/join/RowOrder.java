package hypercube.core.join;

import java.util.List;

/**
 * How an atom needs the rows of its index to be arranged.
 *
 * @param hashed the column by whose hash the rows are partitioned, or {@link #NO_COLUMN}
 * @param sorted the columns that order the rows: first keys, and then perhaps a measure to seek by
 * @param sortedKeys how many of those are keys
 * @param seeksFloating whether that measure is a double
 * @param classes for the first atom, all its columns
 * @param partitioner for the first atom; otherwise null
 */
record RowOrder(
        int hashed,
        List<Integer> sorted,
        int sortedKeys,
        boolean seeksFloating,
        List<Integer> classes,
        SlicePartitioner partitioner) {
    static final int NO_COLUMN = -1;

    boolean isKeyed() {
        return hashed != NO_COLUMN;
    }

    boolean isLookedUp() {
        return partitioner == null && isKeyed();
    }

    boolean seeks() {
        return sorted.size() > sortedKeys;
    }

    /** Whether rows in this order fall into the same parts as the first atom's. */
    boolean canStandFor(RowOrder first) {
        return isLookedUp()
                && hashed == first.hashed
                && first.partitioner.heavy().isEmpty();
    }
}
