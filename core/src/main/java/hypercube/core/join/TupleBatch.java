package hypercube.core.join;

import java.util.BitSet;

/**
 * Partial tuples, each a range of every atom's {@link TrieIndex}: the rows that agree with what is bound so far, or the one
 * row that a scan took. Each extends a tuple of the outer loop's batch, and copies its ranges only when asked for them.
 */
final class TupleBatch {
    /** Writing a few tuples too many, and not counting them, is cheaper than a branch. */
    static final int SPARE = 4;

    final int capacity;
    /** For each tuple, the one of the outer batch that it extends. */
    final int[] parents;
    /** Where a check notes the tuples that pass, in order, for {@link #keep}. */
    final int[] passed;

    int size;
    /** The conditions that a merge has tested on all its tuples. The set is shared, and never changed. */
    BitSet confirmed = new BitSet();

    private final TupleBatch outer;
    private final long[][] ranges;
    private long present;
    private long[] counts;
    private boolean ownsCounts;

    TupleBatch(TupleBatch outer, int atoms, int capacity) {
        this.outer = outer;
        this.capacity = capacity;
        this.parents = new int[capacity + SPARE];
        this.passed = new int[capacity];
        this.ranges = new long[atoms][];
    }

    /** The batch of a loop that is nested in this one's. */
    TupleBatch inner(int innerCapacity) {
        return new TupleBatch(this, ranges.length, innerCapacity);
    }

    void clear() {
        size = 0;
        present = 0;
        confirmed = outer.confirmed;
    }

    long[] ranges(int atom) {
        if ((present >>> atom & 1) != 0) {
            return ranges[atom];
        }
        long[] inherited = outer.ranges(atom);
        long[] own = blank(atom);
        for (int i = 0; i < size; i++) {
            own[i] = inherited[parents[i]];
        }
        return own;
    }

    /** The atom's ranges, for the caller to fill. */
    long[] blank(int atom) {
        present |= 1L << atom;
        ranges[atom] = ranges[atom] == null ? new long[capacity + SPARE] : ranges[atom];
        return ranges[atom];
    }

    /** For how many tuples each one stands. The array holds until the batch changes. */
    long[] counts() {
        if (!ownsCounts) {
            long[] inherited = outer.counts();
            counts = counts == null ? new long[capacity] : counts;
            for (int i = 0; i < size; i++) {
                counts[i] = inherited[parents[i]];
            }
        }
        return counts;
    }

    /** The counts, for the caller to fill from now on. No tuple of such a batch may be dropped. */
    long[] ownCounts() {
        ownsCounts = true;
        return counts = new long[capacity];
    }

    /** Drops all but the first so many of {@link #passed}. */
    void keep(int count) {
        if (count == size) {
            return;
        }
        for (int i = 0; i < count; i++) {
            parents[i] = parents[passed[i]];
        }
        for (long atoms = present; atoms != 0; atoms &= atoms - 1) {
            long[] own = ranges[Long.numberOfTrailingZeros(atoms)];
            for (int i = 0; i < count; i++) {
                own[i] = own[passed[i]];
            }
        }
        size = count;
    }

    /** Drops the tuples for which the atom has no rows left. */
    void keepMatched(int atom) {
        long[] own = ranges[atom];
        int count = 0;
        for (int i = 0; i < size; i++) {
            passed[count] = i;
            count += (int) (-own[i] >>> 63);
        }
        keep(count);
    }
}
