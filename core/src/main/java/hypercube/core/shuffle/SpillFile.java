package hypercube.core.shuffle;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.tile.CorruptBlockException;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A local file for blocks of rows that memory cannot hold. It uses no channel, which an interrupt would close. */
public final class SpillFile implements AutoCloseable {
    private final Path path;
    /** Each has its own position, so that threads need not take turns. */
    private final Queue<RandomAccessFile> idleReaders = new ConcurrentLinkedQueue<>();

    /** Null while the file rests. */
    private RandomAccessFile file;

    private long length;
    private volatile boolean damaged;

    public SpillFile(Path path) {
        this.path = path;
        try {
            this.file = new RandomAccessFile(path.toFile(), "rw");
        } catch (IOException failure) {
            throw failed("create", failure);
        }
    }

    /** Returns where the bytes begin. */
    public synchronized long append(byte[] bytes) {
        try {
            file = file == null ? new RandomAccessFile(path.toFile(), "rw") : file;
            file.seek(length);
            file.write(bytes);
            length += bytes.length;
            return length - bytes.length;
        } catch (IOException failure) {
            throw failed("write", failure);
        }
    }

    /** A block that has been appended. It does not hold on to the bytes that it came in. */
    public TileBlock block(TileBlockHeader header, long position) {
        return new TileBlock(header, () -> readBlock(position, header.length()));
    }

    private ByteBuffer readBlock(long position, int blockLength) {
        byte[] bytes = new byte[blockLength];
        try {
            RandomAccessFile reader = idleReaders.poll();
            reader = reader == null ? new RandomAccessFile(path.toFile(), "r") : reader;
            try {
                reader.seek(position);
                reader.readFully(bytes);
            } finally {
                idleReaders.add(reader);
            }
            TileBlockHeader.read(bytes, 0);
        } catch (IOException failure) {
            damaged = true;
            throw new CodedException(
                    ErrorCode.WORKERS_LOST, failed("read", failure).getMessage(), failure);
        } catch (CorruptBlockException failure) {
            damaged = true;
            throw failure;
        }
        return ByteBuffer.wrap(bytes);
    }

    /** Whether a block could not be read back. */
    boolean isDamaged() {
        return damaged;
    }

    /** Closes its handles until it is used again, since an executor may keep thousands of cells. */
    public synchronized void rest() {
        try {
            if (file != null) {
                file.close();
                file = null;
            }
            for (RandomAccessFile reader; (reader = idleReaders.poll()) != null; ) {
                reader.close();
            }
        } catch (IOException failure) {
            throw failed("close", failure);
        }
    }

    @Override
    public synchronized void close() {
        rest();
        try {
            Files.deleteIfExists(path);
        } catch (IOException failure) {
            throw failed("remove", failure);
        }
    }

    private UncheckedIOException failed(String verb, IOException cause) {
        return new UncheckedIOException(
                "Cannot %s %s, which holds a cell or other rows too large for memory: %s"
                        .formatted(verb, path, cause.getMessage()),
                cause);
    }
}
