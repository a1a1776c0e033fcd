package hypercube.core.vector.keys;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import java.util.function.UnaryOperator;

/**
 * Cuts an input that has each key's rows together into short segments of whole keys, and runs a new operator over each.
 * A sort or an aggregate then works within the cache, and holds more only for a heavy key.
 */
public final class SegmentedOperator implements Operator {
    private static final int LEAST_SEGMENT_ROWS = RowBatch.MOST_ROWS / 2;

    private final Operator input;
    private final KeyColumns keys;
    private final UnaryOperator<Operator> overSegment;
    private Operator current;

    /** The first rows of the next segment, if they have been read. */
    private RowBatch pending;

    private boolean exhausted;

    public SegmentedOperator(Operator input, KeyColumns keys, UnaryOperator<Operator> overSegment) {
        this.input = input;
        this.keys = keys;
        this.overSegment = overSegment;
    }

    @Override
    public RowBatch next() {
        while (current != null || openSegment()) {
            RowBatch batch = current.next();
            if (batch != null) {
                return batch;
            }
            current.close();
            current = null;
        }
        return null;
    }

    @Override
    public void close() {
        try (input) {
            if (current != null) {
                current.close();
            }
        }
    }

    private boolean openSegment() {
        pending = read();
        current = pending == null ? null : overSegment.apply(new Segment());
        return current != null;
    }

    private RowBatch read() {
        RowBatch batch = pending != null || exhausted ? pending : input.next();
        pending = null;
        exhausted = batch == null;
        return batch;
    }

    private static RowBatch slice(RowBatch batch, int from, int to) {
        int[] rows = new int[to - from];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = from + i;
        }
        return batch.take(rows, rows.length);
    }

    private final class Segment implements Operator {
        private RowBatch previous;
        private long rows;
        private boolean ended;

        @Override
        public RowBatch next() {
            RowBatch batch = ended ? null : read();
            if (batch == null) {
                return null;
            }
            int end = rows < LEAST_SEGMENT_ROWS ? batch.size() : endOfLastKey(batch);
            if (end < batch.size()) {
                ended = true;
                pending = end == 0 ? batch : slice(batch, end, batch.size());
                return end == 0 ? null : slice(batch, 0, end);
            }
            previous = batch;
            rows += batch.size();
            return batch;
        }

        /** The input stays open for the next segment. */
        @Override
        public void close() {}

        /** It gallops and reads only single rows, so a key that is computed costs next to nothing. */
        private int endOfLastKey(RowBatch batch) {
            RowBatch last = slice(previous, previous.size() - 1, previous.size());
            int least = 0;
            int most = batch.size();
            while (least < most) {
                int row = Math.min(2 * least, (least + most) / 2);
                if (keys.equal(last, 0, slice(batch, row, row + 1), 0)) {
                    least = row + 1;
                } else {
                    most = row;
                }
            }
            return least;
        }
    }
}
