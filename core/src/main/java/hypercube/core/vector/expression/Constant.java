package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.Arrays;

/** The same value in every row. */
public final class Constant implements VectorExpression {
    private final WordColumn value;
    private WordColumn repeated;

    /** @param value a column of one row */
    public Constant(WordColumn value) {
        this.value = value;
        this.repeated = value;
    }

    public static Constant of(long word) {
        return new Constant(new WordColumn(new long[] {word}, null, null));
    }

    public static Constant ofNull() {
        return new Constant(new WordColumn(new long[1], new boolean[] {true}, null));
    }

    @Override
    public WordColumn evaluate(RowBatch batch) {
        if (repeated.words().length != batch.size()) {
            long[] words = new long[batch.size()];
            Arrays.fill(words, value.words()[0]);
            boolean[] nulls = null;
            if (value.isNull(0)) {
                nulls = new boolean[batch.size()];
                Arrays.fill(nulls, true);
            }
            repeated = new WordColumn(words, nulls, value.heap());
        }
        return repeated;
    }
}
