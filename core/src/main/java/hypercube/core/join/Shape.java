package hypercube.core.join;

import hypercube.core.query.Measure;
import hypercube.core.tile.Hash;
import java.util.List;

/**
 * What an {@link Index} holds, as lanes of words. Atoms with the same shape and the same rows share one.
 *
 * @param lanes the atom's keys and measures. Those that order the rows come first.
 * @param sortedKeys how many keys order the rows
 * @param seeks whether the next lane, a measure, then orders those runs that are not {@link Index#SHORT_RUN short}
 * @param copied how many of the lanes the index holds; the others are read from the rows when they are wanted
 * @param classes for the first atom, all its columns
 * @param division for the first atom; otherwise null
 */
record Shape(List<Lane> lanes, int sortedKeys, boolean seeks, int copied, List<Integer> classes, Division division) {
    enum Kind {
        KEY,
        INTEGER,
        FLOATING
    }

    /** Keys are held scrambled, which keeps them distinct and makes them uniform; measures as doubles that sort as longs. */
    record Lane(int column, Kind kind) {
        static Lane key(int column) {
            return new Lane(column, Kind.KEY);
        }

        static Lane of(Measure measure) {
            return new Lane(measure.column(), measure.floating() ? Kind.FLOATING : Kind.INTEGER);
        }

        /** Turns the column's words into the lane's. */
        void encode(long[] words, int count) {
            if (kind == Kind.KEY) {
                for (int i = 0; i < count; i++) {
                    words[i] = Hash.index(words[i]);
                }
            } else {
                boolean floating = kind == Kind.FLOATING;
                for (int i = 0; i < count; i++) {
                    words[i] = Index.sortable(floating ? Double.longBitsToDouble(words[i]) : words[i]);
                }
            }
        }
    }

    int sortedLanes() {
        return sortedKeys + (seeks ? 1 : 0);
    }

    boolean canStandFor(Shape first) {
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
