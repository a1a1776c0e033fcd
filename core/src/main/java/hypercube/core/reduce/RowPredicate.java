package hypercube.core.reduce;

import hypercube.core.tile.ColumnarRows;
import java.io.Serializable;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** A deterministic filter on one table that only the host can evaluate. */
public interface RowPredicate extends Serializable {
    /** Within a layout, predicates with the same number pass the same rows of the same table. */
    long id();

    /** The table's columns that it reads. */
    int[] columns();

    /** Makes the test of some rows, which have just those columns. One thread at a time uses the result. */
    Function<ColumnarRows, IntPredicate> compile();
}
