package hypercube.core.layout;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/**
 * Ceilings on how some rows are spread over the values of a key. A value's <i>degree</i> is the number of rows that have it.
 * Rows whose key is null need not be counted.
 *
 * <p>The values are told apart by buckets of their hash, so a hub raises only its own bucket's figures, and counts only where
 * the other side of a join has rows in that bucket. The number of buckets is a power of two, and each half of a bucket is a
 * bucket of the next finer division.
 */
public final class KeyDegrees implements Serializable {
    private static final long serialVersionUID = 1;

    private final double allRows;
    private final double[] rows;
    private final double[] degrees;

    /** @param degrees by bucket, the largest degree of any value */
    private KeyDegrees(double allRows, double[] rows, double[] degrees) {
        this.allRows = Math.min(allRows, Arrays.stream(rows).sum());
        this.rows = rows;
        this.degrees = degrees;
        for (int bucket = 0; bucket < rows.length; bucket++) {
            rows[bucket] = Math.min(rows[bucket], allRows);
            degrees[bucket] = Math.min(degrees[bucket], rows[bucket]);
        }
    }

    /** Where nothing is known of single values. Either figure may be infinite. */
    public static KeyDegrees atMost(double rows, double degree) {
        return new KeyDegrees(rows, new double[] {rows}, new double[] {degree});
    }

    /** Both are by bucket. */
    public static KeyDegrees counted(long[] rows, long[] degrees) {
        return new KeyDegrees(
                Double.POSITIVE_INFINITY,
                Arrays.stream(rows).asDoubleStream().toArray(),
                Arrays.stream(degrees).asDoubleStream().toArray());
    }

    public static int bucketOf(long key, int buckets) {
        return WordHash.range(WordHash.index(key), buckets);
    }

    public double rows() {
        return allRows;
    }

    public double largest() {
        return Arrays.stream(degrees).max().orElseThrow();
    }

    public int buckets() {
        return rows.length;
    }

    /** For a key that has these columns and more, or whose values are hashed in another way. */
    public KeyDegrees withoutBuckets() {
        return atMost(allRows, largest());
    }

    /** Where the other's ceilings hold for the same rows too. */
    public KeyDegrees and(KeyDegrees other) {
        return combined(other, Math::min, Math::min);
    }

    /** Of these rows and the other's together. */
    public KeyDegrees plus(KeyDegrees other) {
        return combined(other, Double::sum, Double::sum);
    }

    /** The same, where no value has rows in both. */
    KeyDegrees beside(KeyDegrees other) {
        return combined(other, Double::sum, Math::max);
    }

    /** Of the tuples that these rows become in a join. */
    public KeyDegrees times(Fanout fanout) {
        DoubleUnaryOperator tuples = fanout::tuplesOf;
        return new KeyDegrees(
                fanout.tuplesOf(allRows),
                Arrays.stream(rows).map(tuples).toArray(),
                Arrays.stream(degrees).map(tuples).toArray());
    }

    double rowsIn(int bucket) {
        return rows[bucket];
    }

    /** The largest degree in one of so many buckets. */
    double largestIn(int bucket, int buckets) {
        int first = (int) ((long) bucket * degrees.length / buckets);
        double largest = degrees[first];
        for (int own = first + 1; own < first + degrees.length / buckets; own++) {
            largest = Math.max(largest, degrees[own]);
        }
        return largest;
    }

    private KeyDegrees combined(KeyDegrees other, DoubleBinaryOperator ofRows, DoubleBinaryOperator ofDegrees) {
        return new KeyDegrees(
                ofRows.applyAsDouble(allRows, other.allRows),
                combined(rows, other.rows, ofRows),
                combined(degrees, other.degrees, ofDegrees));
    }

    /** A bucket's ceiling holds for each of its parts. */
    private static double[] combined(double[] one, double[] other, DoubleBinaryOperator operator) {
        double[] both = new double[Math.max(one.length, other.length)];
        Arrays.setAll(
                both,
                bucket -> operator.applyAsDouble(
                        one[bucket / (both.length / one.length)], other[bucket / (both.length / other.length)]));
        return both;
    }
}
