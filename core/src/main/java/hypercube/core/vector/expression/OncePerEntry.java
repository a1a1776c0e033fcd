package hypercube.core.vector.expression;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.Arrays;

/**
 * Computes a deterministic expression of one column once for each {@link PackedColumn#entries entry}, where that is a
 * shard's column with far fewer entries than rows. An entry is computed when a row first has it, and never before.
 */
public final class OncePerEntry implements VectorExpression {
    private static final int MOST_ENTRIES = 1 << 15;
    private static final int ROWS_WORTH_AN_ENTRY = 4;

    private final ValueKind kind;
    private final int column;
    private final VectorExpression expression;
    private ColumnSource source;
    private long rowsOfSource;

    /** Each entry's place among the results, or -1. It is null until enough rows of the source have come. */
    private int[] places;

    private ColumnBuffer results;

    public OncePerEntry(ValueKind kind, int column, VectorExpression expression) {
        this.kind = kind;
        this.column = column;
        this.expression = expression;
    }

    @Override
    public WordColumn evaluate(RowBatch batch) {
        if (!goesByEntries(batch)) {
            return expression.evaluate(batch);
        }
        int[] found = placesOfRows(batch);
        return new ColumnSource.Flat(results.view()).gather(found, 0, found.length);
    }

    @Override
    public int select(RowBatch batch, int[] passing) {
        if (!goesByEntries(batch)) {
            return expression.select(batch, passing);
        }
        int[] found = placesOfRows(batch);
        long[] verdicts = results.view().words();
        int count = 0;
        for (int row = 0; row < found.length; row++) {
            passing[count] = row;
            count += (int) verdicts[found[row]];
        }
        return count;
    }

    private boolean goesByEntries(RowBatch batch) {
        if (!(batch.columns().get(column).source() instanceof PackedColumn packed)) {
            return false;
        }
        if (packed != source) {
            source = packed;
            rowsOfSource = 0;
            places = null;
        }
        rowsOfSource += batch.size();
        if (places == null && packed.entries() <= Math.min(MOST_ENTRIES, rowsOfSource / ROWS_WORTH_AN_ENTRY)) {
            places = new int[packed.entries()];
            Arrays.fill(places, -1);
            results = new ColumnBuffer(kind);
        }
        return places != null && results.bytes() <= OncePerInput.MOST_BYTES;
    }

    private int[] placesOfRows(RowBatch batch) {
        int[] entries = new int[batch.size()];
        ((PackedColumn) source).appendEntries(batch.columns().get(column).rows(), entries.length, entries);
        int[] found = new int[entries.length];
        if (!lookUp(entries, found)) {
            computeNewEntries(batch, entries);
            lookUp(entries, found);
        }
        return found;
    }

    /** Returns whether all are known. */
    private boolean lookUp(int[] entries, int[] found) {
        int signs = 0;
        for (int row = 0; row < entries.length; row++) {
            found[row] = places[entries[row]];
            signs |= found[row];
        }
        return signs >= 0;
    }

    /** If the expression throws, the places are forgotten, since some of them then have no results. */
    private void computeNewEntries(RowBatch batch, int[] entries) {
        int[] assigned = places;
        places = null;
        int[] firstRows = new int[entries.length];
        int count = 0;
        for (int row = 0; row < entries.length; row++) {
            if (assigned[entries[row]] < 0) {
                assigned[entries[row]] = results.size() + count;
                firstRows[count++] = row;
            }
        }
        results.addAll(expression.evaluate(batch.take(firstRows, count)), count);
        places = assigned;
    }
}
