package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.RowSets;
import java.util.Arrays;
import java.util.List;

/** One atom's rows at a batch of keys, key after key, while a revision works on them. */
final class CandidateRows {
    static final int BATCH_KEYS = 512;
    private static final int BATCH_ROWS = 2048;
    private static final int ROWS_PER_STEP = 8;
    private static final int KEYS_PER_BRACKET = 8;

    final KeyedShard shard;
    final ShardFacts facts;
    int count;
    int[] rows = BatchArrays.atLeast(new int[0], 2 * BATCH_ROWS);

    /** Null unless the rows have cycle masks, or are to get them. */
    long[] masks;

    /** Between {@link #clearMarks} and {@link #retainMarked}: a bitmap of the places of the rows that have a partner. */
    long[] marks = new long[0];

    /** Where each key's rows end. */
    final int[] ends = new int[BATCH_KEYS];

    private final KeyGroups groups;
    private final int ordinaryRows;
    private final LiveRows live;
    private final RelationFilter filter;

    /** Where each key's group ends in the shard. */
    private final int[] groupEnds = new int[BATCH_KEYS];

    /** Each key's group, or the stretch of its rows that is to be taken. */
    private final RangeSearches ranges = new RangeSearches();

    private final long[] words = new long[BATCH_KEYS];
    private int[] places = new int[0];
    private GroupDirectory directory;
    private int nextRow;
    private int nextGroup;
    private long nextKey;

    /**
     * @param live the rows to take, or null for all
     * @param filter what they have yet to pass, or null. Rows that have masks have passed it
     */
    CandidateRows(KeyedShard shard, ShardFacts facts, LiveRows live, RelationFilter filter, boolean hasMasks) {
        this.shard = shard;
        this.facts = facts;
        this.groups = shard.groups();
        this.ordinaryRows = groups.start(groups.ordinary());
        this.live = live;
        this.filter = filter;
        this.masks = hasMasks ? BatchArrays.atLeast(new long[0], rows.length) : null;
    }

    /**
     * Takes the rows of the next few ordinary keys at which any of these alternatives has some. Returns how many keys it
     * has put in {@code keys}.
     */
    static int takeNextKeys(CandidateRows[] alternatives, long[] keys) {
        int taken = alternatives.length == 1 ? alternatives[0].takeNextKeys(keys) : mergeNextKeys(alternatives, keys);
        for (CandidateRows rows : alternatives) {
            rows.takeMasks();
        }
        return taken;
    }

    private static int mergeNextKeys(CandidateRows[] alternatives, long[] keys) {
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
     * @param wantingRows by key, how many rows of another end want partners
     * @param envelope the part of each key's rows to take, or null for all
     */
    void take(long[] keys, int keyCount, int[] wantingRows, OrderEnvelope envelope) {
        findGroups(keys, keyCount, wantingRows);
        if (envelope != null) {
            envelope.narrow(ranges, keyCount);
        }
        count = 0;
        for (int key = 0; key < keyCount; key++) {
            append(ranges.from[key], ranges.to[key]);
            ends[key] = count;
        }
        takeMasks();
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
        return liveRows() / (1.0 + groups.ordinary());
    }

    /** Those that it may take, at all keys. */
    int liveRows() {
        return live == null ? shard.size() : live.count;
    }

    void takeHeavy(int heavy) {
        count = 0;
        append(groups.start(groups.ordinary() + heavy), groups.end(groups.ordinary() + heavy));
        takeMasks();
        applyFilter();
        ends[0] = count;
    }

    void clearMarks() {
        marks = marks.length * Long.SIZE < count ? RowSets.none(rows.length) : marks;
        Arrays.fill(marks, 0, (count + Long.SIZE - 1) / Long.SIZE, 0);
    }

    void retainMarked(int keyCount) {
        int[] kept = places();
        int left = RowSets.append(marks, 0, count, kept, 0);
        if (left == count) {
            return;
        }
        for (int index = 0; index < left; index++) {
            rows[index] = rows[kept[index]];
        }
        for (int index = 0; masks != null && index < left; index++) {
            masks[index] = masks[kept[index]];
        }
        long[] marked = Arrays.copyOf(marks, count / Long.SIZE + 1);
        int[] ranks = RowSets.ranks(marked);
        for (int key = 0; key < keyCount; key++) {
            ends[key] = RowSets.rank(marked, ranks, ends[key]);
        }
        count = left;
    }

    /** Drops the rows that have no bit left in {@code kept}, and makes that the mask of the others. */
    void retain(long[] kept, int keyCount) {
        int[] keptBefore = places();
        long[] narrowed = masks == null ? kept : masks;
        int left = 0;
        for (int index = 0; index < count; index++) {
            long mask = kept[index];
            keptBefore[index] = left;
            rows[left] = rows[index];
            narrowed[left] = mask;
            left += (int) ((mask | -mask) >>> 63);
        }
        keptBefore[count] = left;
        for (int key = 0; key < keyCount; key++) {
            ends[key] = keptBefore[ends[key]];
        }
        count = left;
    }

    private int[] places() {
        return places = BatchArrays.atLeast(places, count + 1);
    }

    /** Lists the live rows first, and then finds their keys, which takes no branch for a key. */
    private int takeNextKeys(long[] keys) {
        int[] keyGroups = ranges.from;
        int taken = 0;
        count = 0;
        while (hasNext() && taken < BATCH_KEYS / 2 && count < BATCH_ROWS) {
            int before = count;
            count = live.append(nextRow, nextRow = live.after(nextRow, BATCH_KEYS - taken, ordinaryRows), rows, count);
            for (int index = before, last = -1; index < count; index++) {
                int group = groups.groupOf(rows[index]);
                taken += last - group >>> 31;
                keyGroups[taken - 1] = last = group;
                ends[taken - 1] = index + 1;
            }
            if (count > before) {
                append(nextRow, nextRow = Math.max(nextRow, groups.end(keyGroups[taken - 1])));
                ends[taken - 1] = count;
            }
        }
        groups.keys(keyGroups, taken, keys);
        return taken;
    }

    /** Sets each key's range to its rows, or to none if it is not wanted. */
    private void findGroups(long[] keys, int keyCount, int[] wantingRows) {
        int[] from = ranges.from;
        int[] to = ranges.to;
        if (groups.ordinary() == 0) {
            return;
        }
        directory = directory == null ? GroupDirectory.of(facts, shard) : directory;
        if (directory == null || !directory.bracket(groups, keys, keyCount, wantingRows, ranges)) {
            bracketGroups(keys, keyCount, wantingRows);
        }
        ranges.close(groups::keys, keys, keyCount);
        groups.keys(from, keyCount, words);
        for (int key = 0; key < keyCount; key++) {
            long difference = words[key] ^ keys[key];
            to[key] += (int) (~(difference | -difference) >>> 63) & -wantingRows[key] >>> 31;
        }
        for (int[] bound : List.of(from, to)) {
            groups.starts(bound, keyCount, words);
            for (int key = 0; key < keyCount; key++) {
                bound[key] = (int) words[key];
            }
        }
        System.arraycopy(to, 0, groupEnds, 0, keyCount);
    }

    /** Searches the whole shard for a few of the keys. The groups of the others lie between theirs. */
    private void bracketGroups(long[] keys, int keyCount, int[] wantingRows) {
        int brackets = (keyCount + KEYS_PER_BRACKET - 1) / KEYS_PER_BRACKET;
        for (int bracket = 0; bracket < brackets; bracket++) {
            words[bracket] = keys[Math.min(keyCount, (bracket + 1) * KEYS_PER_BRACKET) - 1];
            ranges.from[bracket] = nextGroup;
            ranges.to[bracket] = groups.ordinary() - 1;
        }
        ranges.close(groups::keys, words, brackets);
        int[] borders = new int[brackets + 1];
        borders[0] = nextGroup;
        System.arraycopy(ranges.from, 0, borders, 1, brackets);
        nextGroup = borders[brackets];
        for (int key = 0; key < keyCount; key++) {
            int least = ranges.from[key] = borders[key / KEYS_PER_BRACKET];
            ranges.to[key] = least + (borders[key / KEYS_PER_BRACKET + 1] - least & -wantingRows[key] >> 31);
        }
    }

    /** Moves on to the next live row, if it is not at one. */
    private void advance() {
        nextRow = live.next(nextRow, ordinaryRows);
        if (hasNext()) {
            nextGroup = groups.groupOf(nextRow);
            nextKey = groups.key(nextGroup);
        }
    }

    private boolean hasNext() {
        return nextRow < ordinaryRows;
    }

    private void append(int from, int to) {
        if (count + to - from + ROWS_PER_STEP > rows.length) {
            rows = Arrays.copyOf(rows, count + to - from + BATCH_ROWS + count / 2);
            masks = masks == null ? null : Arrays.copyOf(masks, rows.length);
        }
        if (live == null) {
            appendAll(from, to);
        } else if (from < to) {
            count = live.append(from, to, rows, count);
        }
    }

    /** It writes whole steps, since the end of an exact loop is mispredicted. */
    private void appendAll(int from, int to) {
        int at = count;
        count += to - from;
        do {
            for (int step = 0; step < ROWS_PER_STEP; step++) {
                rows[at + step] = from + step;
            }
            from += ROWS_PER_STEP;
            at += ROWS_PER_STEP;
        } while (at < count);
    }

    private void takeMasks() {
        if (masks == null || count == 0) {
            return;
        }
        if (live == null || live.masks == null) {
            Arrays.fill(masks, 0, count, -1);
            return;
        }
        for (int index = 0; index < count; index++) {
            masks[index] = live.masks[live.rank(rows[index])];
        }
    }

    /** Returns whether any row was dropped. */
    private boolean applyFilter() {
        int before = count;
        count = filter == null ? count : filter.keep(shard, rows, count);
        return count < before;
    }
}
