package hypercube.core.vector.stream;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.Arrays;

/**
 * A projection's column for one batch. It computes the rows that are read and keeps them, since a chain of columns that
 * each have two readers would otherwise double its work at every link. Unlike other sources, it may be read only by the
 * operator's thread.
 */
final class ComputedColumn implements ColumnSource {
    private final VectorExpression value;
    private final RowBatch batch;
    private final int[] allRows;
    private ColumnSource.Flat whole;

    /** By row, the result of the evaluation that computed it or else null, and its place in that result. */
    private WordColumn[] results;

    private int[] places;

    /** @param allRows the very array that a reader of the whole batch asks with */
    ComputedColumn(VectorExpression value, RowBatch batch, int[] allRows) {
        this.value = value;
        this.batch = batch;
        this.allRows = allRows;
    }

    @Override
    public WordColumn gather(int[] rows, int from, int count) {
        if (rows == allRows && count == rows.length) {
            whole = whole == null ? new ColumnSource.Flat(value.evaluate(batch)) : whole;
            return whole.values();
        }
        if (whole != null) {
            return whole.gather(rows, from, count);
        }
        if (count == 0) {
            return new WordColumn(new long[0], null, null);
        }
        if (computeMissing(rows, from, count) == count) {
            return results[rows[from]];
        }
        return collect(rows, from, count);
    }

    /** Evaluates those that have no result yet, in their order and without repeats, and returns how many they were. */
    private int computeMissing(int[] rows, int from, int count) {
        if (results == null) {
            results = new WordColumn[batch.size()];
            places = new int[batch.size()];
        }
        int[] missing = new int[count];
        int found = 0;
        for (int i = from; i < from + count; i++) {
            int row = rows[i];
            boolean isListed = places[row] < found && missing[places[row]] == row;
            if (results[row] == null && !isListed) {
                places[row] = found;
                missing[found++] = row;
            }
        }
        if (found > 0) {
            WordColumn result = value.evaluate(batch.take(missing, found));
            for (int i = 0; i < found; i++) {
                results[missing[i]] = result;
            }
        }
        return found;
    }

    /** Strings are copied only if the rows come from several results. */
    private WordColumn collect(int[] rows, int from, int count) {
        WordColumn first = results[rows[from]];
        int[] wanted = Arrays.copyOfRange(rows, from, from + count);
        boolean isOfOneResult = true;
        for (int i = 0; i < count; i++) {
            isOfOneResult &= results[wanted[i]] == first;
            wanted[i] = places[wanted[i]];
        }
        if (isOfOneResult) {
            return new ColumnSource.Flat(first).gather(wanted, 0, count);
        }
        var collected = new WordColumnBuilder(count);
        for (int i = 0; i < count; i++) {
            collected.add(results[rows[from + i]], wanted[i]);
        }
        return collected.build();
    }
}
