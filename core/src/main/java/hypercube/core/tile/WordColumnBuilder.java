package hypercube.core.tile;

import java.util.Arrays;

/** Collects the values of one column. */
public final class WordColumnBuilder {
    /** The longest array that a JVM will make. */
    public static final int MAX_HEAP_BYTES = Integer.MAX_VALUE - 8;

    private long[] words;
    private boolean[] nulls;
    private byte[] heap;
    private int size;
    private int heapBytes;

    public WordColumnBuilder(int capacity) {
        words = new long[capacity];
    }

    public void add(long word) {
        if (size == words.length) {
            reserve(Math.max(16, 2 * size));
        }
        words[size++] = word;
    }

    void addAll(long[] more, int count) {
        if (size + count > words.length) {
            reserve(Math.max(size + count, 2 * size));
        }
        System.arraycopy(more, 0, words, size, count);
        size += count;
    }

    /** The first {@code count} values. */
    public void addAll(WordColumn values, int count) {
        if (values.heap() == null && values.nulls() == null) {
            addAll(values.words(), count);
            return;
        }
        for (int row = 0; row < count; row++) {
            add(values, row);
        }
    }

    public void add(WordColumn values, int row) {
        if (values.isNull(row)) {
            addNull();
        } else if (values.heap() == null) {
            add(values.words()[row]);
        } else {
            add(values.heap(), values.offset(row), values.length(row));
        }
    }

    public void addNull() {
        add(0);
        if (nulls == null) {
            nulls = new boolean[words.length];
        }
        nulls[size - 1] = true;
    }

    public void add(byte[] bytes, int offset, int length) {
        int needed = Math.addExact(heapBytes, length);
        if (heap == null) {
            heap = new byte[Math.max(needed, 64)];
        } else if (needed > heap.length) {
            heap = Arrays.copyOf(heap, Math.max(needed, (int) Math.min(MAX_HEAP_BYTES, 2L * heap.length)));
        }
        ShortStrings.copy(bytes, offset, heap, heapBytes, length);
        add(WordColumn.locate(heapBytes, length));
        heapBytes = needed;
    }

    /** Makes room for this many rows in all. */
    public void reserve(int capacity) {
        if (capacity > words.length) {
            words = Arrays.copyOf(words, capacity);
            nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
        }
    }

    public int heapBytes() {
        return heapBytes;
    }

    public WordColumn build() {
        return new WordColumn(
                size == words.length ? words : Arrays.copyOf(words, size),
                nulls == null ? null : Arrays.copyOf(nulls, size),
                heap == null ? null : Arrays.copyOf(heap, heapBytes));
    }
}
