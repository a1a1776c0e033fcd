package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Numbered sums or variances of doubles. A variance follows Welford's recurrence, and two are merged by that of Chan,
 * Golub and LeVeque.
 */
public final class FloatingTotals {
    /** Beyond this, the powers that a merge of two states computes may overflow. */
    public static final double HUGE = 1e75;

    private static final int COUNT = 0;
    private static final int SUM = 1;
    private static final int MEAN = 1;
    private static final int SQUARES = 2;

    private final boolean isSum;
    private final boolean nullIfEmpty;
    private final int width;
    private double[] states = {};

    /** For a {@link Aggregate.FloatingSum}, or either kind of variance. */
    public FloatingTotals(Aggregate aggregate) {
        this.isSum = aggregate instanceof Aggregate.FloatingSum;
        this.nullIfEmpty = aggregate instanceof Aggregate.FloatingSum sum && !sum.zeroIfEmpty();
        this.width = 1 + (isSum ? SUM : SQUARES);
    }

    /** True for NaN too. */
    public static boolean isHuge(double part) {
        return Double.compare(Math.abs(part), HUGE) > 0;
    }

    public void grow(int capacity) {
        states = Arrays.copyOf(states, capacity * width);
    }

    public void clear(int total) {
        Arrays.fill(states, total * width, (total + 1) * width, 0);
    }

    public void setSum(int total, long count, double sum) {
        states[total * width + COUNT] = count;
        states[total * width + SUM] = sum;
    }

    /** @param squares the sum of the squared distances from the mean */
    public void setVariance(int total, long count, double mean, double squares) {
        states[total * width + COUNT] = count;
        states[total * width + MEAN] = mean;
        states[total * width + SQUARES] = squares;
    }

    /** Adds the rows from {@code from} up to {@code to} in their order. A null is left out. */
    public void add(int total, WordColumn values, int from, int to) {
        long[] words = values.words();
        boolean[] nulls = values.nulls();
        int at = total * width;
        double count = states[at + COUNT];
        double sumOrMean = states[at + SUM];
        double squares = isSum ? 0 : states[at + SQUARES];
        for (int row = from; row < to; row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            double value = Double.longBitsToDouble(words[row]);
            count++;
            if (isSum) {
                sumOrMean += value;
            } else {
                double distance = value - sumOrMean;
                double step = distance / count;
                sumOrMean += step;
                squares += distance * (distance - step);
            }
        }
        states[at + COUNT] = count;
        states[at + SUM] = sumOrMean;
        if (!isSum) {
            states[at + SQUARES] = squares;
        }
    }

    /** Empty columns for {@link #write}, with room for so many results. */
    public List<ColumnBuffer> newResults(int count) {
        List<ColumnBuffer> results = Stream.generate(() -> new ColumnBuffer(ValueKind.FLOATING))
                .limit(isSum ? 1 : width)
                .toList();
        results.forEach(column -> column.makeRoom(count));
        return results;
    }

    public void write(int total, List<ColumnBuffer> results) {
        if (nullIfEmpty && states[total * width + COUNT] == 0) {
            results.get(0).addNull();
            return;
        }
        int first = total * width + (isSum ? SUM : COUNT);
        for (int i = 0; i < results.size(); i++) {
            results.get(i).addWord(Double.doubleToLongBits(states[first + i]));
        }
    }

    void mergeVariance(int total, double count, double mean, double squares) {
        int at = total * width;
        double countBefore = states[at + COUNT];
        double distance = mean - states[at + MEAN];
        states[at + COUNT] += count;
        if (countBefore * count == 0 && (isHuge(states[at + MEAN] + mean) || isHuge(states[at + SQUARES] + squares))) {
            states[at + MEAN] += mean;
            states[at + SQUARES] += squares;
            return;
        }
        double step = states[at + COUNT] == 0 ? 0 : distance / states[at + COUNT];
        states[at + MEAN] += step * count;
        states[at + SQUARES] += squares;
        states[at + SQUARES] += distance * step * countBefore * count;
    }

    int bytesPerTotal() {
        return width * Double.BYTES;
    }
}
