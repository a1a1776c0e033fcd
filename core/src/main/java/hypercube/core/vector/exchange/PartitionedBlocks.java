package hypercube.core.vector.exchange;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.spill.MemoryReservation;
import hypercube.core.vector.spill.RowBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Splits batches into blocks, each of which has rows of one partition in the order in which they came. It collects enough
 * rows to give each partition a block of a useful size, or as many as its memory allows.
 */
public final class PartitionedBlocks implements Iterator<PartitionedBlocks.Block>, AutoCloseable {
    /** Rows are picked from the collected columns at random, so each should stay in the cache. */
    private static final int MOST_COLLECTED_ROWS = 1 << 16;

    private static final int MOST_COLLECTED_BYTES = 16 << 20;

    /** @param repeatedBytes what its strings take beyond its heap, if each row has its own */
    public record Block(int partition, int rows, long repeatedBytes, byte[] bytes) {}

    private final Iterator<RowBatch> input;
    private final List<ValueKind> kinds;
    private final VectorExpression partitionOf;
    private final int partitions;
    private final OperatorContext context;
    private final MemoryReservation memory;
    private final BatchCodec codec;
    private final int[] picks = new int[RowBatch.MOST_ROWS];

    private WordColumn[] collected;
    private int[] partitionOfRow = {};

    /** The collected rows by partition, of which the first {@code given} are in blocks already. */
    private int[] order = {};

    private int given;

    public PartitionedBlocks(
            Iterator<RowBatch> input,
            List<ValueKind> kinds,
            VectorExpression partitionOf,
            int partitions,
            OperatorContext context) {
        this.input = input;
        this.kinds = kinds;
        this.partitionOf = partitionOf;
        this.partitions = partitions;
        this.context = context;
        this.memory = new MemoryReservation(context.memory());
        this.codec = new BatchCodec(kinds);
    }

    @Override
    public boolean hasNext() {
        if (given == order.length) {
            collect();
        }
        return given < order.length;
    }

    @Override
    public Block next() {
        context.checkCancelled().run();
        hasNext();
        int partition = partitionOfRow[order[given]];
        int count = 0;
        while (count < picks.length && given < order.length && partitionOfRow[order[given]] == partition) {
            picks[count++] = order[given++];
        }
        long repeatedBefore = codec.repeatedBytes();
        byte[] bytes = codec.encode(collected, picks, count);
        return new Block(partition, count, codec.repeatedBytes() - repeatedBefore, bytes);
    }

    @Override
    public void close() {
        collected = null;
        memory.close();
    }

    private void collect() {
        close();
        var rows = new RowBuffer(kinds);
        int[] ends = new int[partitions + 1];
        while (hasRoom(rows) && input.hasNext()) {
            RowBatch batch = input.next();
            long[] places = partitionOf.evaluate(batch).words();
            int first = rows.size();
            if (partitionOfRow.length < first + batch.size()) {
                partitionOfRow = Arrays.copyOf(partitionOfRow, 2 * (first + batch.size()));
            }
            for (int row = 0; row < batch.size(); row++) {
                partitionOfRow[first + row] = (int) places[row];
                ends[(int) places[row] + 1]++;
            }
            rows.add(batch);
        }
        for (int partition = 0; partition < partitions; partition++) {
            ends[partition + 1] += ends[partition];
        }
        order = new int[rows.size()];
        given = 0;
        for (int row = 0; row < order.length; row++) {
            order[ends[partitionOfRow[row]]++] = row;
        }
        collected = new WordColumn[kinds.size()];
        Arrays.setAll(collected, column -> rows.column(column).view());
    }

    private boolean hasRoom(RowBuffer rows) {
        long bytes = rows.bytesAfter(RowBatch.MOST_ROWS);
        return rows.size() == 0
                || rows.size() + RowBatch.MOST_ROWS <= Math.min(MOST_COLLECTED_ROWS, 2L * partitions * picks.length)
                        && bytes <= MOST_COLLECTED_BYTES
                        && (bytes <= MemoryReservation.UNRESERVED_BYTES || memory.tryGrowTo(bytes));
    }
}
