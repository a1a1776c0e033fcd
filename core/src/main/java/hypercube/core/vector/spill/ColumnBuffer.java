package hypercube.core.vector.spill;

import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.vector.ValueKind;
import java.math.BigInteger;
import java.util.Arrays;

/** A column that grows by copies of other columns' values, and can be read meanwhile. What it holds never changes. */
public final class ColumnBuffer {
    /** Half of what an array can hold, which leaves room for the batch that crosses the line. */
    private static final int FULL_LENGTH = 1 << 30;

    private final ValueKind kind;
    private long[] words = {};
    private boolean[] nulls;
    private byte[] heap;
    private int size;
    private int heapBytes;
    private WordColumn view = new WordColumn(words, null, null);

    public ColumnBuffer(ValueKind kind) {
        this.kind = kind;
    }

    public int size() {
        return size;
    }

    /** The values so far, without a copy. Its arrays may be longer than {@link #size}. */
    public WordColumn view() {
        return view;
    }

    /** The values so far, in arrays that are exactly as long. */
    public WordColumn toColumn() {
        return size == words.length
                ? view
                : new WordColumn(Arrays.copyOf(words, size), nulls == null ? null : Arrays.copyOf(nulls, size), heap);
    }

    public long bytes() {
        return bytesAfter(0);
    }

    /** Its memory once it has grown for so many more values, if they are as long as those so far. */
    public long bytesAfter(int moreValues) {
        long moreBytes = (long) heapBytes * moreValues / Math.max(1, size);
        long wordBytes =
                lengthFor(words.length, (long) size + moreValues) * (nulls == null ? Long.BYTES : Long.BYTES + 1);
        return wordBytes + (heap == null ? 0 : lengthFor(heap.length, heapBytes + moreBytes));
    }

    /** Whether its arrays are near the longest that Java allows, so that its holder must spill as if refused. */
    public boolean isFull() {
        return Math.max(size, heapBytes) >= FULL_LENGTH;
    }

    /** Appends the first {@code count} values. */
    public void addAll(WordColumn values, int count) {
        makeRoom(count);
        if ((kind != ValueKind.WIDE_DECIMAL || heap != null) && values.heap() != null) {
            addStrings(values, null, count);
            return;
        }
        if (heap != null || values.heap() != null) {
            for (int row = 0; row < count; row++) {
                add(values, row);
            }
            return;
        }
        System.arraycopy(values.words(), 0, words, size, count);
        if (values.nulls() != null) {
            System.arraycopy(values.nulls(), 0, nulls(), size, count);
        }
        size += count;
    }

    /** Appends the values of the first {@code count} of these rows. */
    public void addPicked(WordColumn values, int[] rows, int count) {
        makeRoom(count);
        if ((kind != ValueKind.WIDE_DECIMAL || heap != null) && values.heap() != null) {
            addStrings(values, rows, count);
            return;
        }
        if (heap != null || values.heap() != null) {
            for (int i = 0; i < count; i++) {
                add(values, rows[i]);
            }
            return;
        }
        long[] from = values.words();
        for (int i = 0; i < count; i++) {
            words[size + i] = from[rows[i]];
        }
        if (values.nulls() != null) {
            boolean[] missing = nulls();
            for (int i = 0; i < count; i++) {
                missing[size + i] = values.nulls()[rows[i]];
            }
        }
        size += count;
    }

    public void add(WordColumn values, int row) {
        if (values.isNull(row)) {
            addNull();
        } else if (values.heap() == null) {
            addWord(values.words()[row]);
        } else {
            addBytes(values.heap(), values.offset(row), values.length(row));
        }
    }

    public void addNull() {
        makeRoom(1);
        nulls()[size++] = true;
    }

    public void addWord(long word) {
        if (heap != null) {
            byte[] bytes = BigInteger.valueOf(word).toByteArray();
            addBytes(bytes, 0, bytes.length);
            return;
        }
        makeRoom(1);
        words[size++] = word;
    }

    public void addBytes(byte[] bytes, int offset, int length) {
        makeRoom(1);
        if (heap == null) {
            startHeap();
        }
        words[size++] = store(bytes, offset, length);
    }

    /** Lets so many more values in without growing again. */
    public void makeRoom(int count) {
        if (count > words.length - size) {
            int capacity = Math.toIntExact(lengthFor(words.length, (long) size + count));
            words = Arrays.copyOf(words, capacity);
            nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
            view = new WordColumn(words, nulls, heap);
        }
    }

    /**
     * A run of one string stays one, so that those who read it need not compare its bytes.
     *
     * @param rows null for the first {@code count}
     */
    private void addStrings(WordColumn values, int[] rows, int count) {
        long[] locations = values.words();
        boolean[] missing = values.nulls() == null ? null : nulls();
        if (rows == null) {
            ShortStrings.prefetch(values, count, words, size);
        }
        long total = 0;
        for (int i = 0; i < count; i++) {
            int row = rows == null ? i : rows[i];
            words[size + i] = locations[row];
            total += (int) locations[row];
            if (missing != null) {
                missing[size + i] = values.nulls()[row];
            }
        }
        if (heap == null) {
            startHeap();
        }
        makeHeapRoom(total);
        long last = 0;
        for (int end = size + count; size < end; size++) {
            long location = words[size];
            int length = (int) location;
            if (ShortStrings.repeats(location, last)) {
                words[size] = words[size - 1];
                continue;
            }
            last = location;
            ShortStrings.copy(values.heap(), (int) (location >>> Integer.SIZE), heap, heapBytes, length);
            words[size] = length == 0 ? 0 : WordColumn.locate(heapBytes, length);
            heapBytes += length;
        }
    }

    private void makeHeapRoom(long bytes) {
        if (bytes > heap.length - heapBytes) {
            heap = Arrays.copyOf(heap, Math.toIntExact(lengthFor(heap.length, heapBytes + bytes)));
            view = new WordColumn(words, nulls, heap);
        }
    }

    /** The decimals that were words until now move to the heap. Earlier views keep the words that they had. */
    private void startHeap() {
        heap = new byte[64];
        if (kind == ValueKind.WIDE_DECIMAL) {
            words = words.clone();
            for (int row = 0; row < size; row++) {
                byte[] bytes = BigInteger.valueOf(words[row]).toByteArray();
                words[row] = view.isNull(row) ? 0 : store(bytes, 0, bytes.length);
            }
        }
        view = new WordColumn(words, nulls, heap);
    }

    private long store(byte[] bytes, int offset, int length) {
        makeHeapRoom(length);
        System.arraycopy(bytes, offset, heap, heapBytes, length);
        heapBytes += length;
        return WordColumn.locate(heapBytes - length, length);
    }

    private boolean[] nulls() {
        if (nulls == null) {
            nulls = new boolean[words.length];
            view = new WordColumn(words, nulls, heap);
        }
        return nulls;
    }

    private static long lengthFor(int length, long needed) {
        return needed <= length ? length : Math.max(needed, Math.min(WordColumnBuilder.MAX_HEAP_BYTES, 2L * length));
    }
}
