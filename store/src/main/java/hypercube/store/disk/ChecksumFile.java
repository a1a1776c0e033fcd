package hypercube.store.disk;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.hadoop.util.CrcComposer;
import org.apache.hadoop.util.DataChecksum;

/**
 * Makes the checksums of the bytes that are written to it, in the form that Hadoop's {@code ChecksumFileSystem} keeps
 * beside a local file. Spark's reader then verifies all that it reads. Parquet's own checksums leave out the footer, the
 * indexes and the headers of pages.
 */
final class ChecksumFile extends OutputStream {
    private static final byte[] MAGIC = {'c', 'r', 'c', 0};
    private static final int HEADER_BYTES = MAGIC.length + Integer.BYTES;
    private static final int CHUNK_BYTES = 4096;

    private final ByteArrayOutputStream contents = new ByteArrayOutputStream();
    private final CRC32 chunk = new CRC32();
    private final int chunkBytes;
    private int filled;

    ChecksumFile() {
        this(CHUNK_BYTES);
    }

    private ChecksumFile(int chunkBytes) {
        this.chunkBytes = chunkBytes;
        contents.writeBytes(MAGIC);
        append(chunkBytes);
    }

    static Path beside(Path file) {
        return file.resolveSibling("." + file.getFileName() + ".crc");
    }

    static boolean isOne(Path file) {
        String name = file.getFileName().toString();
        return name.startsWith(".") && name.endsWith(".crc");
    }

    /** Hadoop's own tools make the checksums anew when they copy a file, and choose another size of chunk. */
    static boolean matches(byte[] checksums, byte[] bytes) {
        int chunkBytes = chunkBytesOf(checksums);
        if (chunkBytes <= 0) {
            return false;
        }
        var expected = new ChecksumFile(chunkBytes);
        expected.write(bytes, 0, bytes.length);
        return Arrays.equals(checksums, expected.finish());
    }

    /** The CRC-32 that the chunks' add up to. Unknown unless these are the checksums of a file of that length. */
    static FileChecksum total(byte[] checksums, long fileBytes) throws IOException {
        int chunkBytes = chunkBytesOf(checksums);
        if (chunkBytes <= 0
                || checksums.length != HEADER_BYTES + (fileBytes + chunkBytes - 1) / chunkBytes * Integer.BYTES) {
            return FileChecksum.UNKNOWN;
        }
        ByteBuffer chunks = ByteBuffer.wrap(checksums).position(HEADER_BYTES);
        CrcComposer total = CrcComposer.newCrcComposer(DataChecksum.Type.CRC32, chunkBytes);
        for (long left = fileBytes; left > 0; left -= chunkBytes) {
            total.update(chunks.getInt(), Math.min(left, chunkBytes));
        }
        long crc32 = Integer.toUnsignedLong(ByteBuffer.wrap(total.digest()).getInt());
        return new FileChecksum(crc32, null, null, false);
    }

    /** Not positive if the header is damaged. Hadoop may then read the file without verifying it. */
    private static int chunkBytesOf(byte[] checksums) {
        boolean hasHeader =
                checksums.length >= HEADER_BYTES && Arrays.equals(MAGIC, Arrays.copyOf(checksums, MAGIC.length));
        return hasHeader ? ByteBuffer.wrap(checksums).getInt(MAGIC.length) : 0;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0, count; done < length; done += count) {
            count = Math.min(length - done, chunkBytes - filled);
            chunk.update(bytes, offset + done, count);
            filled += count;
            if (filled == chunkBytes) {
                endChunk();
            }
        }
    }

    /** The contents of the checksum file. Nothing may be written afterwards. */
    byte[] finish() {
        if (filled > 0) {
            endChunk();
        }
        return contents.toByteArray();
    }

    private void endChunk() {
        append((int) chunk.getValue());
        chunk.reset();
        filled = 0;
    }

    private void append(int value) {
        contents.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }
}
