package hypercube.core.vector.spill;

import hypercube.core.shuffle.SpillFile;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows in a scratch file, in the order in which they came. The file is made when the first block is written, and each
 * block is checked against its checksum when it is read. Up to one batch of rows waits in memory, unreserved.
 */
public final class SpilledRows implements AutoCloseable {
    private static final int[] ALL_ROWS = IntStream.range(0, RowBatch.MOST_ROWS).toArray();
    private static final long[] NO_ATOMS = new long[RowBatch.MOST_ROWS];
    private static final long MOST_WAITING_BYTES = 256 << 10;

    private final List<ValueKind> kinds;
    private final int[] allColumns;
    private final OperatorContext context;
    private final List<TileBlock> blocks = new ArrayList<>();
    private RowBuffer waiting;
    private SpillFile file;
    private long size;

    public SpilledRows(List<ValueKind> kinds, OperatorContext context) {
        this.kinds = kinds;
        this.allColumns = IntStream.range(0, kinds.size()).toArray();
        this.context = context;
        this.waiting = new RowBuffer(kinds);
    }

    public void add(RowBatch batch) {
        addPicked(batch, ALL_ROWS, batch.size());
    }

    /** Adds every row that the operator has left, and closes it. */
    public void drain(Operator rows) {
        try (rows) {
            for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
                add(batch);
            }
        }
        finish();
    }

    /** Adds the first {@code count} of these rows. */
    public void addPicked(RowBatch batch, int[] rows, int count) {
        if (waiting.size() + count > RowBatch.MOST_ROWS) {
            flush();
        }
        waiting.addPicked(batch, rows, count);
        size += count;
        if (waiting.bytes() > MOST_WAITING_BYTES) {
            flush();
        }
    }

    /** Adds the rows as a block of their own, and returns its number for {@link #readBlock}. */
    public int addBlock(RowBatch batch) {
        flush();
        add(batch);
        flush();
        return blocks.size() - 1;
    }

    /** Writes the rows that wait, and gives the file's handles back until it is used again. */
    public synchronized void finish() {
        flush();
        if (file != null) {
            file.rest();
        }
    }

    /** How many rows have been added. */
    public long size() {
        return size;
    }

    public RowBatch readBlock(int block) {
        context.checkCancelled().run();
        ColumnarRows rows = TileBlockReader.read(List.of(blocks.get(block)), allColumns, 0);
        return RowBatch.of(rows.size(), rows.columns());
    }

    /** All the rows. Once nothing more is added, any number of threads may read. Closing a reader leaves the file. */
    public Operator read() {
        return reader(() -> {});
    }

    /** All the rows, for the last time: closing the reader deletes the file. */
    public Operator readAndDelete() {
        return reader(this::close);
    }

    /** Deletes the file. */
    @Override
    public void close() {
        waiting = new RowBuffer(kinds);
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private Operator reader(Runnable onClose) {
        finish();
        return new Operator() {
            private int nextBlock;

            @Override
            public RowBatch next() {
                return nextBlock < blocks.size() ? readBlock(nextBlock++) : null;
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }

    private void flush() {
        int count = waiting.size();
        if (count == 0) {
            return;
        }
        context.checkCancelled().run();
        var columns = new WordColumn[allColumns.length];
        Arrays.setAll(columns, column -> waiting.column(column).view());
        byte[] block = new TileBlockWriter()
                .write(0, new ColumnarRows(count, columns), allColumns, ALL_ROWS, NO_ATOMS, 0, count);
        file = file == null ? new SpillFile(context.scratchFiles().get()) : file;
        blocks.add(file.block(TileBlockHeader.read(block, 0), file.append(block)));
        waiting = new RowBuffer(kinds);
    }
}
