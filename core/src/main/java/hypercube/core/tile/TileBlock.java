package hypercube.core.tile;

import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** A block that was checked on arrival. Its bytes may be in memory or on disk, and begin at the buffer's position. */
public record TileBlock(TileBlockHeader header, Supplier<ByteBuffer> bytes) {}
