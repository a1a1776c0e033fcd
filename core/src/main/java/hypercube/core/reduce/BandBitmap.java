package hypercube.core.reduce;

import java.util.Arrays;

/**
 * A range-encoded bitmap index of a batch of a semi-join's source, by one band's measure. It tells for 64 rows at a time
 * which of them may meet a target row's limits. See journal/decisions/semi-join-kernel.md.
 *
 * <p>The measure is cut into buckets. For each block of 64 rows and each bucket, a word has the rows of lower buckets.
 * Any cut is correct in which a greater value never has a lower bucket.
 */
final class BandBitmap {
    private static final int BUCKETS = 64;
    private static final int BLOCK_WORDS = BUCKETS + 1;
    private static final int SAMPLED_VALUES = 31;

    private final double[] sample = new double[SAMPLED_VALUES];
    private long[] rowsBelow = new long[0];
    private double origin;
    private int firstStep;
    private int lastStep;

    /** With 32 bits after the point. */
    private long bucketsPerStep;

    /** @param count at least 1 */
    void load(double[] values, int count) {
        fitBuckets(values, count);
        int words = (count + Long.SIZE - 1) / Long.SIZE * BLOCK_WORDS;
        rowsBelow = rowsBelow.length < words ? new long[words + words / 2] : rowsBelow;
        Arrays.fill(rowsBelow, 0, words, 0);
        for (int row = 0; row < count; row++) {
            rowsBelow[(row >>> 6) * BLOCK_WORDS + bucketOf(values[row]) + 1] |= 1L << row;
        }
        for (int block = 0; block < words; block += BLOCK_WORDS) {
            long below = 0;
            for (int bucket = 1; bucket <= BUCKETS; bucket++) {
                rowsBelow[block + bucket] = below |= rowsBelow[block + bucket];
            }
        }
    }

    /** The rows of a block that lie in these buckets or between them. */
    long rowsBetween(int block, int lowBucket, int highBucket) {
        return rowsBelow[block * BLOCK_WORDS + highBucket + 1] & ~rowsBelow[block * BLOCK_WORDS + lowBucket];
    }

    /** The bits of a positive double grow about as its logarithm does. NaN may be in any bucket, since it meets nothing. */
    int bucketOf(double value) {
        int step = Math.min(Math.max(leadingBits(value - origin), firstStep), lastStep);
        return (int) ((step - firstStep) * bucketsPerStep >>> Integer.SIZE);
    }

    /**
     * Buckets are of equal width in the logarithm of the distance from an origin. That is put where it brings the median
     * to the middle bucket: far away for times, and close to the least value for amounts of money.
     */
    private void fitBuckets(double[] values, int count) {
        int finite = 0;
        for (int at = 0; at < SAMPLED_VALUES; at++) {
            sample[finite] = values[(int) ((long) at * count / SAMPLED_VALUES)];
            finite += Double.isFinite(sample[finite]) ? 1 : 0;
        }
        Arrays.sort(sample, 0, finite);
        double span = finite == 0 ? 0 : sample[finite - 1] - sample[0];
        if (!(span > 0 && span < Float.MAX_VALUE)) {
            bucketsPerStep = 0;
            return;
        }
        double median = Math.min(Math.max((sample[finite / 2] - sample[0]) / span, 1e-3), 0.45);
        double nearest = span * median * median / (1 - 2 * median);
        origin = sample[0] - nearest;
        firstStep = leadingBits(nearest);
        lastStep = leadingBits(nearest + span);
        bucketsPerStep = ((long) BUCKETS << Integer.SIZE) / (lastStep - firstStep + 1);
    }

    /** Negative for a negative value. */
    private static int leadingBits(double value) {
        return (int) (Double.doubleToRawLongBits(value) >> Integer.SIZE);
    }
}
