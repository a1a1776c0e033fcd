package hypercube.core.vector.exchange;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Packs batches into blocks with checksums, and unpacks them. One thread at a time uses it.
 *
 * <p>A run of one string is packed once. Its other rows are packed as empty, and have that column's bit in a last column.
 */
public final class BatchCodec {
    private static final int[] ALL_ROWS = IntStream.range(0, RowBatch.MOST_ROWS).toArray();
    private static final long[] NO_ATOMS = new long[RowBatch.MOST_ROWS];
    private static final int MOST_MERGED_BYTES = 256 << 10;

    /** A block's tile says whether it may be unpacked together with others, which needs its decimals to be words. */
    private static final int MERGEABLE = 0;

    private static final int ALONE = 1;

    private final List<ValueKind> kinds;
    private final int[] stringColumns;
    private final int[] allColumns;
    private final TileBlockWriter writer = new TileBlockWriter();
    private long repeatedBytes;

    public BatchCodec(List<ValueKind> kinds) {
        this.kinds = kinds;
        this.stringColumns = IntStream.range(0, kinds.size())
                .filter(column -> kinds.get(column) == ValueKind.BYTES)
                .limit(Long.SIZE)
                .toArray();
        this.allColumns = IntStream.range(0, kinds.size() + Math.min(1, stringColumns.length))
                .toArray();
    }

    public byte[] encode(RowBatch batch) {
        var columns = new WordColumn[kinds.size()];
        Arrays.setAll(columns, batch::values);
        return encode(columns, ALL_ROWS, batch.size());
    }

    /** The first {@code count} of the picked rows, which must be few enough for a batch. */
    byte[] encode(WordColumn[] columns, int[] picks, int count) {
        int tile = MERGEABLE;
        for (int column = 0; column < columns.length; column++) {
            tile = kinds.get(column) == ValueKind.WIDE_DECIMAL && columns[column].heap() != null ? ALONE : tile;
        }
        if (stringColumns.length == 0) {
            return writer.write(tile, new ColumnarRows(count, columns), allColumns, picks, NO_ATOMS, 0, count);
        }
        var picked = new WordColumn[allColumns.length];
        long[] repeats = new long[count];
        picked[columns.length] = new WordColumn(repeats, null, null);
        for (int column = 0; column < columns.length; column++) {
            picked[column] = new ColumnSource.Flat(columns[column]).gather(picks, 0, count);
        }
        for (int bit = 0; bit < stringColumns.length; bit++) {
            long[] locations = picked[stringColumns[bit]].words();
            for (int row = count - 1; row > 0; row--) {
                if (ShortStrings.repeats(locations[row], locations[row - 1])) {
                    repeatedBytes += (int) locations[row];
                    repeats[row] |= 1L << bit;
                    locations[row] = 0;
                }
            }
        }
        return writer.write(tile, new ColumnarRows(count, picked), allColumns, ALL_ROWS, NO_ATOMS, 0, count);
    }

    /** The bytes of strings that all its blocks so far have left out. */
    long repeatedBytes() {
        return repeatedBytes;
    }

    /** The rows of the blocks in their order. Short blocks are put together. */
    public Iterator<RowBatch> decode(Iterator<byte[]> blocks) {
        return new Iterator<>() {
            private TileBlock pending;

            @Override
            public boolean hasNext() {
                if (pending == null && blocks.hasNext()) {
                    pending = TileBlock.of(blocks.next(), 0);
                }
                return pending != null;
            }

            @Override
            public RowBatch next() {
                var merged = new ArrayList<TileBlock>();
                int rows = 0;
                long bytes = 0;
                while (hasNext() && (merged.isEmpty() || fits(merged.get(0).header(), rows, bytes, pending.header()))) {
                    rows += pending.header().rows();
                    bytes += pending.header().length();
                    merged.add(pending);
                    pending = null;
                }
                return withRepeats(
                        rows, TileBlockReader.read(merged, allColumns, 0).columns());
            }
        };
    }

    private RowBatch withRepeats(int rows, WordColumn[] columns) {
        for (int bit = 0; bit < stringColumns.length; bit++) {
            long[] repeats = columns[kinds.size()].words();
            long[] locations = columns[stringColumns[bit]].words();
            for (int row = 1; row < rows; row++) {
                locations[row] ^= (locations[row] ^ locations[row - 1]) & -(repeats[row] >>> bit & 1);
            }
        }
        return RowBatch.of(rows, Arrays.copyOf(columns, kinds.size()));
    }

    private static boolean fits(TileBlockHeader first, int rows, long bytes, TileBlockHeader next) {
        return first.tile() == MERGEABLE
                && next.tile() == MERGEABLE
                && rows + next.rows() <= RowBatch.MOST_ROWS
                && bytes + next.length() <= MOST_MERGED_BYTES;
    }
}
