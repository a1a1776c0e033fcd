package hypercube.core.reduce;

import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.KeyGroups;
import hypercube.core.tile.RowSets;
import java.util.Arrays;

/**
 * The rows of one shard that an atom may still need, perhaps with a cycle mask for each. It never changes. Many rows are
 * a bitmap, and few are a sorted list, so that a selective query's time and memory go by its rows and not by the shard's.
 */
final class LiveRows {
    /** A set with more than this part of the shard's rows is a bitmap. */
    private static final int LISTED_ONE_IN = 64;

    private static final int DIGIT_BITS = 11;
    private static final int FEWEST_FOR_RADIX_SORT = 128;

    final int count;

    /** In the order of the rows. Null if every row has all the bits. */
    final long[] masks;

    private final int shardRows;

    /** Exactly one of these two is null. */
    private final long[] bits;

    private final int[] list;

    private final long maskBits;
    private int[] ranks;

    /** Where the last search in the list ended. Callers mostly go through the rows in order. */
    private int lastRank;

    private LiveRows(int shardRows, long[] bits, int[] list, long[] masks, int count) {
        boolean isListed = areFew(count, shardRows);
        this.shardRows = shardRows;
        this.bits = isListed ? null : bits;
        this.list = isListed && list == null ? listOf(bits, count) : list;
        this.masks = masks == null || masks.length == count ? masks : Arrays.copyOf(masks, count);
        this.count = count;
        long set = masks == null ? (long) count * Long.SIZE : 0;
        for (int index = 0; masks != null && index < count; index++) {
            set += Long.bitCount(masks[index]);
        }
        this.maskBits = set;
    }

    /** Collects rows in ascending order. */
    static final class Builder {
        private final int shardRows;
        private int[] list = new int[0];
        private long[] bits;
        private long[] masks;
        private int count;

        Builder(int shardRows, boolean hasMasks) {
            this.shardRows = shardRows;
            masks = hasMasks ? new long[64] : null;
        }

        /** @param rowMasks is read only if the result has masks */
        void add(int[] rows, long[] rowMasks, int added) {
            if (list != null && !areFew(count + added, shardRows)) {
                bits = addTo(RowSets.none(shardRows), list, count);
                list = null;
            }
            if (list == null) {
                addTo(bits, rows, added);
            } else {
                list = count + added > list.length ? Arrays.copyOf(list, 2 * count + added) : list;
                System.arraycopy(rows, 0, list, count, added);
            }
            if (masks != null) {
                masks = count + added > masks.length ? Arrays.copyOf(masks, 2 * (count + added)) : masks;
                System.arraycopy(rowMasks, 0, masks, count, added);
            }
            count += added;
        }

        LiveRows build() {
            return new LiveRows(shardRows, bits, list == null ? null : first(count, list), masks, count);
        }
    }

    static LiveRows ofBitmap(int shardRows, long[] bits) {
        return new LiveRows(shardRows, bits, null, null, RowSets.count(bits));
    }

    /**
     * @param rows the first {@code count} of them, distinct and in any order
     * @param rowMasks one for each, or null
     */
    static LiveRows of(int shardRows, int[] rows, long[] rowMasks, int count) {
        long[] masks = rowMasks == null ? null : new long[count];
        if (areFew(count, shardRows)) {
            long[] sorted = sortWithPlaces(rows, count, shardRows);
            int[] list = new int[count];
            for (int i = 0; i < count; i++) {
                list[i] = (int) (sorted[i] >>> Integer.SIZE);
            }
            for (int i = 0; masks != null && i < count; i++) {
                masks[i] = rowMasks[(int) sorted[i]];
            }
            return new LiveRows(shardRows, null, list, masks, count);
        }
        long[] bits = addTo(RowSets.none(shardRows), rows, count);
        int[] ranks = masks == null ? null : RowSets.ranks(bits);
        for (int i = 0; masks != null && i < count; i++) {
            masks[RowSets.rank(bits, ranks, rows[i])] = rowMasks[i];
        }
        var live = new LiveRows(shardRows, bits, null, masks, count);
        live.ranks = ranks;
        return live;
    }

    /** In ascending order, in an array that the caller may change. */
    int[] rows() {
        return list != null ? list.clone() : listOf(bits, count);
    }

    long maskBits() {
        return maskBits;
    }

    /** How many live rows come before this one. */
    int rank(int row) {
        if (list != null) {
            return lastRank = gallop(row, lastRank > 0 && list[lastRank - 1] >= row ? 0 : lastRank);
        }
        if (ranks == null) {
            ranks = RowSets.ranks(bits);
        }
        return RowSets.rank(bits, ranks, row);
    }

    /** As {@link #rank}, also for the shard's end. */
    int countBelow(int row) {
        return row < shardRows ? rank(row) : count;
    }

    /** As {@link RowSets#next}. */
    int next(int from, int to) {
        if (list == null) {
            return RowSets.next(bits, from, to);
        }
        int at = rank(from);
        return at < count ? Math.min(list[at], to) : to;
    }

    /** A row up to which there are at most so many live ones, and not 64 fewer, or {@code to} if that comes first. */
    int after(int from, int most, int to) {
        if (list != null) {
            int at = rank(from) + most;
            return at < count ? Math.min(list[at], to) : to;
        }
        int at = from >>> 6;
        for (int left = most - Long.bitCount(bits[at] >>> from); left >= 0 && ++at < bits.length; ) {
            left -= Long.bitCount(bits[at]);
        }
        return Math.min(at * Long.SIZE, to);
    }

    /** As {@link RowSets#append}. */
    int append(int from, int to, int[] rows, int filled) {
        if (list == null) {
            return RowSets.append(bits, from, to, rows, filled);
        }
        for (int at = rank(from); at < count && list[at] < to; at++) {
            rows[filled++] = list[at];
        }
        return filled;
    }

    /** For each of some ascending words of the bitmap, how many live rows come before it. */
    int[] countsBelow(int[] words) {
        int[] counts = new int[words.length];
        for (int at = 0, word = 0, below = 0; list == null && at < words.length; counts[at++] = below) {
            while (word < words[at]) {
                below += Long.bitCount(bits[word++]);
            }
        }
        for (int at = 0, below = 0; list != null && at < words.length; counts[at++] = below) {
            while (below < count && list[below] >>> 6 < words[at]) {
                below++;
            }
        }
        return counts;
    }

    /** Writes the rows in these words of the bitmap for {@link RowSetCodec}. They are those with these ranks. */
    void write(int fromWord, int toWord, int fromRank, int toRank, ByteWriter out) {
        if (list == null) {
            RowSetCodec.write(bits, fromWord, toWord, toRank - fromRank, out);
        } else {
            RowSetCodec.write(list, fromRank, toRank, fromWord, toWord, out);
        }
    }

    /** For {@link RowSetCodec#decode}. */
    byte[] encode() {
        var out = new ByteWriter();
        write(0, (shardRows + Long.SIZE - 1) / Long.SIZE, 0, count, out);
        return out.toArray();
    }

    long heavyKeys(KeyGroups groups) {
        long keys = 0;
        for (int heavy = 0; heavy < groups.heavy(); heavy++) {
            int group = groups.ordinary() + heavy;
            keys |= next(groups.start(group), groups.end(group)) < groups.end(group) ? 1L << heavy : 0;
        }
        return keys;
    }

    /** @param others one for each row, or null */
    LiveRows withMasks(long[] others) {
        return others == masks ? this : new LiveRows(shardRows, bits, list, others, count);
    }

    /**
     * Those of the rows that are live here, with the bits that both masks have. A row with none is dropped.
     *
     * @param rows distinct and in any order. They and their masks are overwritten
     * @param rowMasks one for each row. It may be null only if there are none here
     */
    LiveRows intersect(int[] rows, long[] rowMasks) {
        if (list != null && areFew(rows.length, shardRows)) {
            return of(shardRows, rows, rowMasks, rows.length).listNarrowedBy(this);
        }
        int kept = keep(list == null ? bits : addTo(RowSets.none(shardRows), list, count), rows, rowMasks);
        LiveRows common = of(shardRows, rows, rowMasks, kept);
        if (masks == null) {
            return common;
        }
        return common.list != null ? common.listNarrowedBy(this) : common.bitmapNarrowedBy(this);
    }

    private LiveRows listNarrowedBy(LiveRows other) {
        int[] left = new int[count];
        long[] common = masks == null ? null : new long[count];
        int kept = 0;
        for (int at = 0; at < count; at++) {
            int row = list[at];
            long mask = other.next(row, row + 1) != row ? 0 : masks == null ? -1 : masks[at];
            mask &= mask == 0 || other.masks == null ? -1 : other.masks[other.rank(row)];
            left[kept] = row;
            if (common != null) {
                common[kept] = mask;
            }
            kept += mask == 0 ? 0 : 1;
        }
        return new LiveRows(shardRows, null, first(kept, left), common, kept);
    }

    /** Both have masks, and all these rows are among the other's, which is therefore a bitmap too. */
    private LiveRows bitmapNarrowedBy(LiveRows other) {
        long[] left = new long[bits.length];
        long[] common = new long[count];
        int kept = 0;
        for (int at = 0, own = 0, before = 0; at < bits.length; before += Long.bitCount(other.bits[at++])) {
            long staying = 0;
            for (long word = bits[at]; word != 0; word &= word - 1) {
                long bit = word & -word;
                long mask = masks[own++] & other.masks[before + Long.bitCount(other.bits[at] & bit - 1)];
                long stays = (mask | -mask) >> 63;
                common[kept] = mask;
                kept -= (int) stays;
                staying |= bit & stays;
            }
            left[at] = staying;
        }
        return new LiveRows(shardRows, left, null, common, kept);
    }

    /** The first place in the list, from this one on, whose row is no less than the given one. */
    private int gallop(int row, int from) {
        int to = from;
        for (int step = 1; to < count && list[to] < row; step *= 2) {
            from = to + 1;
            to += step;
        }
        int found = from == to ? from : Arrays.binarySearch(list, from, Math.min(to, count), row);
        return found < 0 ? -found - 1 : found;
    }

    /** Moves the rows that are in the bitmap to the front, with their masks, and returns how many they are. */
    private static int keep(long[] bits, int[] rows, long[] rowMasks) {
        int kept = 0;
        for (int i = 0; i < rows.length; i++) {
            int row = rows[i];
            rows[kept] = row;
            if (rowMasks != null) {
                rowMasks[kept] = rowMasks[i];
            }
            kept += (int) (bits[row >>> 6] >>> row & 1);
        }
        return kept;
    }

    /** Each word has a row in its high half, and that row's place in the given array in its low half. */
    private static long[] sortWithPlaces(int[] rows, int count, int shardRows) {
        long[] words = new long[count];
        for (int i = 0; i < count; i++) {
            words[i] = (long) rows[i] << Integer.SIZE | i;
        }
        if (count < FEWEST_FOR_RADIX_SORT) {
            Arrays.sort(words);
            return words;
        }
        long[] spare = new long[count];
        int digitMask = (1 << DIGIT_BITS) - 1;
        for (int done = 0; (long) shardRows >>> done != 0; done += DIGIT_BITS) {
            int shift = Integer.SIZE + done;
            int[] starts = new int[digitMask + 2];
            for (long word : words) {
                starts[((int) (word >>> shift) & digitMask) + 1]++;
            }
            for (int digit = 0; digit < digitMask; digit++) {
                starts[digit + 1] += starts[digit];
            }
            long[] sorted = spare;
            for (long word : words) {
                sorted[starts[(int) (word >>> shift) & digitMask]++] = word;
            }
            spare = words;
            words = sorted;
        }
        return words;
    }

    private static boolean areFew(int count, int shardRows) {
        return count <= shardRows / LISTED_ONE_IN;
    }

    private static long[] addTo(long[] bits, int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            RowSets.add(bits, rows[i]);
        }
        return bits;
    }

    private static int[] listOf(long[] bits, int count) {
        int[] rows = new int[count];
        RowSets.append(bits, 0, bits.length * Long.SIZE, rows, 0);
        return rows;
    }

    private static int[] first(int count, int[] rows) {
        return rows.length == count ? rows : Arrays.copyOf(rows, count);
    }
}
