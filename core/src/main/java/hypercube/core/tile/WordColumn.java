package hypercube.core.tile;

import java.io.Serializable;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * One word for each row. A value too wide for a word lies in the heap, and its word says where. A null's word is 0, but
 * beside a heap only its length need be, so it may have the same word as an empty string.
 */
public final class WordColumn implements Serializable {
    private static final long serialVersionUID = 1;
    private static final long NULL_DIGEST = 0xD6E8FEB86659FD93L;

    private final long[] words;
    private final boolean[] nulls;
    private final byte[] heap;
    private transient volatile Remembered remembered;

    private record Remembered(Object question, Object answer) {}

    /** {@code nulls} is null if there are none, and {@code heap} if the words are the values. */
    public WordColumn(long[] words, boolean[] nulls, byte[] heap) {
        this.words = words;
        this.nulls = nulls;
        this.heap = heap;
    }

    public long[] words() {
        return words;
    }

    public boolean[] nulls() {
        return nulls;
    }

    public byte[] heap() {
        return heap;
    }

    public boolean isNull(int row) {
        return nulls != null && nulls[row];
    }

    public int offset(int row) {
        return (int) (words[row] >>> 32);
    }

    public int length(int row) {
        return (int) words[row];
    }

    public static long locate(int offset, int length) {
        return (long) offset << 32 | length;
    }

    /** A column that many queries read keeps the latest answer about the whole of it. */
    @SuppressWarnings("unchecked")
    public <T> T remember(Object question, Supplier<T> answer) {
        Remembered known = remembered;
        if (known == null || !known.question.equals(question)) {
            known = new Remembered(question, answer.get());
            remembered = known;
        }
        return (T) known.answer;
    }

    public long digest(int row) {
        if (isNull(row)) {
            return NULL_DIGEST;
        }
        if (heap == null) {
            return words[row];
        }
        return digest(heap, offset(row), length(row));
    }

    public static long digest(byte[] heap, int offset, int length) {
        long digest = length;
        for (int at = offset; at < offset + length; at++) {
            digest = (digest + heap[at]) * 0x9E3779B97F4A7C15L ^ digest >>> 29;
        }
        return digest;
    }

    public boolean same(int row, int other) {
        if (isNull(row) != isNull(other)) {
            return false;
        }
        if (heap == null) {
            return words[row] == words[other];
        }
        return Arrays.equals(
                heap, offset(row), offset(row) + length(row), heap, offset(other), offset(other) + length(other));
    }

    /** The first {@code count} of these rows, with a heap of their own. */
    public WordColumn gather(int[] rows, int count) {
        var builder = new WordColumnBuilder(count);
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (isNull(row)) {
                builder.addNull();
            } else if (heap == null) {
                builder.add(words[row]);
            } else {
                builder.add(heap, offset(row), length(row));
            }
        }
        return builder.build();
    }
}
