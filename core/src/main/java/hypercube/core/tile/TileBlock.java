package hypercube.core.tile;

import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** A block that was checked on arrival. Its bytes may be in memory or on disk, and begin at the buffer's position. */
public record TileBlock(TileBlockHeader header, Supplier<ByteBuffer> bytes) {

    /** Checks the block that begins at the offset. */
    public static TileBlock of(byte[] bytes, int offset) {
        return new TileBlock(TileBlockHeader.read(bytes, offset), () -> ByteBuffer.wrap(bytes, offset, 0));
    }
}
