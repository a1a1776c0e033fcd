package hypercube.core.tile;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Collects some rows of block after block. It unpacks only the words that it is asked for. */
public final class RowGatherer {
    private static final int MASKS = 0;
    private static final int WEIGHTS = 1;
    private static final int COLUMNS = 2;

    private final int[] columns;
    private final WordColumnBuilder[] builders;
    private WordColumnBuilder weights;
    private int size;

    private TileBlockHeader header;
    private byte[] in;
    private int end;
    /** Where the block has its masks, its weights, and each column's words. */
    private final int[] wordsAt;
    /** By column, where its nulls and its bytes are, or -1. */
    private final int[] nullsAt;

    private final int[] heapAt;

    /** The block's rows that are still wanted. */
    private int[] picks = {};

    private int count;
    private long[] words = {};

    public RowGatherer(int[] columns) {
        this.columns = columns;
        this.builders = new WordColumnBuilder[columns.length];
        Arrays.setAll(builders, column -> new WordColumnBuilder(0));
        this.wordsAt = new int[COLUMNS + columns.length];
        this.nullsAt = new int[columns.length];
        this.heapAt = new int[columns.length];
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
        if ((header.commonMask() >>> atom & 1) == 0) {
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

    /** The words of the picked rows, or the lengths of wide values. The array is the caller's until the next call. */
    public long[] words(int column) {
        int place = 0;
        while (columns[place] != column) {
            place++;
        }
        return unpack(wordsAt[COLUMNS + place]);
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

    /** Adds the picked rows to those that it has. */
    public void take() {
        if (weights == null && header.weight() != header.rows()) {
            weights = new WordColumnBuilder(size);
            for (int row = 0; row < size; row++) {
                weights.add(1);
            }
        }
        if (weights != null) {
            weights.addAll(unpack(wordsAt[WEIGHTS]), count);
        }
        for (int place = 0; place < columns.length; place++) {
            if (nullsAt[place] < 0 && heapAt[place] < 0) {
                builders[place].addAll(unpack(wordsAt[COLUMNS + place]), count);
            } else {
                takeOneByOne(place);
            }
        }
        size += count;
    }

    /** How many rows it has taken. */
    public int size() {
        return size;
    }

    public long heapBytes() {
        long bytes = 0;
        for (WordColumnBuilder builder : builders) {
            bytes += builder.heapBytes();
        }
        return bytes;
    }

    /** The rows that it has taken. The gatherer must not be used afterwards. */
    public ColumnarRows rows() {
        var built = new WordColumn[Arrays.stream(columns).max().orElse(-1) + 1];
        for (int place = 0; place < columns.length; place++) {
            built[columns[place]] = builders[place].build();
            builders[place] = null;
        }
        return new ColumnarRows(
                size, built, null, weights == null ? null : weights.build().words());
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
            at = after(lengths);
            heapAt[place] = (flags & TileBlockWriter.HAS_HEAP) == 0 ? -1 : at;
            for (int row = 0; heapAt[place] >= 0 && row < header.rows(); row++) {
                long length = word(lengths, row);
                confirm(0 <= length && length <= end - at);
                at += (int) length;
            }
        }
        confirm(at == end);
    }

    private void confirm(boolean sound) {
        if (!sound) {
            throw new CorruptBlockException("A block does not hold what its header says: " + header);
        }
    }

    private void takeOneByOne(int place) {
        int at = wordsAt[COLUMNS + place];
        int offset = heapAt[place];
        for (int i = 0, passed = 0; i < count; i++) {
            int row = picks[i];
            for (; offset >= 0 && passed < row; passed++) {
                offset += (int) word(at, passed);
            }
            if (nullsAt[place] >= 0 && (in[nullsAt[place] + row / 8] >> row % 8 & 1) != 0) {
                builders[place].addNull();
            } else if (offset >= 0) {
                builders[place].add(in, offset, (int) word(at, row));
            } else {
                builders[place].add(word(at, row));
            }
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
        for (int i = 0, start = at + 1 + Long.BYTES; i < count; i++) {
            words[i] = least + ((long) TileBlockWriter.WORD.get(in, start + picks[i] * width) & kept);
        }
        return words;
    }

    private long word(int at, int row) {
        long distance = (long) TileBlockWriter.WORD.get(in, at + 1 + Long.BYTES + row * in[at]);
        return (long) TileBlockWriter.WORD.get(in, at + 1) + (distance & TileBlockWriter.ones(in[at]));
    }
}
