package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.List;

/** Keeps each group's sum or variance of doubles. */
final class FloatingAccumulator implements Accumulator {
    private final Aggregate aggregate;
    private final int column;
    private final FloatingTotals totals;

    /** @param column of the values, or of the means of the variances that are merged */
    FloatingAccumulator(Aggregate aggregate, int column) {
        this.aggregate = aggregate;
        this.column = column;
        this.totals = new FloatingTotals(aggregate);
    }

    @Override
    public void grow(int capacity) {
        totals.grow(capacity);
    }

    @Override
    public void add(RowBatch batch, int[] groups) {
        WordColumn values = batch.values(column);
        if (aggregate instanceof Aggregate.MergedVariance parts) {
            WordColumn counts = batch.values(parts.count());
            WordColumn squares = batch.values(parts.squares());
            for (int row = 0; row < batch.size(); row++) {
                totals.mergeVariance(groups[row], value(counts, row), value(values, row), value(squares, row));
            }
            return;
        }
        for (int row = 0; row < batch.size(); row++) {
            totals.add(groups[row], values, row, row + 1);
        }
    }

    @Override
    public List<WordColumn> results(int first, int count) {
        List<ColumnBuffer> results = totals.newResults(count);
        for (int group = first; group < first + count; group++) {
            totals.write(group, results);
        }
        return results.stream().map(ColumnBuffer::toColumn).toList();
    }

    @Override
    public int bytesPerGroup() {
        return totals.bytesPerTotal();
    }

    private static double value(WordColumn doubles, int row) {
        return Double.longBitsToDouble(doubles.words()[row]);
    }
}
