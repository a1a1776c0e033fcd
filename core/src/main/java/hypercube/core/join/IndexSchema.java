package hypercube.core.join;

import hypercube.core.query.Measure;
import hypercube.core.tile.WordHash;
import java.util.List;

/**
 * What an {@link TrieIndex} holds, as lanes of words. Atoms with the same shape and the same rows share one.
 *
 * @param lanes the atom's keys and measures. Those that order the rows come first.
 * @param sortedKeys how many keys order the rows
 * @param seeks whether the next lane, a measure, then orders those runs that are not {@link TrieIndex#SHORT_RUN short}
 * @param copied how many of the lanes the index holds; the others are read from the rows when they are wanted
 * @param classes for the first atom, all its columns
 * @param division for the first atom; otherwise null
 */
record IndexSchema(
        List<IndexColumn> lanes,
        int sortedKeys,
        boolean seeks,
        int copied,
        List<Integer> classes,
        SlicePartitioner division) {
    enum Kind {
        KEY,
        INTEGER,
        FLOATING
    }

    /** Keys are held scrambled, which keeps them distinct and makes them uniform; measures as doubles that sort as longs. */
    record IndexColumn(int column, Kind kind) {
        static IndexColumn key(int column) {
            return new IndexColumn(column, Kind.KEY);
        }

        static IndexColumn of(Measure measure) {
            return new IndexColumn(measure.column(), measure.floating() ? Kind.FLOATING : Kind.INTEGER);
        }

        /** Turns the column's words into the lane's. */
        void encode(long[] words, int count) {
            if (kind == Kind.KEY) {
                for (int i = 0; i < count; i++) {
                    words[i] = WordHash.index(words[i]);
                }
            } else {
                boolean floating = kind == Kind.FLOATING;
                for (int i = 0; i < count; i++) {
                    words[i] = TrieIndex.sortable(floating ? Double.longBitsToDouble(words[i]) : words[i]);
                }
            }
        }
    }

    int sortedLanes() {
        return sortedKeys + (seeks ? 1 : 0);
    }

    boolean canStandFor(IndexSchema first) {
        return division == null
                && sortedKeys > 0
                && copied == lanes.size()
                && first.isKeyed()
                && first.division.heavy().isEmpty()
                && lanes.get(0).equals(first.lanes.get(0))
                && lanes.size() == first.lanes.size()
                && lanes.containsAll(first.lanes);
    }

    /** Whether the rows are in partitions by the first key. */
    boolean isKeyed() {
        return !lanes.isEmpty() && lanes.get(0).kind == Kind.KEY;
    }
}
