package hypercube.core.layout;

import hypercube.core.tile.CorruptBlockException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Some rows on their way to a shard. After a checksum and a header come the columns, each as {@link ParcelWriter} tells.
 *
 * @param origin the split, or the shard of the first copy, that they come from
 * @param sequence orders the parcels of one origin
 * @param moreBytes what they take while the shard is built, beyond their words
 */
record Parcel(int shard, int origin, int sequence, int rows, int moreBytes, byte[] bytes) {
    static final int HEADER_BYTES = 6 * Integer.BYTES;
    static final int HAS_NULLS = 1;
    static final int HAS_STRINGS = 2;
    static final int HAS_DICTIONARY = 4;

    /** One without rows, which has a piece of a {@link ShardShipment} or a {@link ShardMerger}'s edit after its header. */
    static byte[] carrying(int shard, int origin, int sequence, byte[] piece) {
        byte[] bytes = new byte[HEADER_BYTES + piece.length];
        System.arraycopy(piece, 0, bytes, HEADER_BYTES, piece.length);
        return new Parcel(shard, origin, sequence, 0, piece.length, bytes).sealed();
    }

    /** Checks it. */
    static Parcel open(byte[] bytes) {
        var in = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || in.getInt() != checksum(bytes)) {
            throw new CorruptBlockException("Rows for a shard do not match their checksum");
        }
        return new Parcel(in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt(), bytes);
    }

    /** Completes the bytes, whose columns are in place. */
    byte[] sealed() {
        var out = ByteBuffer.wrap(bytes).position(Integer.BYTES);
        out.putInt(shard).putInt(origin).putInt(sequence).putInt(rows).putInt(moreBytes);
        return out.putInt(0, checksum(bytes)).array();
    }

    private static int checksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
