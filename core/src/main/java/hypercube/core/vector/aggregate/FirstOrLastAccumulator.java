package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.util.Arrays;
import java.util.List;

/** Keeps the value of each group's first or last row, and whether it has had one. */
final class FirstOrLastAccumulator implements Accumulator {
    private final Aggregate.NthValue wanted;
    private final GroupValues chosen;
    private long[] found = {};

    FirstOrLastAccumulator(Aggregate.NthValue wanted, List<ValueKind> kinds) {
        this.wanted = wanted;
        this.chosen = new GroupValues(kinds.get(wanted.column()));
    }

    @Override
    public void grow(int capacity) {
        chosen.grow(capacity);
        found = Arrays.copyOf(found, capacity);
    }

    @Override
    public void add(RowBatch batch, int[] groups) {
        WordColumn values = batch.values(wanted.column());
        for (int row = 0; row < batch.size(); row++) {
            int group = groups[row];
            if ((wanted.fromEnd() || found[group] == 0) && !(wanted.ignoreNulls() && values.isNull(row))) {
                chosen.set(group, values, row);
                found[group] = 1;
            }
        }
    }

    @Override
    public List<WordColumn> results(int first, int count) {
        return List.of(
                chosen.column(first, count),
                new WordColumn(Arrays.copyOfRange(found, first, first + count), null, null));
    }

    @Override
    public int bytesPerGroup() {
        return GroupValues.BYTES_PER_GROUP + Long.BYTES;
    }

    @Override
    public long wideBytes() {
        return chosen.wideBytes();
    }
}
