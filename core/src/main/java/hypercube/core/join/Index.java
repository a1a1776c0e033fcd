package hypercube.core.join;

import hypercube.core.query.Bounds;
import hypercube.core.query.Query;
import hypercube.core.tile.Hash;
import java.util.stream.IntStream;

/**
 * One atom's rows in one region, as a trie laid flat. The rows are sorted by their keys, so those that agree with what
 * is bound so far are a range, and binding one more key narrows it. A hash table finds the ranges of the first key.
 *
 * <p>Keys are held scrambled, which keeps them distinct and makes them uniform. Measures are held as doubles that sort
 * as longs. A range is packed in a word, and 0 is the empty one.
 */
public final class Index {
    /** A row's position, and its part of the hash table when a key has two rows. */
    private static final int OVERHEAD_BYTES = 20;

    private static final int SHORT_RANGE = 8;

    final long[][] lanes;
    /** For each position, its row among those that the index was built from. */
    final int[] rows;

    private final long[] weightsBefore;
    private final int[] classStarts;
    /** Pairs of a first key and its range, each near where its high bits say. */
    private final long[] table;

    private final int capacity;

    Index(long[][] lanes, int[] rows, long[] weightsBefore, int[] classStarts, int sortedKeys) {
        this.lanes = lanes;
        this.rows = rows;
        this.weightsBefore = weightsBefore;
        this.classStarts = classStarts;
        long[] keys = sortedKeys == 0 ? new long[0] : lanes[0];
        int distinct = 0;
        for (int at = 0; at < keys.length; at++) {
            distinct += at == 0 || keys[at] != keys[at - 1] ? 1 : 0;
        }
        capacity = 2 * distinct + 1;
        table = new long[2 * capacity];
        for (int from = 0, to = 0; from < keys.length; from = to) {
            while (to < keys.length && keys[to] == keys[from]) {
                to++;
            }
            int at = home(keys[from]);
            while (table[at + 1] != 0) {
                at = at + 2 == table.length ? 0 : at + 2;
            }
            table[at] = keys[from];
            table[at + 1] = range(from, to);
        }
    }

    /** About what a row's mask and its place in the indexes of all these atoms take. */
    public static long rowBytes(Query query, long atoms) {
        long measures = Bounds.measures(query.bounds()).stream()
                .filter(measure -> Query.has(atoms, measure.atom()))
                .count();
        long keys = IntStream.of(Query.members(atoms))
                .map(atom -> query.atom(atom).keys().size())
                .sum();
        return Long.BYTES * (1 + keys + measures) + (long) OVERHEAD_BYTES * Long.bitCount(atoms);
    }

    static long range(int from, int to) {
        return from < to ? (long) from << 32 | to : 0;
    }

    static int from(long range) {
        return (int) (range >>> 32);
    }

    static int to(long range) {
        return (int) range;
    }

    static long sortable(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return bits ^ bits >> 63 >>> 1;
    }

    static double value(long sortable) {
        return Double.longBitsToDouble(sortable ^ sortable >> 63 >>> 1);
    }

    long all() {
        return range(0, rows.length);
    }

    long of(Parts parts) {
        return range(classStarts[parts.from()], classStarts[parts.to()]);
    }

    /** How many rows a range stands for. */
    long weight(long range) {
        return weightsBefore == null ? to(range) - from(range) : weightsBefore[to(range)] - weightsBefore[from(range)];
    }

    int home(long key) {
        return 2 * Hash.range(key ^ Long.MIN_VALUE, capacity);
    }

    /** Reads a key's place in the table and decides nothing by it, so that many such reads can be under way at once. */
    long touch(long key) {
        return table[home(key)];
    }

    /** The rows with this first key. */
    long lookUp(long key) {
        int at = home(key);
        while (table[at] != key && table[at + 1] != 0) {
            at = at + 2 == table.length ? 0 : at + 2;
        }
        return table[at + 1];
    }

    /** The rows of a range whose key at this level is the given one. */
    long narrow(int level, long range, long key) {
        if (level == 0) {
            return lookUp(key);
        }
        long[] keys = lanes[level];
        int from = seek(keys, from(range), to(range), key);
        return from < to(range) && keys[from] == key ? range(from, endOfRun(keys, from, to(range))) : 0;
    }

    /** The first position in a sorted stretch whose word is at least this one. */
    static int seek(long[] words, int from, int to, long word) {
        int low = from;
        int length = to - from;
        for (; length > SHORT_RANGE; length -= length / 2) {
            low += words[low + length / 2 - 1] < word ? length / 2 : 0;
        }
        int end = low + length;
        while (low < end && words[low] < word) {
            low++;
        }
        return low;
    }

    /** The same, where the answer is likely to be near {@code from}. */
    static int gallop(long[] words, int from, int to, long word) {
        int low = from;
        int step = SHORT_RANGE;
        for (; step < to - low && words[low + step] < word; step *= 2) {
            low += step;
        }
        return seek(words, low, low + Math.min(step, to - low), word);
    }

    static int endOfRun(long[] words, int from, int to) {
        if (from + 1 == to || words[from + 1] != words[from]) {
            return from + 1;
        }
        return words[from] == Long.MAX_VALUE ? to : gallop(words, from, to, words[from] + 1);
    }
}
