package hypercube.core.layout;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/**
 * Ceilings on the partners that each of some rows finds in a join. The rows are taken in order, from the one that finds most. So
 * any {@code n} of them give no more tuples than the first {@code n}, and the partners of two joins multiply place by place.
 */
public final class Fanout {
    /** By step, in descending order. */
    private final double[] partners;

    /** By step, the rows of all the steps before. The last step has no end. */
    private final double[] starts;

    private final double[] tuplesBefore;

    private Fanout(double[] partners, double[] starts) {
        this.partners = partners;
        this.starts = starts;
        tuplesBefore = new double[starts.length];
        for (int step = 1; step < starts.length; step++) {
            tuplesBefore[step] = tuplesBefore[step - 1] + product(starts[step] - starts[step - 1], partners[step - 1]);
        }
    }

    public static Fanout constant(double partners) {
        return new Fanout(new double[] {partners}, new double[] {0});
    }

    /** Of rows that find their partners by a key. Both sides' values must have been hashed alike. */
    public static Fanout of(KeyDegrees rows, KeyDegrees partners) {
        SortedMap<Double, Double> rowsByPartners = new TreeMap<>(Comparator.reverseOrder());
        for (int bucket = 0; bucket < rows.buckets(); bucket++) {
            if (rows.rowsIn(bucket) > 0) {
                rowsByPartners.merge(partners.largestIn(bucket, rows.buckets()), rows.rowsIn(bucket), Double::sum);
            }
        }
        double[] each = new double[rowsByPartners.size() + 1];
        double[] starts = new double[each.length];
        int steps = 0;
        for (var step : rowsByPartners.entrySet()) {
            each[steps] = step.getKey();
            starts[steps + 1] = starts[steps] + step.getValue();
            if (Double.isInfinite(starts[++steps])) {
                return new Fanout(Arrays.copyOf(each, steps), Arrays.copyOf(starts, steps));
            }
        }
        return new Fanout(each, starts);
    }

    /** No rows stay none, even times infinity. */
    public static double product(double rows, double factor) {
        return rows == 0 || factor == 0 ? 0 : rows * factor;
    }

    /** Where the same rows are joined with both. */
    public Fanout times(Fanout other) {
        double[] both = DoubleStream.concat(Arrays.stream(starts), Arrays.stream(other.starts))
                .sorted()
                .distinct()
                .toArray();
        return new Fanout(
                Arrays.stream(both)
                        .map(row -> product(partners[stepOf(row)], other.partners[other.stepOf(row)]))
                        .toArray(),
                both);
    }

    public Fanout atMost(double most) {
        return map(each -> Math.min(each, most));
    }

    /** For an outer join, which keeps a row that has no partner. */
    public Fanout atLeastOne() {
        return map(each -> Math.max(each, 1));
    }

    /** The most that any so many of the rows give. */
    public double tuplesOf(double rows) {
        int step = stepOf(rows);
        return tuplesBefore[step] + product(rows - starts[step], partners[step]);
    }

    private Fanout map(DoubleUnaryOperator change) {
        return new Fanout(Arrays.stream(partners).map(change).toArray(), starts);
    }

    private int stepOf(double row) {
        int found = Arrays.binarySearch(starts, row);
        return found >= 0 ? found : -found - 2;
    }
}
