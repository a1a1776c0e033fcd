package hypercube.core.reduce;

import hypercube.core.tile.ColumnarRows;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** A filter that only the host can evaluate: the row has a memo, whose length is no multiple of a number. */
record MemoLength(int table, int divisor) implements RowPredicate {
    boolean passes(Object memo) {
        return memo != null && memo.toString().length() % divisor != 0;
    }

    @Override
    public long id() {
        return 100L * table + divisor;
    }

    @Override
    public int[] columns() {
        return new int[] {TestTable.MEMO};
    }

    @Override
    public Function<ColumnarRows, IntPredicate> compile() {
        return rows -> row -> passes(TestTable.decode(rows.columns()[0], row, false));
    }
}
