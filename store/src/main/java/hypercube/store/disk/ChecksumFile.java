package hypercube.store.disk;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * Makes the checksums of the bytes that are written to it, in the form that Hadoop's {@code ChecksumFileSystem} keeps
 * beside a local file. Spark's reader then verifies all that it reads. Parquet's own checksums leave out the footer, the
 * indexes and the headers of pages.
 */
final class ChecksumFile extends OutputStream {
    private static final byte[] MAGIC = {'c', 'r', 'c', 0};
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
        int chunkBytes = checksums.length < MAGIC.length + Integer.BYTES
                ? 0
                : ByteBuffer.wrap(checksums).getInt(MAGIC.length);
        if (chunkBytes <= 0) {
            return false;
        }
        var expected = new ChecksumFile(chunkBytes);
        expected.write(bytes, 0, bytes.length);
        return Arrays.equals(checksums, expected.finish());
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
