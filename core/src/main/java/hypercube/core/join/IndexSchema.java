package hypercube.core.join;

import hypercube.core.query.Measure;
import hypercube.core.tile.WordHash;
import java.util.List;

/**
 * What a {@link TrieIndex} holds, as columns of words. Atoms with the same schema and the same rows share one.
 *
 * @param indexColumns the atom's keys and measures. Those that order the rows come first.
 * @param sortedKeys how many keys order the rows
 * @param seeks whether the next column, a measure, then orders those runs that are not
 *     {@link TrieIndex#SHORT_RUN short}
 * @param copied how many of the columns the index holds; the others are read from the rows when they are wanted
 * @param classes for the first atom, all its columns
 * @param partitioner for the first atom; otherwise null
 */
record IndexSchema(
        List<IndexColumn> indexColumns,
        int sortedKeys,
        boolean seeks,
        int copied,
        List<Integer> classes,
        SlicePartitioner partitioner) {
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

        /** Encodes the words of an input column as the index holds them. */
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

    int sortedColumns() {
        return sortedKeys + (seeks ? 1 : 0);
    }

    boolean canStandFor(IndexSchema first) {
        return partitioner == null
                && sortedKeys > 0
                && copied == indexColumns.size()
                && first.isKeyed()
                && first.partitioner.heavy().isEmpty()
                && indexColumns.get(0).equals(first.indexColumns.get(0))
                && indexColumns.size() == first.indexColumns.size()
                && indexColumns.containsAll(first.indexColumns);
    }

    /** Whether the rows are in partitions by the first key. */
    boolean isKeyed() {
        return !indexColumns.isEmpty() && indexColumns.get(0).kind == Kind.KEY;
    }
}
