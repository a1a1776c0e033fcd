package hypercube.core.exchange;

import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. */
public final class ByteReader {
    private final byte[] bytes;
    private int position;

    public ByteReader(byte[] bytes) {
        this.bytes = bytes;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 127L) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public int smallNumber() {
        return (int) number();
    }

    public long signedNumber() {
        long folded = number();
        return folded >>> 1 ^ -(folded & 1);
    }

    public byte[] bytes(int count) {
        position += count;
        return Arrays.copyOfRange(bytes, position - count, position);
    }

    public boolean hasMore() {
        return position < bytes.length;
    }

    public byte oneByte() {
        return bytes[position++];
    }

    public long word() {
        position += Long.BYTES;
        return (long) ByteWriter.WORD.get(bytes, position - Long.BYTES);
    }

    public int position() {
        return position;
    }

    public void skip(int count) {
        position += count;
    }
}
