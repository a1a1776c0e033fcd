package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.ValueOrder;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.Arrays;

/** One value of any kind for each group, which can be replaced. It is null at first. */
final class GroupValues {
    static final int BYTES_PER_GROUP = Long.BYTES + 1;

    private static final int ARRAY_OVERHEAD_BYTES = 24;

    private final ValueKind kind;
    private long[] words = {};
    private boolean[] present = {};

    /** The values that came from a heap, or null while there are none. Their words locate them in these arrays. */
    private byte[][] heaps;

    private long heapBytes;

    GroupValues(ValueKind kind) {
        this.kind = kind;
    }

    void grow(int capacity) {
        words = Arrays.copyOf(words, capacity);
        present = Arrays.copyOf(present, capacity);
        heaps = heaps == null ? null : Arrays.copyOf(heaps, capacity);
    }

    boolean isNull(int group) {
        return !present[group];
    }

    void set(int group, WordColumn values, int row) {
        present[group] = !values.isNull(row);
        words[group] = present[group] ? values.words()[row] : 0;
        if (present[group] && values.heap() != null) {
            int start = values.offset(row);
            setHeap(group, Arrays.copyOfRange(values.heap(), start, start + values.length(row)));
            words[group] = WordColumn.locate(0, values.length(row));
        } else if (heaps != null) {
            setHeap(group, null);
        }
    }

    /** Positive if the row's value is above the group's. Neither may be null. */
    int compare(WordColumn values, int row, int group) {
        var held = new WordColumn(words, null, heaps == null ? null : heaps[group]);
        return ValueOrder.compare(kind, values, row, held, group);
    }

    /** Keeps the least or the greatest of {@link ValueKind#EXACT} words, with no branch that depends on them. */
    void keepExtremes(long[] values, int[] groups, int count, boolean greatest) {
        long flip = greatest ? 0 : -1;
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            long value = values[row] ^ flip;
            long held = words[group] ^ flip;
            long difference = held - value;
            long isBelow = (difference ^ (held ^ value) & (difference ^ held)) >> 63;
            long replaced = isBelow | (present[group] ? 1 : 0) - 1;
            words[group] ^= (held ^ value) & replaced;
            present[group] = true;
        }
    }

    WordColumn column(int first, int count) {
        if (heaps == null) {
            boolean[] nulls = new boolean[count];
            boolean hasNulls = false;
            for (int i = 0; i < count; i++) {
                nulls[i] = !present[first + i];
                hasNulls |= nulls[i];
            }
            return new WordColumn(Arrays.copyOfRange(words, first, first + count), hasNulls ? nulls : null, null);
        }
        var values = new ColumnBuffer(kind);
        values.makeRoom(count);
        for (int group = first; group < first + count; group++) {
            if (!present[group]) {
                values.addNull();
            } else if (heaps == null || heaps[group] == null) {
                values.addWord(words[group]);
            } else {
                values.addBytes(heaps[group], 0, heaps[group].length);
            }
        }
        return values.toColumn();
    }

    long wideBytes() {
        return heaps == null ? 0 : heapBytes + (long) Long.BYTES * heaps.length;
    }

    private void setHeap(int group, byte[] bytes) {
        heaps = heaps == null ? new byte[words.length][] : heaps;
        heapBytes += bytesOf(bytes) - bytesOf(heaps[group]);
        heaps[group] = bytes;
    }

    private static long bytesOf(byte[] value) {
        return value == null ? 0 : ARRAY_OVERHEAD_BYTES + value.length;
    }
}
