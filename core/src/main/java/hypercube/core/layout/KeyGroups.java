package hypercube.core.layout;

import hypercube.core.tile.RowSets;
import java.util.Arrays;

/**
 * Where each key's rows lie in a shard. The groups of ordinary keys come first, in the order of their keys. Then comes a
 * group for every heavy key, with the part of its rows that this shard has.
 */
public final class KeyGroups {
    private final long[] keys;
    private final int[] starts;
    private final long[] firstRows;
    private final int[] firstRowRanks;

    /**
     * @param sortedKeys each row's key, in ascending order
     * @param order the rows in that order. It is rearranged so that the heavy keys' rows come last
     */
    KeyGroups(long[] sortedKeys, int[] order, LayoutSpec spec) {
        int[][] heavyRows = new int[spec.heavyKeys().length][0];
        int groups = 0;
        int placed = 0;
        firstRows = RowSets.none(order.length);
        for (int from = 0, to; from < order.length; from = to) {
            long key = sortedKeys[from];
            to = from + 1;
            while (to < order.length && sortedKeys[to] == key) {
                to++;
            }
            int heavy = spec.heavyIndex(key);
            if (heavy >= 0) {
                heavyRows[heavy] = Arrays.copyOfRange(order, from, to);
            } else {
                System.arraycopy(order, from, order, placed, to - from);
                RowSets.add(firstRows, placed);
                sortedKeys[groups++] = key;
                placed += to - from;
            }
        }
        keys = Arrays.copyOf(sortedKeys, groups);
        firstRowRanks = RowSets.ranks(firstRows);
        starts = Arrays.copyOf(RowSets.rows(firstRows), groups + heavyRows.length + 1);
        for (int[] rows : heavyRows) {
            starts[groups++] = placed;
            System.arraycopy(rows, 0, order, placed, rows.length);
            placed += rows.length;
        }
        starts[groups] = placed;
    }

    public int start(int group) {
        return starts[group];
    }

    public int end(int group) {
        return starts[group + 1];
    }

    public long key(int group) {
        return keys[group];
    }

    /** How many groups have an ordinary key. The heavy keys' groups are numbered from here on. */
    public int ordinary() {
        return keys.length;
    }

    public int heavy() {
        return starts.length - 1 - keys.length;
    }

    /** For a row with an ordinary key. */
    public int groupOf(int row) {
        return RowSets.rank(firstRows, firstRowRanks, row) - (RowSets.has(firstRows, row) ? 0 : 1);
    }

    /** The first ordinary group from {@code from} on whose key is not less than this one. It gallops, so near is cheap. */
    public int seek(long key, int from) {
        int step = 1;
        int to = from;
        while (to < keys.length && keys[to] < key) {
            from = to + 1;
            to += step;
            step *= 2;
        }
        int found = Arrays.binarySearch(keys, from, Math.min(to, keys.length), key);
        return found < 0 ? -found - 1 : found;
    }

    long bytes() {
        return (long) Long.BYTES * (keys.length + firstRows.length)
                + (long) Integer.BYTES * (starts.length + firstRowRanks.length);
    }
}
