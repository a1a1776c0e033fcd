package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.KeyChanges;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.spill.MemoryReservation;
import hypercube.core.vector.spill.RowBuffer;
import hypercube.core.vector.spill.SpilledRows;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The stretch of a window's input that its functions may still read, with the rows numbered from the input's start.
 * It reads ahead when it is asked to. Beyond a few batches it reserves memory, and otherwise uses a scratch file.
 *
 * <p>Each batch gains a column that is 1 where a partition begins, and one that is 1 where a set of peers does.
 */
final class RetainedRows implements AutoCloseable {
    private static final int UNRESERVED_BATCHES = 4;

    private final Operator input;
    private final List<ValueKind> kinds;
    private final KeyChanges partitionChanges;
    private final KeyChanges orderChanges;
    private final OperatorContext context;
    private final TreeMap<Long, Page> pages = new TreeMap<>();
    private SpilledRows file;
    private long endOfSpilled;
    private long end;
    private boolean exhausted;

    private record Page(long end, Supplier<RowBatch> rows, MemoryReservation memory) {}

    RetainedRows(
            Operator input, List<ValueKind> inputKinds, int[] partitionKeys, int[] orderKeys, OperatorContext context) {
        this.input = input;
        this.kinds = new ArrayList<>(inputKinds);
        kinds.addAll(List.of(ValueKind.EXACT, ValueKind.EXACT));
        this.partitionChanges = new KeyChanges(KeyColumns.of(inputKinds, partitionKeys));
        this.orderChanges = new KeyChanges(KeyColumns.of(inputKinds, orderKeys));
        this.context = context;
    }

    int beginsPartitionColumn() {
        return kinds.size() - 2;
    }

    int beginsPeersColumn() {
        return kinds.size() - 1;
    }

    ValueKind kind(int column) {
        return kinds.get(column);
    }

    /** Whether the input has such a row. */
    boolean readTo(long row) {
        while (row >= end && !exhausted) {
            RowBatch batch = input.next();
            exhausted = batch == null;
            if (batch != null) {
                pages.put(end, page(marked(batch)));
                end += batch.size();
            }
        }
        return row < end;
    }

    /** The first row of the batch that holds this one. */
    long startOfBatch(long row) {
        return pages.floorKey(row);
    }

    RowBatch batchAt(long start) {
        context.checkCancelled().run();
        return pages.get(start).rows().get();
    }

    void discardBefore(long row) {
        while (!pages.isEmpty() && pages.firstEntry().getValue().end() <= row) {
            pages.pollFirstEntry().getValue().memory().close();
        }
        if (file != null && endOfSpilled <= row) {
            file.close();
            file = null;
        }
    }

    @Override
    public void close() {
        try (input) {
            discardBefore(end);
        }
    }

    private RowBatch marked(RowBatch batch) {
        long[] partitions = partitionChanges.next(batch);
        long[] peers = orderChanges.next(batch);
        for (int row = 0; row < peers.length; row++) {
            peers[row] |= partitions[row];
        }
        return batch.beside(
                RowBatch.of(batch.size(), new WordColumn(partitions, null, null), new WordColumn(peers, null, null)));
    }

    private Page page(RowBatch batch) {
        var memory = new MemoryReservation(context.memory());
        long pageEnd = end + batch.size();
        if (pages.size() < UNRESERVED_BATCHES) {
            return new Page(pageEnd, () -> batch, memory);
        }
        var copy = new RowBuffer(kinds);
        copy.add(batch);
        RowBatch copied = copy.toBatch();
        if (memory.tryGrowTo(copy.bytes())) {
            return new Page(pageEnd, () -> copied, memory);
        }
        SpilledRows spilled = file == null ? new SpilledRows(kinds, context) : file;
        file = spilled;
        int block = spilled.addBlock(copied);
        endOfSpilled = pageEnd;
        return new Page(pageEnd, () -> spilled.readBlock(block), memory);
    }
}
