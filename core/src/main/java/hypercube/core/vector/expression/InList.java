package hypercube.core.vector.expression;

import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.KeyTable;
import java.util.List;

/** Whether a value is among some constants, of which none is null. */
public final class InList implements VectorExpression {
    /** So few constants are compared one by one, which is faster than hashing. */
    private static final int FEW = 8;

    private final ValueKind kind;
    private final VectorExpression argument;
    private final WordColumn constants;
    private final KeyTable table;

    /** @param constants batches of one column */
    public InList(ValueKind kind, VectorExpression argument, List<RowBatch> constants) {
        this.kind = kind;
        this.argument = argument;
        this.table = new KeyTable(List.of(kind));
        for (RowBatch batch : constants) {
            table.insert(new WordColumn[] {batch.values(0)}, batch.size(), new int[batch.size()]);
        }
        this.constants = table.keys().column(0).toColumn();
    }

    @Override
    public WordColumn evaluate(RowBatch batch) {
        WordColumn values = argument.evaluate(batch);
        long[] verdicts = new long[batch.size()];
        if (table.size() <= FEW && kind == ValueKind.EXACT) {
            compareWords(values.words(), verdicts);
        } else if (table.size() <= FEW && kind == ValueKind.BYTES) {
            compareBytes(Loops.heapOf(values), values.words(), verdicts);
        } else {
            lookUp(values, verdicts);
        }
        return Loops.column(verdicts, values.nulls(), null);
    }

    private void compareWords(long[] words, long[] verdicts) {
        for (long constant : constants.words()) {
            for (int row = 0; row < verdicts.length; row++) {
                verdicts[row] |= Loops.isZero(words[row] ^ constant);
            }
        }
    }

    private void compareBytes(byte[] heap, long[] locations, long[] verdicts) {
        for (long constant : constants.words()) {
            for (int row = 0; row < verdicts.length; row++) {
                verdicts[row] |= ShortStrings.equal(heap, locations[row], constants.heap(), constant) ? 1 : 0;
            }
        }
    }

    private void lookUp(WordColumn values, long[] verdicts) {
        int[] numbers = new int[verdicts.length];
        table.find(new WordColumn[] {values}, numbers.length, numbers);
        for (int row = 0; row < verdicts.length; row++) {
            verdicts[row] = numbers[row] == KeyTable.ABSENT ? 0 : 1;
        }
    }
}
