package hypercube.core.vector.window;

import hypercube.core.vector.aggregate.Aggregate;
import java.io.Serializable;

/** What a window adds to each row: one column, or as many as an aggregate has. */
public sealed interface WindowFunction extends Serializable {

    /** The last two are doubles. */
    enum Ranking implements WindowFunction {
        ROW_NUMBER,
        RANK,
        DENSE_RANK,
        PERCENT_RANK,
        CUME_DIST
    }

    /** Which of so many nearly equal stretches of its partition holds the row. The longer ones come first. */
    record Ntile(int buckets) implements WindowFunction {}

    /** Any aggregate but a filtered one or a merged variance. */
    record Framed(Aggregate aggregate, FrameBound first, FrameBound last) implements WindowFunction {}
}
