package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.tile.RowSets;
import java.util.Arrays;

/** The rows of one shard that an atom may still need, perhaps with a cycle mask for each. It never changes. */
final class LiveRows {
    final long[] bits;
    final int count;

    /** In the order of the rows. Null if every row has all the bits. */
    final long[] masks;

    private final long maskBits;
    private int[] ranks;

    LiveRows(long[] bits, long[] masks) {
        this.bits = bits;
        this.masks = masks;
        this.count = RowSets.count(bits);
        long set = masks == null ? (long) count * Long.SIZE : 0;
        for (int index = 0; masks != null && index < count; index++) {
            set += Long.bitCount(masks[index]);
        }
        this.maskBits = set;
    }

    /** Collects rows in ascending order. */
    static final class Builder {
        private final long[] bits;
        private long[] masks;
        private int count;

        Builder(int shardRows, boolean hasMasks) {
            bits = RowSets.none(shardRows);
            masks = hasMasks ? new long[64] : null;
        }

        /** @param rowMasks is read only if the result has masks */
        void add(int[] rows, long[] rowMasks, int added) {
            for (int i = 0; i < added; i++) {
                RowSets.add(bits, rows[i]);
            }
            if (masks != null) {
                masks = count + added > masks.length ? Arrays.copyOf(masks, 2 * (count + added)) : masks;
                System.arraycopy(rowMasks, 0, masks, count, added);
            }
            count += added;
        }

        LiveRows build() {
            return new LiveRows(bits, masks == null ? null : Arrays.copyOf(masks, count));
        }
    }

    long maskBits() {
        return maskBits;
    }

    /** How many live rows come before this one. */
    int rank(int row) {
        if (ranks == null) {
            ranks = RowSets.ranks(bits);
        }
        return RowSets.rank(bits, ranks, row);
    }

    long heavyKeys(KeyGroups groups) {
        long keys = 0;
        for (int heavy = 0; heavy < groups.heavy(); heavy++) {
            int group = groups.ordinary() + heavy;
            keys |= RowSets.next(bits, groups.start(group), groups.end(group)) < groups.end(group) ? 1L << heavy : 0;
        }
        return keys;
    }

    LiveRows withoutMasks() {
        return masks == null ? this : new LiveRows(bits, null);
    }

    /** The rows that are live in both, and whose masks there have a bit in common. */
    LiveRows and(LiveRows other) {
        long[] both = new long[bits.length];
        for (int at = 0; at < both.length; at++) {
            both[at] = bits[at] & other.bits[at];
        }
        if (masks == null && other.masks == null) {
            return new LiveRows(both, null);
        }
        long[] common = new long[RowSets.count(both)];
        int kept = 0;
        for (int at = 0; at < both.length; at++) {
            for (long word = both[at]; word != 0; word &= word - 1) {
                int row = at * Long.SIZE + Long.numberOfTrailingZeros(word);
                long mask = mask(row) & other.mask(row);
                common[kept] = mask;
                kept += mask == 0 ? 0 : 1;
                both[at] ^= mask == 0 ? 1L << row : 0;
            }
        }
        return new LiveRows(both, Arrays.copyOf(common, kept));
    }

    private long mask(int row) {
        return masks == null ? -1 : masks[rank(row)];
    }
}
