package hypercube.core.layout;

import java.util.Arrays;

/**
 * The order of a merged shard: the rows that are left of an earlier shard, and the added ones among them. It is the order
 * that {@link ShardPacker} gives the same rows, by key, then by the order column, and then by arrival.
 *
 * <p>A row's <i>rank</i> says when it would have arrived. It need only tell an earlier row from an added one.
 */
final class RowMerge {
    static final int DROPPED = -1;

    /** By earlier row, its merged row or {@link #DROPPED}. */
    final int[] rowOfEarlier;

    final int[] rowOfAdded;

    /** By merged row. An added one has 0. */
    final int[] earlierRows;

    /** By merged row. */
    final long[] keys;

    private final int[] earlierRanks;
    private final int[] addedRanks;
    private final PackedColumn earlierOrder;
    private final PackedColumn addedOrder;
    private int placed;

    /** @param earlierRanks {@link #DROPPED} for the rows that are not left */
    RowMerge(
            LayoutSpec spec,
            int orderColumn,
            KeyedShard earlier,
            int[] earlierRanks,
            KeyedShard added,
            int[] addedRanks) {
        this.earlierRanks = earlierRanks;
        this.addedRanks = addedRanks;
        this.earlierOrder = orderColumn < 0 ? null : earlier.column(orderColumn);
        this.addedOrder = orderColumn < 0 ? null : added.column(orderColumn);
        int size = added.size();
        for (int rank : earlierRanks) {
            size += rank == DROPPED ? 0 : 1;
        }
        rowOfEarlier = new int[earlier.size()];
        rowOfAdded = new int[added.size()];
        earlierRows = new int[size];
        keys = new long[size];
        mergeGroups(earlier.groups(), added.groups(), spec.heavyKeys());
    }

    int size() {
        return keys.length;
    }

    private void mergeGroups(KeyGroups earlier, KeyGroups added, long[] heavyKeys) {
        int old = 0;
        int fresh = 0;
        while (old < earlier.ordinary() || fresh < added.ordinary()) {
            long oldKey = old < earlier.ordinary() ? earlier.key(old) : Long.MAX_VALUE;
            long freshKey = fresh < added.ordinary() ? added.key(fresh) : Long.MAX_VALUE;
            int nextOld = old < earlier.ordinary() && oldKey <= freshKey ? old + 1 : old;
            int nextFresh = fresh < added.ordinary() && freshKey <= oldKey ? fresh + 1 : fresh;
            mergeGroup(
                    Math.min(oldKey, freshKey),
                    earlier.start(old),
                    earlier.start(nextOld),
                    added.start(fresh),
                    added.start(nextFresh));
            old = nextOld;
            fresh = nextFresh;
        }
        for (long key : heavyKeys) {
            mergeGroup(key, earlier.start(old), earlier.end(old++), added.start(fresh), added.end(fresh++));
        }
    }

    private void mergeGroup(long key, int from, int to, int addedFrom, int addedTo) {
        int first = placed;
        for (int row = addedFrom; row < addedTo; row++) {
            long word = orderWord(addedOrder, row);
            while (from < to && (earlierRanks[from] == DROPPED || precedes(from, word, addedRanks[row]))) {
                take(from++);
            }
            rowOfAdded[row] = placed++;
        }
        while (from < to) {
            take(from++);
        }
        Arrays.fill(keys, first, placed, key);
    }

    private boolean precedes(int earlierRow, long word, int rank) {
        long own = orderWord(earlierOrder, earlierRow);
        return own < word || own == word && earlierRanks[earlierRow] < rank;
    }

    private void take(int earlierRow) {
        if (earlierRanks[earlierRow] == DROPPED) {
            rowOfEarlier[earlierRow] = DROPPED;
        } else {
            earlierRows[placed] = earlierRow;
            rowOfEarlier[earlierRow] = placed++;
        }
    }

    private static long orderWord(PackedColumn column, int row) {
        return column == null || column.isNull(row) ? Long.MIN_VALUE : column.word(row);
    }
}
