package hypercube.store.input;

import hypercube.store.disk.MissingBlockProbe;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.SeekableInputStream;

/**
 * Reads a little here and there in a file, by asking for exact ranges, and keeps the file's end. After a seek, HDFS's own
 * stream asks for the rest of the block, and the next seek then costs a new connection and its handshake.
 */
final class WindowedInput extends InputStream {
    private static final int WINDOW_BYTES = 1 << 15;

    private record Window(long start, byte[] bytes) {
        boolean has(long position) {
            return position >= start && position < start + bytes.length;
        }
    }

    private final FSDataInputStream file;
    private final Path path;
    private final Configuration hadoop;
    private final long length;
    private Window tail = new Window(0, new byte[0]);
    private Window other = tail;
    private long position;

    private WindowedInput(FileStatus status, Configuration hadoop) throws IOException {
        this.path = status.getPath();
        this.hadoop = hadoop;
        this.length = status.getLen();
        this.file = path.getFileSystem(hadoop).open(path);
    }

    static SeekableInputStream open(FileStatus file, Configuration hadoop) throws IOException {
        var in = new WindowedInput(file, hadoop);
        return new DelegatingSeekableInputStream(in) {
            @Override
            public long getPos() {
                return in.position;
            }

            @Override
            public void seek(long position) {
                in.position = position;
            }
        };
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
        if (position >= length) {
            return most == 0 ? 0 : -1;
        }
        Window window = windowFor(most);
        int from = (int) (position - window.start);
        int count = Math.min(most, window.bytes.length - from);
        System.arraycopy(window.bytes, from, into, offset, count);
        position += count;
        return count;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private Window windowFor(int wanted) throws IOException {
        long tailStart = Math.max(0, length - WINDOW_BYTES);
        if (position >= tailStart) {
            tail = tail.has(position) ? tail : fetch(tailStart, length);
            return tail;
        }
        if (!other.has(position)) {
            other = fetch(position, Math.min(tailStart, position + Math.max(WINDOW_BYTES, wanted)));
        }
        return other;
    }

    private Window fetch(long start, long end) throws IOException {
        var bytes = new byte[(int) (end - start)];
        try {
            file.readFully(start, bytes);
        } catch (BlockMissingException missing) {
            throw MissingBlockProbe.damageBehind(missing, path, hadoop)
                    .map(IOException.class::cast)
                    .orElse(missing);
        }
        return new Window(start, bytes);
    }
}
