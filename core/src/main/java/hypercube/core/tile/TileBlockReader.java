package hypercube.core.tile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Unpacks the blocks that {@link TileBlockWriter} made. */
public final class TileBlockReader {
    private final TileBlockHeader header;
    private final byte[] in;
    private final int end;
    private final int rows;
    private final int firstRow;
    private int at;

    private TileBlockReader(TileBlock block, int firstRow) {
        ByteBuffer bytes = block.bytes().get();
        this.header = block.header();
        this.in = bytes.array();
        this.end = bytes.position() + header.length() - Long.BYTES;
        this.at = bytes.position() + TileBlockHeader.BYTES;
        this.rows = header.rows();
        this.firstRow = firstRow;
    }

    /** The rows of all these blocks, which hold the given columns for the given atoms. */
    public static ColumnarRows read(List<TileBlock> blocks, int[] columns, long atoms) {
        return read(blocks, columns, atoms, ParallelLoop.UNCANCELLABLE);
    }

    /** The same for so many blocks that the work may have to be cancelled. */
    public static ColumnarRows read(List<TileBlock> blocks, int[] columns, long atoms, ParallelLoop cores) {
        int[] firstRows = new int[blocks.size() + 1];
        int[] firstBytes = new int[blocks.size() + 1];
        long commonMask = atoms;
        long nullable = 0;
        boolean weighted = false;
        for (int i = 0; i < blocks.size(); i++) {
            TileBlockHeader header = blocks.get(i).header();
            firstRows[i + 1] = Math.addExact(firstRows[i], header.rows());
            firstBytes[i + 1] = Math.addExact(firstBytes[i], header.heapBytes());
            commonMask &= header.commonMask();
            nullable |= header.nullable();
            weighted |= header.weight() != header.rows();
        }
        int size = firstRows[blocks.size()];
        long[] masks = commonMask == atoms ? null : new long[size];
        long[] weights = weighted ? new long[size] : null;
        byte[] heap = new byte[firstBytes[blocks.size()]];
        long[][] words = new long[columns.length][];
        cores.each(columns.length, size, i -> words[i] = new long[size]);
        boolean[][] nulls = new boolean[columns.length][];
        for (int i = 0; i < columns.length; i++) {
            nulls[i] = (nullable >>> i & 1) == 0 ? null : new boolean[size];
        }
        boolean[] heaped = new boolean[columns.length];

        cores.each(blocks.size(), size, block -> {
            try {
                var reader = new TileBlockReader(blocks.get(block), firstRows[block]);
                reader.unpack(masks);
                reader.unpack(weights);
                int heapAt = firstBytes[block];
                for (int i = 0; i < columns.length; i++) {
                    if (reader.column(words[i], nulls[i])) {
                        heaped[i] = true;
                        heapAt = reader.bytes(words[i], heap, heapAt, firstBytes[block + 1]);
                    }
                }
                reader.confirm(weights, heapAt - firstBytes[block]);
            } catch (IndexOutOfBoundsException overrun) {
                throw new CorruptBlockException("A block does not hold what its header says: " + overrun.getMessage());
            }
        });

        var decoded = new WordColumn[Arrays.stream(columns).max().orElse(-1) + 1];
        for (int i = 0; i < columns.length; i++) {
            decoded[columns[i]] = new WordColumn(words[i], nulls[i], heaped[i] ? heap : null);
        }
        return new ColumnarRows(size, decoded, masks, weights);
    }

    /** Returns whether the words are lengths, with the bytes to follow. */
    private boolean column(long[] words, boolean[] nulls) {
        int flags = in[at++];
        if ((flags & TileBlockWriter.HAS_NULLS) != 0) {
            if (nulls == null) {
                throw new CorruptBlockException("A block has nulls that its header does not announce");
            }
            for (int i = 0; i < rows; i++) {
                nulls[firstRow + i] = (in[at + i / 8] >> i % 8 & 1) != 0;
            }
            at += (rows + 7) / 8;
        }
        unpack(words);
        return (flags & TileBlockWriter.HAS_HEAP) != 0;
    }

    private int bytes(long[] words, byte[] heap, int heapStart, int heapEnd) {
        int heapAt = heapStart;
        for (int row = firstRow; row < firstRow + rows; row++) {
            if (words[row] < 0 || words[row] > heapEnd - heapAt) {
                throw new CorruptBlockException("A block has a value of %d bytes: %s".formatted(words[row], header));
            }
            int length = (int) words[row];
            words[row] = WordColumn.locate(heapAt, length);
            heapAt += length;
        }
        System.arraycopy(in, at, heap, heapStart, heapAt - heapStart);
        at += heapAt - heapStart;
        return heapAt;
    }

    /** A right checksum shows only that a block is as it was written, and not that it was read as it was meant. */
    private void confirm(long[] weights, int heapBytes) {
        long weight = weights == null
                ? rows
                : Arrays.stream(weights, firstRow, firstRow + rows).sum();
        if (at != end || weight != header.weight() || heapBytes != header.heapBytes()) {
            throw new CorruptBlockException("A block does not hold what its header says: " + header);
        }
    }

    /** Skips the words if {@code words} is null. */
    private void unpack(long[] words) {
        int width = in[at];
        long least = (long) TileBlockWriter.WORD.get(in, at + 1);
        int start = at + 1 + Long.BYTES;
        long kept = TileBlockWriter.ones(width);
        for (int i = 0; i < rows && words != null; i++) {
            words[firstRow + i] = least + ((long) TileBlockWriter.WORD.get(in, start + i * width) & kept);
        }
        at = start + rows * width;
    }
}
