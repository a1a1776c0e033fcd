package hypercube.store.disk;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * A stream whose {@code close} returns only if the file has every byte. HDFS's own may return from a broken connection
 * as if all were well, and leave the file short or empty.
 */
public final class VerifiedOutput extends FSDataOutputStream {
    private final FileSystem disk;
    private final Path file;
    private boolean verified;

    VerifiedOutput(FileSystem disk, Path file, FSDataOutputStream out) {
        super(out, null, out.getPos());
        this.disk = disk;
        this.file = file;
    }

    public static VerifiedOutput of(FileSystem disk, Path file, FSDataOutputStream out) {
        return out instanceof VerifiedOutput already ? already : new VerifiedOutput(disk, file, out);
    }

    @Override
    public void close() throws IOException {
        try {
            super.close();
        } catch (ClosedChannelException unexplained) {
            requireEveryByte();
            throw unexplained;
        }
        requireEveryByte();
    }

    private void requireEveryByte() throws IOException {
        long length = verified ? getPos() : disk.getFileStatus(file).getLen();
        if (length != getPos()) {
            throw new IOException("%s has %,d bytes, but %,d were written to it".formatted(file, length, getPos()));
        }
        verified = true;
    }
}
