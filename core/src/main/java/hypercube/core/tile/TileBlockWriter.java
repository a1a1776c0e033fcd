package hypercube.core.tile;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs rows into blocks.
 *
 * <p>After the header come the masks, the weights and each column. Words are stored as their distance from the least
 * among them, in as few whole bytes as the largest needs. A column with a heap stores lengths so, and then the bytes.
 */
public final class TileBlockWriter {
    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final int HAS_NULLS = 1;
    static final int HAS_HEAP = 2;

    private static final int SHORT_BYTES = 3 * Long.BYTES;

    private byte[] out = new byte[1024];
    private long[] words = new long[0];
    private int length;

    /** Packs the rows {@code picks[from..to)}, which serve the atoms {@code masks[from..to)}. */
    public byte[] write(int tile, ColumnarRows rows, int[] columns, int[] picks, long[] masks, int from, int to) {
        int count = to - from;
        words = words.length < count ? new long[count] : words;
        length = TileBlockHeader.BYTES;

        long commonMask = -1;
        for (int i = 0; i < count; i++) {
            commonMask &= words[i] = masks[from + i];
        }
        pack(count);
        long weight = 0;
        for (int i = 0; i < count; i++) {
            weight += words[i] = rows.weight(picks[from + i]);
        }
        pack(count);

        long nullable = 0;
        int heapBytes = 0;
        for (int i = 0; i < columns.length; i++) {
            WordColumn column = rows.columns()[columns[i]];
            nullable |= column.nulls() == null ? 0 : 1L << i;
            heapBytes += write(column, picks, from, count);
        }
        // Readers load whole words, so the last value needs room behind it.
        byte[] block = Arrays.copyOf(out, length + Long.BYTES);
        Arrays.fill(block, length, block.length, (byte) 0);
        new TileBlockHeader(block.length, tile, count, heapBytes, weight, commonMask, nullable).seal(block);
        return block;
    }

    /** The bits of so many low bytes. */
    static long ones(int width) {
        return width == Long.BYTES ? -1L : (1L << 8 * width) - 1;
    }

    private int write(WordColumn column, int[] picks, int from, int count) {
        reserve(1 + count / 8 + 1);
        out[length++] = (byte) ((column.nulls() == null ? 0 : HAS_NULLS) | (column.heap() == null ? 0 : HAS_HEAP));
        if (column.nulls() != null) {
            Arrays.fill(out, length, length + (count + 7) / 8, (byte) 0);
            for (int i = 0; i < count; i++) {
                out[length + i / 8] |= (byte) (column.isNull(picks[from + i]) ? 1 << i % 8 : 0);
            }
            length += (count + 7) / 8;
        }
        long[] source = column.words();
        long kept = column.heap() == null ? -1L : 0xFFFFFFFFL;
        for (int i = 0; i < count; i++) {
            words[i] = source[picks[from + i]] & kept;
        }
        pack(count);
        return column.heap() == null ? 0 : writeBytes(column, picks, from, count);
    }

    /** Copies a short value as whole words, which is much quicker. What it copies beyond the value is overwritten. */
    private int writeBytes(WordColumn column, int[] picks, int from, int count) {
        long total = 0;
        for (int i = 0; i < count; i++) {
            total += words[i];
        }
        reserve(Math.toIntExact(total + SHORT_BYTES));
        byte[] heap = column.heap();
        byte[] to = out;
        int at = length;
        for (int i = 0; i < count; at += (int) words[i++]) {
            int offset = column.offset(picks[from + i]);
            if (words[i] <= SHORT_BYTES && offset <= heap.length - SHORT_BYTES) {
                for (int done = 0; done < SHORT_BYTES; done += Long.BYTES) {
                    WORD.set(to, at + done, (long) WORD.get(heap, offset + done));
                }
            } else {
                System.arraycopy(heap, offset, to, at, (int) words[i]);
            }
        }
        length = at;
        return (int) total;
    }

    private void pack(int count) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, words[i]);
            most = Math.max(most, words[i]);
        }
        int width = (Long.SIZE - Long.numberOfLeadingZeros(most - least) + 7) / 8;
        reserve(1 + count * width + 2 * Long.BYTES);
        out[length++] = (byte) width;
        WORD.set(out, length, least);
        length += Long.BYTES;
        for (int i = 0; i < count && width > 0; i++) {
            WORD.set(out, length + i * width, words[i] - least);
        }
        length += count * width;
    }

    private void reserve(int bytes) {
        if (length + bytes > out.length) {
            out = Arrays.copyOf(out, Math.max(length + bytes, 2 * out.length));
        }
    }
}
