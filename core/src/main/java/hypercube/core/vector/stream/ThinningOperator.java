package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import java.util.function.UnaryOperator;

/**
 * Thins the rows for an exchange, by the first phase of work that a later phase finishes: a partial aggregate, or a limit on
 * a rank. It takes a stretch of rows at a time, which bounds its memory. Once a stretch has hardly been thinned, it gives up.
 * Where the stretches end depends on the input alone, and not on memory.
 */
public final class ThinningOperator implements Operator {
    private static final int FIRST_STRETCH_ROWS = 1 << 16;
    private static final int LATER_STRETCH_ROWS = 1 << 22;
    private static final double HARDLY_FEWER = 0.95;

    private final Operator input;
    private final UnaryOperator<Operator> thinning;
    private final UnaryOperator<RowBatch> unthinned;

    /** Null once it has given up. */
    private Operator stretch;

    private int stretchLimit = FIRST_STRETCH_ROWS;
    private long takenRows;
    private long givenRows;
    private boolean exhausted;

    /** @param unthinned gives rows the form of the thinned ones */
    public ThinningOperator(Operator input, UnaryOperator<Operator> thinning, UnaryOperator<RowBatch> unthinned) {
        this.input = input;
        this.thinning = thinning;
        this.unthinned = unthinned;
        this.stretch = openStretch();
    }

    /** The most rows that so many partial aggregates give in all, for an input of so many groups and rows. */
    public static double mostRows(double groups, double inputRows, double operators) {
        return groups > HARDLY_FEWER * FIRST_STRETCH_ROWS
                ? inputRows
                : groups * (2 * operators + inputRows / LATER_STRETCH_ROWS);
    }

    @Override
    public RowBatch next() {
        while (stretch != null) {
            RowBatch thinned = stretch.next();
            if (thinned != null) {
                givenRows += thinned.size();
                return thinned;
            }
            stretch.close();
            stretchLimit = LATER_STRETCH_ROWS;
            stretch = !exhausted && givenRows <= HARDLY_FEWER * takenRows ? openStretch() : null;
        }
        RowBatch batch = exhausted ? null : input.next();
        return batch == null ? null : unthinned.apply(batch);
    }

    @Override
    public void close() {
        try (input) {
            if (stretch != null) {
                stretch.close();
            }
        }
    }

    private Operator openStretch() {
        takenRows = 0;
        givenRows = 0;
        return thinning.apply(new Operator() {
            @Override
            public RowBatch next() {
                if (takenRows >= stretchLimit) {
                    return null;
                }
                RowBatch batch = input.next();
                exhausted = batch == null;
                takenRows += exhausted ? 0 : batch.size();
                return batch;
            }

            /** The input stays open for the next stretch. */
            @Override
            public void close() {}
        });
    }
}
