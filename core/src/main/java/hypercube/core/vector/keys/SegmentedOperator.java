package hypercube.core.vector.keys;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Cuts an input that has each key's rows together into short segments of whole keys, and runs a new operator over each.
 * A sort or an aggregate then works within the cache, and holds more only for a heavy key.
 */
public final class SegmentedOperator implements Operator {
    private static final int LEAST_SEGMENT_ROWS = RowBatch.MOST_ROWS / 2;

    private final Operator input;
    private final KeyColumns keys;
    private final UnaryOperator<Operator> overSegment;
    private final boolean prefersSingleBatches;
    private Operator current;

    /** The first rows of the next segment, if they have been read. */
    private RowBatch pending;

    /** Whether those are of one key, and were cut from the end of a batch. */
    private boolean isPendingOneKey;

    private boolean exhausted;

    public SegmentedOperator(Operator input, KeyColumns keys, UnaryOperator<Operator> overSegment) {
        this(input, keys, overSegment, false);
    }

    /** For an operator that need not copy a single batch. A key that lies in several gets a segment of its own. */
    public static Operator bySingleBatches(Operator input, KeyColumns keys, UnaryOperator<Operator> overSegment) {
        return new SegmentedOperator(input, keys, overSegment, true);
    }

    /** Gives the rows as they are, with one more column for the number of their segment. */
    public static Operator numbering(Operator input, KeyColumns keys) {
        var numbers = LongStream.range(0, Long.MAX_VALUE).iterator();
        return new SegmentedOperator(input, keys, segment -> new Numbered(segment, numbers.nextLong()));
    }

    private SegmentedOperator(
            Operator input, KeyColumns keys, UnaryOperator<Operator> overSegment, boolean prefersSingleBatches) {
        this.prefersSingleBatches = prefersSingleBatches;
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

    private record Numbered(Operator segment, long number) implements Operator {
        @Override
        public RowBatch next() {
            RowBatch batch = segment.next();
            if (batch == null) {
                return null;
            }
            long[] numbers = new long[batch.size()];
            Arrays.fill(numbers, number);
            return batch.beside(RowBatch.of(batch.size(), new WordColumn(numbers, null, null)));
        }

        @Override
        public void close() {
            segment.close();
        }
    }

    private final class Segment implements Operator {
        private final int leastRows = isPendingOneKey ? 1 : LEAST_SEGMENT_ROWS;
        private RowBatch previous;
        private long rows;
        private boolean ended;

        @Override
        public RowBatch next() {
            RowBatch batch = ended ? null : read();
            if (batch == null) {
                return null;
            }
            boolean standsAlone = prefersSingleBatches && rows == 0 && batch.size() >= LEAST_SEGMENT_ROWS;
            int wholeKeysEnd = standsAlone ? batch.size() - rowsWithLastKey(batch, batch, true) : 0;
            isPendingOneKey = wholeKeysEnd > 0;
            int end = isPendingOneKey ? wholeKeysEnd : batch.size();
            if (rows >= leastRows) {
                end = rowsWithLastKey(previous, batch, false);
            }
            if (end < batch.size()) {
                ended = true;
                pending = end == 0 ? batch : batch.slice(end, batch.size());
                return end == 0 ? null : batch.slice(0, end);
            }
            previous = batch;
            rows += batch.size();
            return batch;
        }

        /** The input stays open for the next segment. */
        @Override
        public void close() {}

        /**
         * How many rows at one end of the batch have the key of the other's last row. It gallops and reads only single
         * rows, so a key that is computed costs next to nothing.
         */
        private int rowsWithLastKey(RowBatch other, RowBatch batch, boolean fromEnd) {
            RowBatch last = other.slice(other.size() - 1, other.size());
            int least = 0;
            int most = batch.size();
            while (least < most) {
                int row = Math.min(2 * least, (least + most) / 2);
                int at = fromEnd ? batch.size() - 1 - row : row;
                if (keys.equal(last, 0, batch.slice(at, at + 1), 0)) {
                    least = row + 1;
                } else {
                    most = row;
                }
            }
            return least;
        }
    }
}
