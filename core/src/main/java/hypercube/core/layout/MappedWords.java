package hypercube.core.layout;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * An array in a mapped file, which has a 16-bit checksum for each of its words. The system may read a page from the disk
 * again at any time, so a word is checked whenever it is read. A checksum of a longer block would be too slow for that.
 */
final class MappedWords {
    /** Fibonacci hashing. No 16 bits in a row are equal here, so a change to any one bit of a word changes its checksum. */
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** A longer write would be copied to a native buffer of its own size. */
    private static final int WRITE_BYTES = 1 << 20;

    private final ByteBuffer words;
    private final ByteBuffer checksums;
    private final Supplier<RuntimeException> damage;

    /** @param damage reports that a word is wrong, and gives the exception to throw */
    MappedWords(ByteBuffer words, ByteBuffer checksums, Supplier<RuntimeException> damage) {
        this.words = words.order(ByteOrder.LITTLE_ENDIAN);
        this.checksums = checksums.order(ByteOrder.LITTLE_ENDIAN);
        this.damage = damage;
    }

    /** The length of an array once it is padded to whole words. */
    static int wordBytes(int length) {
        return (length + Long.BYTES - 1) / Long.BYTES * Long.BYTES;
    }

    static int checksumBytes(int length) {
        return wordBytes(length) / Long.BYTES * Short.BYTES;
    }

    static void writeWords(byte[] array, OutputStream out) throws IOException {
        for (int at = 0, count; at < array.length; at += count) {
            count = Math.min(WRITE_BYTES, array.length - at);
            out.write(array, at, count);
        }
        out.write(new byte[wordBytes(array.length) - array.length]);
    }

    static void writeChecksums(byte[] array, OutputStream out) throws IOException {
        for (int at = 0, count; at < array.length; at += count) {
            count = Math.min(WRITE_BYTES, array.length - at);
            byte[] padded = Arrays.copyOfRange(array, at, at + wordBytes(count));
            var checksums = ByteBuffer.allocate(checksumBytes(count)).order(ByteOrder.LITTLE_ENDIAN);
            for (int offset = 0; offset < count; offset += Long.BYTES) {
                checksums.putShort(checksum((long) StoredBytes.WORD.get(padded, offset), (at + offset) / Long.BYTES));
            }
            out.write(checksums.array());
        }
    }

    /** The eight bytes from this offset on, which may lie in two words. */
    long word(int offset) {
        int shift = (offset & 7) * Byte.SIZE;
        long first = checked(offset >>> 3);
        return shift == 0 ? first : first >>> shift | checked((offset >>> 3) + 1) << Long.SIZE - shift;
    }

    void copy(int offset, byte[] to, int at, int count) {
        for (int index = offset >>> 3; index * Long.BYTES < offset + count; index++) {
            checked(index);
        }
        words.get(offset, to, at, count);
    }

    private long checked(int index) {
        long word = words.getLong(index * Long.BYTES);
        if (checksums.getShort(index * Short.BYTES) != checksum(word, index)) {
            throw damage.get();
        }
        return word;
    }

    /** The word's place counts too, so that a page of zeros or a misplaced page does not pass. */
    private static short checksum(long word, int index) {
        return (short) ((word + index + 1) * MULTIPLIER >>> Long.SIZE - Short.SIZE);
    }
}
