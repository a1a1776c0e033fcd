package hypercube.core.tile;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares and copies strings in heaps. Most are short, and a few loads of a word are much quicker than a call to the library. */
public final class ShortStrings {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MOST_BYTES = 4 * Long.BYTES;
    private static final int MOST_SHARED_BYTES = 128;

    /** A heap of this size is likely to be in a core's own cache. */
    private static final int CACHED_BYTES = 256 << 10;

    private ShortStrings() {}

    /**
     * Brings the first {@code count} strings into the cache, in a loop so short that its misses overlap.
     *
     * @param scratch is overwritten from {@code at} on, which keeps the compiler from dropping the loads
     */
    public static void prefetch(WordColumn strings, int count, long[] scratch, int at) {
        byte[] heap = strings.heap();
        long[] locations = strings.words();
        for (int row = heap.length > CACHED_BYTES ? 0 : count; row < count; row++) {
            int first = Math.min(heap.length - 1, (int) (locations[row] >>> Integer.SIZE));
            scratch[at + row] = heap[first] + heap[Math.max(0, first + (int) locations[row] - 1)];
        }
    }

    /**
     * Whether a copy of this string may share the bytes of the one before it in its column. A long one may not, since the
     * size of a heap bounds what its readers make of it.
     */
    public static boolean repeats(long location, long locationBefore) {
        return location == locationBefore && (int) location > 0 && (int) location <= MOST_SHARED_BYTES;
    }

    /** The bytes of a string of less than eight, with the first as the lowest. */
    public static long asWord(byte[] heap, int offset, int length) {
        if (offset <= heap.length - Long.BYTES) {
            return (long) WORD.get(heap, offset) & (1L << Byte.SIZE * length) - 1;
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (heap[offset + i] & 0xFFL) << Byte.SIZE * i;
        }
        return word;
    }

    /** It may overwrite the bytes that follow the copy. */
    public static void copy(byte[] from, int offset, byte[] to, int at, int length) {
        if (length <= 2 * Long.BYTES && offset <= from.length - 2 * Long.BYTES && at <= to.length - 2 * Long.BYTES) {
            WORD.set(to, at, (long) WORD.get(from, offset));
            WORD.set(to, at + Long.BYTES, (long) WORD.get(from, offset + Long.BYTES));
        } else if (length <= MOST_BYTES && offset <= from.length - MOST_BYTES && at <= to.length - MOST_BYTES) {
            for (int done = 0; done < MOST_BYTES; done += Long.BYTES) {
                WORD.set(to, at + done, (long) WORD.get(from, offset + done));
            }
        } else {
            System.arraycopy(from, offset, to, at, length);
        }
    }

    /** @param leftLocation as in a column's word */
    public static boolean equal(byte[] leftHeap, long leftLocation, byte[] rightHeap, long rightLocation) {
        int length = (int) leftLocation;
        int left = (int) (leftLocation >>> Integer.SIZE);
        int right = (int) (rightLocation >>> Integer.SIZE);
        if (length != (int) rightLocation || length == 0) {
            return length == (int) rightLocation;
        }
        if (length > 2 * Long.BYTES && length <= 2 * MOST_BYTES) {
            long differences = 0;
            for (int done = 0; done < length; done += Long.BYTES) {
                int skipped = Math.min(done, length - Long.BYTES);
                differences |= (long) WORD.get(leftHeap, left + skipped) ^ (long) WORD.get(rightHeap, right + skipped);
            }
            return differences == 0;
        }
        if (length > 2 * Long.BYTES || left > leftHeap.length - Long.BYTES || right > rightHeap.length - Long.BYTES) {
            return Arrays.equals(leftHeap, left, left + length, rightHeap, right, right + length);
        }
        int rest = Math.max(0, length - Long.BYTES);
        long first = (long) WORD.get(leftHeap, left) ^ (long) WORD.get(rightHeap, right);
        long last = (long) WORD.get(leftHeap, left + rest) ^ (long) WORD.get(rightHeap, right + rest);
        return (first | last) << Byte.SIZE * (Long.BYTES - (length - rest)) == 0;
    }
}
