package hypercube.core.layout;

import hypercube.core.tile.RowSets;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Where each key's rows lie in a shard. The groups of ordinary keys come first, in the order of their keys. Then comes a
 * group for every heavy key, with the part of its rows that this shard has.
 */
public final class KeyGroups implements Serializable {
    private static final long serialVersionUID = 1;

    private final PackedWords keys;
    private final PackedWords starts;
    private final RunIndex groupsOfRows;

    /**
     * @param sortedKeys each row's key, in ascending order
     * @param order the rows in that order. It is rearranged so that the heavy keys' rows come last
     */
    KeyGroups(long[] sortedKeys, int[] order, LayoutSpec spec) {
        int[][] heavyRows = new int[spec.heavyKeys().length][0];
        int groups = 0;
        int placed = 0;
        long[] firstRows = RowSets.none(order.length);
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
        keys = new PackedWords(sortedKeys, groups);
        groupsOfRows = new RunIndex(firstRows);
        int[] firsts = Arrays.copyOf(RowSets.rows(firstRows), groups + heavyRows.length + 1);
        for (int[] rows : heavyRows) {
            firsts[groups++] = placed;
            System.arraycopy(rows, 0, order, placed, rows.length);
            placed += rows.length;
        }
        firsts[groups] = placed;
        starts = PackedWords.of(firsts);
    }

    public int start(int group) {
        return (int) starts.get(group);
    }

    public int end(int group) {
        return (int) starts.get(group + 1);
    }

    public long key(int group) {
        return keys.get(group);
    }

    /** Those of the first {@code count} of these groups. */
    public void keys(int[] groups, int count, long[] gathered) {
        keys.gather(groups, 0, count, gathered);
    }

    /** Those of the first {@code count} of these rows, which have ordinary keys and are replaced by their groups. */
    public void keysOfRows(int[] rows, int count, long[] gathered) {
        for (int at = 0; at < count; at++) {
            rows[at] = groupOf(rows[at]);
        }
        keys(rows, count, gathered);
    }

    /** Of the first {@code count} of these groups. A group ends where the next one starts, and that holds for the last one too. */
    public void starts(int[] groups, int count, long[] gathered) {
        starts.gather(groups, 0, count, gathered);
    }

    /** How many groups have an ordinary key. The heavy keys' groups are numbered from here on. */
    public int ordinary() {
        return keys.size();
    }

    public int heavy() {
        return starts.size() - 1 - keys.size();
    }

    /** The group of an ordinary key, or -1 if the shard has no row with it. */
    int find(long key) {
        int low = 0;
        int high = keys.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (keys.get(middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < keys.size() && keys.get(low) == key ? low : -1;
    }

    /** For a row with an ordinary key. */
    public int groupOf(int row) {
        return groupsOfRows.runOf(row);
    }

    Stream<StoredBytes> arrays() {
        return Stream.of(keys.bytes(), starts.bytes(), groupsOfRows.bytes());
    }
}
