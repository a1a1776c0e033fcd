package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.aggregate.Aggregate;
import java.util.List;

/** Computes an aggregate over frame after frame. It begins anew where a start or an end moves back. */
interface FrameAggregator {

    /** Each frame begins at its start, and stops before its end, which is not below its start. */
    List<WordColumn> aggregate(long[] starts, long[] ends);

    static FrameAggregator of(Aggregate aggregate, RetainedRows rows) {
        if (aggregate instanceof Aggregate.Count count) {
            return count.column() == Aggregate.Count.ROWS
                    ? FrameAggregator::lengths
                    : new SlidingCount(rows, count.column());
        } else if (aggregate instanceof Aggregate.DistinctCount distinct) {
            return new SlidingDistinctCount(rows, distinct.column());
        } else if (aggregate instanceof Aggregate.Percentile percentile) {
            return new SlidingPercentile(rows, percentile.column(), percentile.fraction());
        } else if (aggregate instanceof Aggregate.ExactSum sum) {
            return new SlidingExactSum(sum, rows);
        } else if (aggregate instanceof Aggregate.FloatingSum sum) {
            return new SlidingFloatingTotal(sum, rows, sum.column());
        } else if (aggregate instanceof Aggregate.Variance variance) {
            return new SlidingFloatingTotal(variance, rows, variance.column());
        } else if (aggregate instanceof Aggregate.Extreme extreme) {
            return new SlidingExtreme(rows, extreme.column(), extreme.greatest(), null);
        } else if (aggregate instanceof Aggregate.ExtremeBy extreme) {
            var companion = new ColumnCursor(rows, extreme.column());
            return new SlidingExtreme(rows, extreme.ordering(), extreme.greatest(), companion);
        } else if (aggregate instanceof Aggregate.NthValue value) {
            return new SlidingNthValue(value, rows);
        }
        throw new IllegalArgumentException("A window cannot compute " + aggregate);
    }

    private static List<WordColumn> lengths(long[] starts, long[] ends) {
        long[] lengths = new long[starts.length];
        for (int i = 0; i < lengths.length; i++) {
            lengths[i] = ends[i] - starts[i];
        }
        return List.of(new WordColumn(lengths, null, null));
    }
}
