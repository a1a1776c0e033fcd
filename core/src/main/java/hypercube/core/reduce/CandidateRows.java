package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.RowSets;
import java.util.Arrays;

/** One atom's rows at a batch of keys, key after key, while a revision works on them. */
final class CandidateRows {
    static final int BATCH_KEYS = 512;
    private static final int BATCH_ROWS = 2048;

    final KeyedShard shard;
    int count;
    int[] rows = new int[2 * BATCH_ROWS];

    /** Null unless the rows have cycle masks, or are to get them. */
    long[] masks;

    /** Between {@link #clearMarks} and {@link #retainMarked}: all bits for a row that has a partner, and else none. */
    long[] marks = new long[0];

    /** Where each key's rows end. */
    final int[] ends = new int[BATCH_KEYS];

    private final KeyGroups groups;
    private final int ordinaryRows;
    private final LiveRows live;
    private final RelationFilter filter;

    /** Where each key's group ends in the shard. */
    private final int[] groupEnds = new int[BATCH_KEYS];

    private int nextRow;
    private int nextGroup;
    private long nextKey;

    /**
     * @param live the rows to take, or null for all
     * @param filter what they have yet to pass, or null. Rows that have masks have passed it
     */
    CandidateRows(KeyedShard shard, LiveRows live, RelationFilter filter, boolean hasMasks) {
        this.shard = shard;
        this.groups = shard.groups();
        this.ordinaryRows = groups.start(groups.ordinary());
        this.live = live;
        this.filter = filter;
        this.masks = hasMasks ? new long[rows.length] : null;
    }

    /**
     * Takes the rows of the next few ordinary keys at which any of these alternatives has some. Returns how many keys it
     * has put in {@code keys}.
     */
    static int takeNextKeys(CandidateRows[] alternatives, long[] keys) {
        for (CandidateRows rows : alternatives) {
            rows.count = 0;
            rows.advance();
        }
        int taken = 0;
        for (int total = 0; taken < BATCH_KEYS && total < BATCH_ROWS; taken++) {
            boolean hasKey = false;
            for (CandidateRows rows : alternatives) {
                if (rows.hasNext() && (!hasKey || rows.nextKey < keys[taken])) {
                    keys[taken] = rows.nextKey;
                    hasKey = true;
                }
            }
            if (!hasKey) {
                break;
            }
            total = 0;
            for (CandidateRows rows : alternatives) {
                if (rows.hasNext() && rows.nextKey == keys[taken]) {
                    rows.append(rows.nextRow, rows.nextRow = rows.groups.end(rows.nextGroup));
                    rows.advance();
                }
                total += rows.ends[taken] = rows.count;
            }
        }
        return taken;
    }

    /**
     * Takes the rows of those keys that are wanted. The keys ascend from batch to batch.
     *
     * @param envelope the part of each key's rows to take, or null for all
     */
    void take(long[] keys, int keyCount, boolean[] isWanted, OrderEnvelope envelope) {
        count = 0;
        for (int key = 0; key < keyCount; key++) {
            groupEnds[key] = 0;
            if (isWanted[key]) {
                nextGroup = groups.seek(keys[key], nextGroup);
                if (nextGroup < groups.ordinary() && groups.key(nextGroup) == keys[key]) {
                    int from = groups.start(nextGroup);
                    int to = groupEnds[key] = groups.end(nextGroup);
                    if (envelope != null) {
                        from = envelope.start(key, from, to);
                        to = envelope.end(key, from, to);
                    }
                    if (from < to) {
                        append(from, to);
                    }
                }
            }
            ends[key] = count;
        }
        if (applyFilter()) {
            for (int key = 0, end = 0; key < keyCount; ends[key++] = end) {
                while (end < count && rows[end] < groupEnds[key]) {
                    end++;
                }
            }
        }
    }

    /** About how many rows it takes at a key. */
    double rowsPerKey() {
        return (live == null ? shard.size() : live.count) / (1.0 + groups.ordinary());
    }

    void takeHeavy(int heavy) {
        count = 0;
        append(groups.start(groups.ordinary() + heavy), groups.end(groups.ordinary() + heavy));
        applyFilter();
        ends[0] = count;
    }

    void clearMarks() {
        marks = marks.length < count ? new long[rows.length] : marks;
        Arrays.fill(marks, 0, count, 0);
    }

    void retainMarked(int keyCount) {
        for (int index = 0; masks != null && index < count; index++) {
            marks[index] &= masks[index];
        }
        retain(marks, keyCount);
    }

    /** Drops the rows that have no bit left in {@code kept}, and makes that the mask of the others. */
    void retain(long[] kept, int keyCount) {
        int left = 0;
        for (int key = 0, index = 0; key < keyCount; ends[key++] = left) {
            for (int end = ends[key]; index < end; index++) {
                long mask = kept[index];
                rows[left] = rows[index];
                kept[left] = mask;
                left += (int) ((mask | -mask) >>> 63);
            }
        }
        count = left;
        if (masks != null) {
            System.arraycopy(kept, 0, masks, 0, left);
        }
    }

    /** Moves on to the next live row, if it is not at one. */
    private void advance() {
        nextRow = RowSets.next(live.bits, nextRow, ordinaryRows);
        if (hasNext()) {
            nextGroup = groups.groupOf(nextRow);
            nextKey = groups.key(nextGroup);
        }
    }

    private boolean hasNext() {
        return nextRow < ordinaryRows;
    }

    private void append(int from, int to) {
        if (count + to - from > rows.length) {
            rows = Arrays.copyOf(rows, count + to - from + BATCH_ROWS + count / 2);
            masks = masks == null ? null : Arrays.copyOf(masks, rows.length);
        }
        int before = count;
        if (live != null) {
            count = RowSets.append(live.bits, from, to, rows, count);
        } else {
            for (int row = from; row < to; row++) {
                rows[before + row - from] = row;
            }
            count += to - from;
        }
        if (masks != null && count > before) {
            if (live != null && live.masks != null) {
                System.arraycopy(live.masks, live.rank(rows[before]), masks, before, count - before);
            } else {
                Arrays.fill(masks, before, count, -1);
            }
        }
    }

    /** Returns whether any row was dropped. */
    private boolean applyFilter() {
        int before = count;
        count = filter == null ? count : filter.keep(shard, rows, count);
        return count < before;
    }
}
