package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;

/** Gives the rows whose numbers are from {@code first} up to {@code end}, and asks its input for no more than that. */
public final class LimitOperator implements Operator {
    private final Operator input;
    private final long first;
    private final long end;
    private long seen;

    public LimitOperator(Operator input, long first, long end) {
        this.input = input;
        this.first = first;
        this.end = end;
    }

    @Override
    public RowBatch next() {
        while (seen < end) {
            RowBatch batch = input.next();
            if (batch == null) {
                return null;
            }
            long from = Math.max(0, first - seen);
            long to = Math.min(batch.size(), end - seen);
            seen += batch.size();
            if (from < to) {
                return batch.slice((int) from, (int) to);
            }
        }
        return null;
    }

    @Override
    public void close() {
        input.close();
    }
}
