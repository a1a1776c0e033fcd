package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.KeyTable;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.Arrays;

/**
 * Computes a dear, deterministic expression once for each distinct combination of the columns that it reads. It starts
 * afresh when its memory is full, and gives up if by then most rows were new.
 */
public final class OncePerInput implements VectorExpression {
    /** What an expression may remember is not accounted for, and so is small. */
    static final int MOST_BYTES = 1 << 20;

    private final ValueKind kind;
    private final KeyColumns inputs;
    private final VectorExpression expression;
    private KeyTable known;
    private ColumnBuffer results;
    private long rows;
    private boolean hasGivenUp;

    public OncePerInput(ValueKind kind, KeyColumns inputs, VectorExpression expression) {
        this.kind = kind;
        this.inputs = new KeyColumns(
                inputs.columns(),
                inputs.kinds().stream().map(OncePerInput::bitwise).toList());
        this.expression = expression;
    }

    @Override
    public WordColumn evaluate(RowBatch batch) {
        if (hasGivenUp || isTooLargeToKeep(inputs.values(batch))) {
            return expression.evaluate(batch);
        }
        if (known == null) {
            known = new KeyTable(inputs.kinds());
            results = new ColumnBuffer(kind);
            rows = 0;
        }
        int[] numbers = new int[batch.size()];
        known.insert(inputs.values(batch), numbers.length, numbers);
        rows += numbers.length;
        if (known.size() > results.size()) {
            computeNewInputs(batch, numbers);
        }
        WordColumn values = new ColumnSource.Flat(results.view()).gather(numbers, 0, numbers.length);
        if (known.bytes() + results.bytes() > MOST_BYTES) {
            hasGivenUp = known.size() > rows / 2;
            known = null;
            results = null;
        }
        return values;
    }

    /** If the expression throws, the inputs are forgotten, since some of them then have no results. */
    private void computeNewInputs(RowBatch batch, int[] numbers) {
        KeyTable numbered = known;
        known = null;
        int[] firstRows = new int[numbers.length];
        int count = 0;
        for (int row = 0; row < numbers.length; row++) {
            if (numbers[row] == results.size() + count) {
                firstRows[count++] = row;
            }
        }
        results.addAll(expression.evaluate(Loops.thinned(batch, firstRows, count)), count);
        known = numbered;
    }

    private static boolean isTooLargeToKeep(WordColumn[] columns) {
        return Arrays.stream(columns)
                .anyMatch(column -> column.heap() != null && TextKernels.totalLength(column) > MOST_BYTES);
    }

    /** Values that compare as equal, such as the two zeros, may still give different results. */
    private static ValueKind bitwise(ValueKind kind) {
        return switch (kind) {
            case FLOATING -> ValueKind.EXACT;
            case OPAQUE -> ValueKind.BYTES;
            default -> kind;
        };
    }
}
