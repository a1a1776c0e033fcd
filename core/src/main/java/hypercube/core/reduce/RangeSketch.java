package hypercube.core.reduce;

import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * A fact that speeds up ranges on one column of a shard, such as queries' periods. It has a byte for each row, which names
 * one of 128 buckets with about as many rows each. Eight rows are then compared at once, and only the rows of the buckets
 * at a range's two ends are read. See journal/decisions/facts.md.
 */
final class RangeSketch {
    /** Making it costs about as much as so many scans of the column. */
    static final int SCANS_WORTH_MAKING = 6;

    private static final int BUCKETS = 128;

    /** So few rows are read from a list, in which their cache misses overlap. */
    private static final int LISTED_ONE_IN = 8;

    private static final int SAMPLED_ROWS = 4096;
    private static final int BATCH_ROWS = 1024;
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES * BUCKETS;

    private record RangesOn(int column) {}

    private final int size;
    private final LongConsumer charge;
    private final AtomicInteger scans = new AtomicInteger();

    /** The least word of each bucket but the first. It is set before the buckets are. */
    private long[] limits;

    /** Eight words for each 64 rows. Byte i of the word j is for the row 8i + j, so that their verdicts interleave. */
    private volatile long[] buckets;

    private RangeSketch(int size, LongConsumer charge) {
        this.size = size;
        this.charge = charge;
    }

    /** Clears the bits of the rows that do not pass. The result is the same with and without a sketch. */
    static void keep(ShardFacts facts, KeyedShard shard, RangeFilter range, long[] bits) {
        PackedColumn column = shard.column(range.column());
        if (shard.size() == 0 || range.equals(RangeFilter.notNull(range.column())) || !facts.admits(shard.size())) {
            column.keep(range, bits);
        } else {
            facts.of(shard, new RangesOn(range.column()), charge -> new RangeSketch(shard.size(), charge))
                    .keep(column, range, bits);
        }
    }

    /** It holds no column, since it may outlive the generation that made one. */
    private void keep(PackedColumn column, RangeFilter range, long[] bits) {
        if (buckets == null && scans.incrementAndGet() == SCANS_WORTH_MAKING) {
            limits = sampledLimits(column);
            buckets = bucketsOfRows(column);
            charge.accept(size);
        }
        long[] known = buckets;
        if (known == null) {
            column.keep(range, bits);
            return;
        }
        column.keep(RangeFilter.notNull(range.column()), bits);
        int[] ends = new int[2];
        findBuckets(new long[] {range.low(), range.high()}, ends.length, ends);
        long[] atEnds = split(known, ends[0], ends[1], bits);
        int count = RowSets.count(atEnds);
        if (count > size / LISTED_ONE_IN) {
            column.keep(range, atEnds);
            Arrays.setAll(bits, at -> bits[at] | atEnds[at]);
            return;
        }
        int[] rows = new int[count];
        RowSets.append(atEnds, 0, size, rows, 0);
        for (int i = 0, kept = column.keep(range, rows, count); i < kept; i++) {
            RowSets.add(bits, rows[i]);
        }
    }

    /** Keeps only the rows strictly between the two buckets, and returns those that are in one of them. */
    private static long[] split(long[] buckets, int first, int last, long[] bits) {
        long[] atEnds = new long[bits.length];
        // Adding 128 - k to a byte sets its high bit if it was at least k, and carries nothing.
        long fromFirst = (BUCKETS - first) * ONES;
        long afterFirst = fromFirst - ONES;
        long fromLast = (BUCKETS - last) * ONES;
        long afterLast = fromLast - ONES;
        for (int at = 0; at < bits.length; at++) {
            long within = 0;
            long between = 0;
            for (int word = 0; word < Long.BYTES; word++) {
                long eight = buckets[at * Long.BYTES + word];
                within = within >>> 1 | eight + fromFirst & ~(eight + afterLast) & HIGH_BITS;
                between = between >>> 1 | eight + afterFirst & ~(eight + fromLast) & HIGH_BITS;
            }
            atEnds[at] = bits[at] & within & ~between;
            bits[at] &= between;
        }
        return atEnds;
    }

    private long[] sampledLimits(PackedColumn column) {
        int[] rows = RowSets.evenlySpaced(SAMPLED_ROWS, size);
        long[] words = new long[rows.length];
        column.words(rows, rows.length, words);
        Arrays.sort(words);
        long[] quantiles = new long[BUCKETS - 1];
        Arrays.setAll(quantiles, bucket -> words[(bucket + 1) * words.length / BUCKETS]);
        return quantiles;
    }

    private long[] bucketsOfRows(PackedColumn column) {
        long[] all = new long[(size + Long.SIZE - 1) / Long.SIZE * Long.BYTES];
        int[] rows = new int[BATCH_ROWS];
        long[] words = new long[BATCH_ROWS];
        int[] found = new int[BATCH_ROWS];
        for (int from = 0; from < size; from += BATCH_ROWS) {
            int first = from;
            int count = Math.min(BATCH_ROWS, size - from);
            Arrays.setAll(rows, i -> first + i);
            column.words(rows, count, words);
            findBuckets(words, count, found);
            for (int row = from; row < from + count; row++) {
                all[(row >>> 6) * Long.BYTES + (row & 7)] |= (long) found[row - from] << (row & 56);
            }
        }
        return all;
    }

    /** A word's bucket is the number of limits that are at most the word. The searches advance together, so they overlap. */
    private void findBuckets(long[] words, int count, int[] found) {
        long[] own = limits;
        Arrays.fill(found, 0, count, 0);
        for (int half = BUCKETS / 2; half > 0; half >>>= 1) {
            for (int i = 0; i < count; i++) {
                long limit = own[found[i] + half - 1];
                found[i] += half & (int) RangeFilter.exceeds(limit - Long.MIN_VALUE, words[i] - Long.MIN_VALUE) - 1;
            }
        }
    }
}
