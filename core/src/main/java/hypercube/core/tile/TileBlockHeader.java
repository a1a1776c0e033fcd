package hypercube.core.tile;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The start of a block, which holds some rows of one tile. A checksum of the whole block comes first.
 *
 * @param length of the block, in bytes, with its checksum
 * @param weight how many rows its rows stand for
 * @param commonMask the atoms that all of its rows serve
 * @param nullable bit {@code i % 64} is set if the i-th column has a null
 */
public record TileBlockHeader(
        int length, int tile, int rows, int heapBytes, long weight, long commonMask, long nullable) {
    public static final int MAX_ROWS = 1 << 20;

    static final int BYTES = 5 * Integer.BYTES + 3 * Long.BYTES;

    /** Reads the header at {@code offset}, and checks its block. */
    public static TileBlockHeader read(byte[] bytes, int offset) {
        if (bytes.length - offset < BYTES) {
            throw new CorruptBlockException("A block ends after %d bytes".formatted(bytes.length - offset));
        }
        var in = ByteBuffer.wrap(bytes, offset, BYTES);
        int checksum = in.getInt();
        var header = new TileBlockHeader(
                in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getLong(), in.getLong(), in.getLong());
        if (!header.fits(bytes.length - offset) || checksum != header.checksum(bytes, offset)) {
            throw new CorruptBlockException("A block does not match its checksum: " + header);
        }
        return header;
    }

    /** Completes a block whose body is in place. */
    void seal(byte[] block) {
        var out = ByteBuffer.wrap(block).position(Integer.BYTES);
        out.putInt(length).putInt(tile).putInt(rows).putInt(heapBytes);
        out.putLong(weight).putLong(commonMask).putLong(nullable);
        out.putInt(0, checksum(block, 0));
    }

    private boolean fits(int available) {
        return length >= BYTES
                && length <= available
                && rows > 0
                && rows <= MAX_ROWS
                && heapBytes >= 0
                && heapBytes <= length;
    }

    private int checksum(byte[] bytes, int offset) {
        var crc = new CRC32C();
        crc.update(bytes, offset + Integer.BYTES, length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
