package hypercube.core.vector.expression;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Tests and changes ASCII text eight bytes at a time. */
final class AsciiBytes {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x80 * EACH_BYTE;

    private AsciiBytes() {}

    static boolean areAll(byte[] heap, int offset, int length) {
        long bits = 0;
        int at = offset;
        for (; at <= offset + length - Long.BYTES; at += Long.BYTES) {
            bits |= (long) WORD.get(heap, at);
        }
        for (; at < offset + length; at++) {
            bits |= heap[at];
        }
        return (bits & HIGH_BITS) == 0;
    }

    /** A copy, perhaps a little longer, in which the letters from {@code first} to {@code last} have the other case. */
    static byte[] withOtherCase(byte[] heap, char first, char last) {
        byte[] copy = Arrays.copyOf(heap, heap.length + Long.BYTES - 1 & -Long.BYTES);
        for (int at = 0; at < copy.length; at += Long.BYTES) {
            long word = (long) WORD.get(copy, at);
            long low = word & ~HIGH_BITS;
            long isLetter = (low + (0x80 - first) * EACH_BYTE ^ low + (0x7F - last) * EACH_BYTE) & ~word & HIGH_BITS;
            WORD.set(copy, at, word ^ isLetter >>> 2);
        }
        return copy;
    }
}
