package hypercube.core.vector.sort;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.MemoryReservation;
import hypercube.core.vector.spill.RowBuffer;
import hypercube.core.vector.stream.ScanOperator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts its input, and gives all of it or only the first rows. Equal rows keep their order, also after a spill.
 * An input of one batch is not copied, and only its keys are read.
 *
 * <p>With a limit, the buffer is cut back to the limit whenever it has doubled, and the last row that was kept then
 * turns away all that do not come before it. Their other columns are never read.
 */
public final class SortOperator implements Operator {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private final Operator input;
    private final List<ValueKind> kinds;
    private final List<SortKey> keys;
    private final long limit;
    private final OperatorContext context;
    private final MemoryReservation memory;
    private final SortedRuns runs;
    private RowBuffer buffer;

    /** A row that has {@code limit - 1} rows before it, or null while none is known. */
    private RowBatch cutoff;

    private Operator sorted;
    private long remainingRows;

    public SortOperator(
            Operator input, List<ValueKind> kinds, List<SortKey> keys, long limit, OperatorContext context) {
        this.input = input;
        this.kinds = kinds;
        this.keys = keys;
        this.limit = limit;
        this.remainingRows = limit;
        this.context = context;
        this.memory = new MemoryReservation(context.memory());
        this.runs = new SortedRuns(kinds, keys, context);
        this.buffer = new RowBuffer(kinds);
    }

    @Override
    public RowBatch next() {
        context.checkCancelled().run();
        if (remainingRows == 0) {
            return null;
        }
        sorted = sorted == null ? sortInput() : sorted;
        RowBatch batch = sorted.next();
        if (batch == null) {
            remainingRows = 0;
            release();
            return null;
        }
        int count = (int) Math.min(batch.size(), remainingRows);
        remainingRows -= count;
        return count == batch.size()
                ? batch
                : batch.take(IntStream.range(0, count).toArray(), count);
    }

    @Override
    public void close() {
        try (input) {
            release();
        }
    }

    private void release() {
        try (memory;
                runs) {
            buffer = null;
            sorted = null;
            cutoff = null;
        }
    }

    private Operator sortInput() {
        RowBatch first = input.next();
        RowBatch batch = first == null ? null : input.next();
        if (first != null && batch == null && limit == NO_LIMIT) {
            int[] order = RowSorter.order(first.size(), first::values, keys, context.checkCancelled());
            return new ScanOperator(List.of(first.take(order, order.length))::iterator, context);
        }
        if (first != null) {
            add(first);
        }
        for (; batch != null; batch = input.next()) {
            add(batch);
        }
        if (runs.isEmpty()) {
            return takeSortedBuffer();
        }
        spill();
        return runs.merge();
    }

    private void add(RowBatch batch) {
        context.checkCancelled().run();
        RowBatch candidates = cutoff == null ? batch : beforeCutoff(batch);
        if (!reserveFor(candidates.size()) && buffer.size() > 0) {
            spill();
        }
        buffer.add(candidates);
        if (buffer.size() / 2 >= Math.max(limit, RowBatch.MOST_ROWS / 2)) {
            cutToLimit();
        }
    }

    private boolean reserveFor(int moreRows) {
        long bytes = buffer.bytesAfter(moreRows) + RowSorter.bytesFor(buffer.size() + moreRows);
        return !buffer.isFull() && (bytes <= MemoryReservation.UNRESERVED_BYTES || memory.tryGrowTo(bytes));
    }

    private void spill() {
        runs.add(takeSortedBuffer());
        memory.close();
    }

    private RowBatch beforeCutoff(RowBatch batch) {
        SortKey first = keys.get(0);
        WordColumn values = batch.values(first.column());
        WordColumn bound = cutoff.values(first.column());
        int[] kept = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < kept.length; row++) {
            if (first.compare(values, row, bound, 0) <= 0 && SortKey.compare(keys, batch, row, cutoff, 0) < 0) {
                kept[count++] = row;
            }
        }
        return batch.take(kept, count);
    }

    private void cutToLimit() {
        try (Operator first = takeSortedBuffer()) {
            for (RowBatch batch = first.next(); batch != null; batch = first.next()) {
                context.checkCancelled().run();
                buffer.add(batch);
            }
        }
        cutoff = buffer.batchFrom(buffer.size() - 1);
    }

    /** The buffer's rows in order, up to the limit. An empty buffer takes its place. */
    private Operator takeSortedBuffer() {
        RowBuffer rows = buffer;
        buffer = new RowBuffer(kinds);
        int[] order = RowSorter.order(rows, keys, context.checkCancelled());
        int end = (int) Math.min(limit, order.length);
        return new Operator() {
            private int position;

            @Override
            public RowBatch next() {
                int from = position;
                position = Math.min(end, from + RowBatch.MOST_ROWS);
                return from == end ? null : rows.batch(Arrays.copyOfRange(order, from, position));
            }

            @Override
            public void close() {}
        };
    }
}
