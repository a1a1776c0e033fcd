package hypercube.core.tile;

import java.nio.ByteBuffer;

/**
 * Reads some rows of block after block. It unpacks only the words that it is asked for, always into the same array,
 * which is the caller's until the next call.
 */
public class BlockCursor {
    /** In place of an atom, picks the rows of all. */
    public static final int EVERY_ATOM = -1;

    private static final int MASKS = 0;
    private static final int WEIGHTS = 1;
    private static final int COLUMNS = 2;

    final int[] columns;
    TileBlockHeader header;
    byte[] in;

    private int end;
    /** Where the block has its masks, its weights, and each column's words. */
    private final int[] wordsAt;
    /** By column, where its nulls and its bytes are, or -1. */
    private final int[] nullsAt;

    private final int[] heapAt;
    /** By column, the bytes of wide values in the columns before it. */
    private final int[] heapBefore;

    /** The block's rows that are still wanted. */
    private int[] picks = {};

    private int count;
    private long[] words = {};

    public BlockCursor(int[] columns) {
        this.columns = columns;
        this.wordsAt = new int[COLUMNS + columns.length];
        this.nullsAt = new int[columns.length];
        this.heapAt = new int[columns.length];
        this.heapBefore = new int[columns.length + 1];
    }

    /** Turns to a block, and picks the rows that serve the atom. */
    public void open(TileBlock block, int atom) {
        ByteBuffer bytes = block.bytes().get();
        header = block.header();
        in = bytes.array();
        count = header.rows();
        if (picks.length < count) {
            picks = new int[count];
            words = new long[count];
        }
        for (int row = 0; row < count; row++) {
            picks[row] = row;
        }
        locate(bytes.position());
        if (atom != EVERY_ATOM && (header.commonMask() >>> atom & 1) == 0) {
            long[] masks = unpack(wordsAt[MASKS]);
            for (int i = 0; i < count; i++) {
                masks[i] = ~masks[i] >>> atom & 1;
            }
            keepZeros(masks);
        }
    }

    public int picked() {
        return count;
    }

    /** Drops the picked rows whose verdict is not 0. */
    public void keepZeros(long[] verdicts) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            picks[kept] = picks[i];
            kept += (int) (~(verdicts[i] | -verdicts[i]) >>> 63);
        }
        count = kept;
    }

    /** The words of the picked rows, or the lengths of wide values. */
    public long[] words(int column) {
        return unpack(wordsAt[COLUMNS + place(column)]);
    }

    public long[] weights() {
        return unpack(wordsAt[WEIGHTS]);
    }

    /** 1 for a null, and 0 for a value. */
    public long[] nulls(int column) {
        int at = nullsAt[place(column)];
        for (int i = 0; i < count; i++) {
            words[i] = at < 0 ? 0 : in[at + picks[i] / 8] >> picks[i] % 8 & 1;
        }
        return words;
    }

    /** Where each wide value begins, if the block's are {@link #copyHeap copied} to this place. */
    public long[] offsets(int column, int heapStart) {
        return offsetsFrom(column, heapStart + heapBefore[place(column)]);
    }

    /** The first bytes of each wide value. Those beyond its end are arbitrary. */
    public long[] leadingBytes(int column, int width) {
        long[] starts = startsInBlock(column);
        long kept = TileBlockWriter.ones(width);
        for (int i = 0; i < count; i++) {
            starts[i] = (long) TileBlockWriter.WORD.get(in, (int) starts[i]) & kept;
        }
        return starts;
    }

    /** For each row, a word that depends on its value alone. */
    public long[] digests(int column) {
        if (!hasHeap(column)) {
            return words(column);
        }
        int lengths = wordsAt[COLUMNS + place(column)];
        long[] starts = startsInBlock(column);
        for (int i = 0; i < count; i++) {
            starts[i] = WordColumn.digest(in, (int) starts[i], (int) word(lengths, picks[i]));
        }
        return starts;
    }

    /** Copies the wide values of all rows and columns. */
    void copyHeap(byte[] heap, int heapStart) {
        for (int place = 0; place < columns.length; place++) {
            if (heapAt[place] >= 0) {
                int bytes = heapBefore[place + 1] - heapBefore[place];
                System.arraycopy(in, heapAt[place], heap, heapStart + heapBefore[place], bytes);
            }
        }
    }

    boolean hasNulls(int column) {
        return nullsAt[place(column)] >= 0;
    }

    boolean hasHeap(int column) {
        return heapAt[place(column)] >= 0;
    }

    long[] startsInBlock(int column) {
        return offsetsFrom(column, Math.max(0, heapAt[place(column)]));
    }

    private long[] offsetsFrom(int column, int first) {
        int lengths = wordsAt[COLUMNS + place(column)];
        long offset = first;
        for (int i = 0, passed = 0; i < count; i++) {
            for (; passed < picks[i]; passed++) {
                offset += word(lengths, passed);
            }
            words[i] = offset;
        }
        return words;
    }

    private int place(int column) {
        int place = 0;
        while (columns[place] != column) {
            place++;
        }
        return place;
    }

    private void locate(int start) {
        end = start + header.length() - Long.BYTES;
        int at = wordsAt[MASKS] = start + TileBlockHeader.BYTES;
        at = wordsAt[WEIGHTS] = after(at);
        at = after(at);
        for (int place = 0; place < columns.length; place++) {
            int flags = in[at++];
            nullsAt[place] = (flags & TileBlockWriter.HAS_NULLS) == 0 ? -1 : at;
            int lengths = wordsAt[COLUMNS + place] = nullsAt[place] < 0 ? at : at + (header.rows() + 7) / 8;
            int bytesAt = at = after(lengths);
            heapAt[place] = (flags & TileBlockWriter.HAS_HEAP) == 0 ? -1 : at;
            for (int row = 0; heapAt[place] >= 0 && row < header.rows(); row++) {
                long length = word(lengths, row);
                confirm(0 <= length && length <= end - at);
                at += (int) length;
            }
            heapBefore[place + 1] = heapBefore[place] + at - bytesAt;
        }
        confirm(at == end && heapBefore[columns.length] == header.heapBytes());
    }

    private void confirm(boolean sound) {
        if (!sound) {
            throw new CorruptBlockException("A block does not hold what its header says: " + header);
        }
    }

    private int after(int at) {
        confirm(at < end && 0 <= in[at] && in[at] <= Long.BYTES);
        int after = at + 1 + Long.BYTES + header.rows() * in[at];
        confirm(after <= end);
        return after;
    }

    private long[] unpack(int at) {
        int width = in[at];
        long least = (long) TileBlockWriter.WORD.get(in, at + 1);
        long kept = TileBlockWriter.ones(width);
        int start = at + 1 + Long.BYTES;
        if (count == header.rows()) {
            for (int i = 0; i < count; i++, start += width) {
                words[i] = least + ((long) TileBlockWriter.WORD.get(in, start) & kept);
            }
            return words;
        }
        for (int i = 0; i < count; i++) {
            words[i] = least + ((long) TileBlockWriter.WORD.get(in, start + picks[i] * width) & kept);
        }
        return words;
    }

    private long word(int at, int row) {
        long distance = (long) TileBlockWriter.WORD.get(in, at + 1 + Long.BYTES + row * in[at]);
        return (long) TileBlockWriter.WORD.get(in, at + 1) + (distance & TileBlockWriter.ones(in[at]));
    }
}
