package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.Arrays;
import java.util.List;

/** Sums each group's integers or decimals. A sum of integers overflows as soon as any of its running totals does. */
final class ExactSumAccumulator implements Accumulator {
    private static final byte HAS_VALUE = 1;
    private static final byte HAS_OVERFLOWED_PART = 2;

    private final Aggregate.ExactSum sum;
    private final ExactTotals totals;
    private final byte flagOfNull;
    private byte[] flags = {};

    ExactSumAccumulator(Aggregate.ExactSum sum) {
        this.sum = sum;
        this.totals = new ExactTotals(sum.range());
        this.flagOfNull = sum.range() instanceof SumRange.Digits digits && digits.ofSums() ? HAS_OVERFLOWED_PART : 0;
    }

    @Override
    public void grow(int capacity) {
        totals.grow(capacity);
        flags = Arrays.copyOf(flags, capacity);
    }

    @Override
    public void add(RowBatch batch, int[] groups) {
        WordColumn values = batch.values(sum.column());
        if (flagOfNull == 0 && Accumulator.areAllNull(values)) {
            return;
        }
        totals.addAll(groups, values, batch.size());
        byte[] seen = flags;
        boolean[] nulls = values.nulls();
        for (int row = 0; row < batch.size(); row++) {
            seen[groups[row]] |= nulls != null && nulls[row] ? flagOfNull : HAS_VALUE;
        }
    }

    @Override
    public List<WordColumn> results(int first, int count) {
        long[] words = totals.plainWords(first, count);
        if (words == null) {
            return List.of(resultsOneByOne(first, count));
        }
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            if (!hasSum(first + i)) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
                words[i] = 0;
            }
        }
        return List.of(new WordColumn(words, nulls, null));
    }

    @Override
    public int bytesPerGroup() {
        return Long.BYTES + 1;
    }

    @Override
    public long wideBytes() {
        return totals.carryBytes();
    }

    private WordColumn resultsOneByOne(int first, int count) {
        var results = new ColumnBuffer(ValueKind.WIDE_DECIMAL);
        results.makeRoom(count);
        for (int group = first; group < first + count; group++) {
            if (totals.hasCarried(group) && sum.range() instanceof SumRange.Word word) {
                word.overflowed();
            }
            if (hasSum(group)) {
                totals.write(group, results);
            } else {
                results.addNull();
            }
        }
        return results.toColumn();
    }

    private boolean hasSum(int group) {
        return flags[group] == HAS_VALUE || flags[group] == 0 && sum.zeroIfEmpty();
    }
}
