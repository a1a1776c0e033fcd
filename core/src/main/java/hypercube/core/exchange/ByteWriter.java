package hypercube.core.exchange;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds a message of words and variable-length numbers, for a {@link ByteReader}. */
public final class ByteWriter {
    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LONGEST_NUMBER_BYTES = 10;
    private static final int LONGEST_GAP_BYTES = 5;

    private byte[] bytes;
    private int length;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    /** Seven bits to a byte, so small numbers that are not negative are short. */
    public ByteWriter number(long value) {
        reserve(LONGEST_NUMBER_BYTES);
        for (; value >>> 7 != 0; value >>>= 7) {
            bytes[length++] = (byte) (value | 128);
        }
        bytes[length++] = (byte) value;
        return this;
    }

    /** Writes a part of an ascending list, as the {@link #number} that each adds to the one before. */
    public void gaps(int start, int[] ascending, int from, int to) {
        reserve((to - from) * LONGEST_GAP_BYTES);
        byte[] own = bytes;
        int end = length;
        for (int at = from, last = start; at < to; last = ascending[at++]) {
            int gap = ascending[at] - last;
            for (; gap >>> 14 != 0; gap >>>= 7) {
                own[end++] = (byte) (gap | 128);
            }
            // Whether a gap needs a second byte cannot be predicted, so that is always written.
            int second = 127 - gap >>> 31;
            own[end] = (byte) (gap & 127 | second << 7);
            own[end + 1] = (byte) (gap >>> 7);
            end += 1 + second;
        }
        length = end;
    }

    /** The sign goes into the lowest bit, so small negative numbers are short too. */
    public ByteWriter signedNumber(long value) {
        return number(value << 1 ^ value >> 63);
    }

    public ByteWriter oneByte(byte value) {
        reserve(1);
        bytes[length++] = value;
        return this;
    }

    public void word(long value) {
        reserve(Long.BYTES);
        WORD.set(bytes, length, value);
        length += Long.BYTES;
    }

    public ByteWriter append(byte[] more) {
        return append(more, more.length);
    }

    public ByteWriter append(ByteWriter more) {
        return append(more.bytes, more.length);
    }

    /** Makes it so many bytes longer, which the caller is to fill in {@link #array}. Returns where they begin. */
    public int extend(int count) {
        reserve(count);
        length += count;
        return length - count;
    }

    /** It is replaced when the message grows. */
    public byte[] array() {
        return bytes;
    }

    public void cutTo(int shorter) {
        length = shorter;
    }

    public int length() {
        return length;
    }

    public ByteWriter clear() {
        length = 0;
        return this;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, length);
    }

    private ByteWriter append(byte[] more, int count) {
        reserve(count);
        System.arraycopy(more, 0, bytes, length, count);
        length += count;
        return this;
    }

    private void reserve(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), 2 * bytes.length));
        }
    }
}
