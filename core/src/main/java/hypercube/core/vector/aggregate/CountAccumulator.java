package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import java.util.Arrays;
import java.util.List;

/** Counts each group's rows, or its values that are not null. */
final class CountAccumulator implements Accumulator {
    private final int column;
    private long[] counts = {};

    CountAccumulator(Aggregate.Count count) {
        this.column = count.column();
    }

    @Override
    public void grow(int capacity) {
        counts = Arrays.copyOf(counts, capacity);
    }

    @Override
    public void add(RowBatch batch, int[] groups) {
        boolean[] nulls =
                column == Aggregate.Count.ROWS ? null : batch.values(column).nulls();
        if (nulls != null && Accumulator.areAllNull(batch.values(column))) {
            return;
        }
        for (int row = 0; row < batch.size(); row++) {
            counts[groups[row]] += nulls != null && nulls[row] ? 0 : 1;
        }
    }

    @Override
    public List<WordColumn> results(int first, int count) {
        return List.of(new WordColumn(Arrays.copyOfRange(counts, first, first + count), null, null));
    }

    @Override
    public int bytesPerGroup() {
        return Long.BYTES;
    }
}
