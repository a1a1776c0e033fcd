package hypercube.store.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.Syncable;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.ipc.RetriableException;

/**
 * A new file on another site's HDFS, all of whose blocks are synced once it is closed.
 *
 * <p>If a connection breaks while a block closes, HDFS's own DataNodes finish the block under a new generation stamp and
 * sync nothing. So each block's stamp is noted just before it closes, and the file is written again if one has changed.
 */
final class SyncedOutput extends OutputStream implements Syncable, StreamCapabilities {
    private static final int MOST_REWRITES = 3;

    private final Target target;
    private final long blockBytes;
    private final Map<Long, Long> stampsByBlockId = new HashMap<>();
    private FSDataOutputStream out;
    private long position;
    private boolean isClosed;
    private boolean isSynced;

    private record Target(
            DistributedFileSystem hdfs, Path file, IOFunction<EnumSet<CreateFlag>, FSDataOutputStream> creator) {
        <T> T read(IOSupplier<T> reading) throws IOException {
            return ConfirmedReads.read(hdfs, file.getParent(), reading);
        }

        LocatedBlocks blocks(long offset, long length) throws IOException {
            String name = hdfs.makeQualified(file).toUri().getPath();
            return read(() -> hdfs.getClient().getLocatedBlocks(name, offset, length));
        }
    }

    private SyncedOutput(Target target, FSDataOutputStream out, long blockBytes) {
        this.target = target;
        this.out = out;
        this.blockBytes = blockBytes;
    }

    /** Our cluster's DataNodes sync every block by themselves. HDFS can neither flush nor sync an erasure-coded file. */
    static VerifiedOutput create(
            DistributedFileSystem hdfs,
            Path file,
            EnumSet<CreateFlag> flags,
            IOFunction<EnumSet<CreateFlag>, FSDataOutputStream> creator)
            throws IOException {
        if (!HdfsDisk.isForeign(hdfs)) {
            return new VerifiedOutput(hdfs, file, creator.apply(flags));
        }
        EnumSet<CreateFlag> syncing = EnumSet.copyOf(flags);
        syncing.add(CreateFlag.SYNC_BLOCK);
        FSDataOutputStream out = creator.apply(syncing);
        try {
            var target = new Target(hdfs, file, creator);
            FileStatus status = target.read(() -> hdfs.getFileStatus(file));
            return new VerifiedOutput(
                    hdfs,
                    file,
                    status.isErasureCoded()
                            ? out
                            : new FSDataOutputStream(new SyncedOutput(target, out, status.getBlockSize()), null));
        } catch (IOException | RuntimeException failure) {
            IOUtils.closeStream(out);
            throw failure;
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** A block closes as soon as it is full, so its stamp is noted before its last byte. */
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            long beforeLastByte = blockBytes - 1 - position % blockBytes;
            if (beforeLastByte == 0) {
                noteStamp();
            }
            int count = (int) Math.min(length - done, Math.max(1, beforeLastByte));
            out.write(bytes, offset + done, count);
            done += count;
            position += count;
        }
    }

    @Override
    public void flush() throws IOException {
        out.flush();
    }

    @Override
    public void hflush() throws IOException {
        out.hflush();
    }

    @Override
    public void hsync() throws IOException {
        out.hsync();
    }

    @Override
    public boolean hasCapability(String capability) {
        return out.hasCapability(capability);
    }

    @Override
    public void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            isSynced = closeUnrecovered();
            for (int rewrites = 0; !isSynced && rewrites < MOST_REWRITES; rewrites++) {
                writeAgain();
                isSynced = closeUnrecovered();
            }
        }
        if (!isSynced) {
            throw new RetriableException(target.file() + " is not synced, because connections to its DataNodes broke.");
        }
    }

    private boolean closeUnrecovered() throws IOException {
        FSDataOutputStream closing = out;
        try (closing) {
            if (position % blockBytes != 0) {
                noteStamp();
            }
        }
        return target.blocks(0, position).getLocatedBlocks().stream()
                .map(LocatedBlock::getBlock)
                .allMatch(block -> stampsByBlockId.getOrDefault(block.getBlockId(), -1L) == block.getGenerationStamp());
    }

    private void noteStamp() throws IOException {
        out.hflush();
        LocatedBlock last = target.blocks(position - 1, 1).getLastLocatedBlock();
        if (last == null) {
            return; // The flush has dropped the bytes in silence, which VerifiedOutput reports.
        }
        ExtendedBlock block = last.getBlock();
        stampsByBlockId.put(block.getBlockId(), block.getGenerationStamp());
    }

    /** The bytes pass through a local file, so that no other name ever appears in the folder. */
    private void writeAgain() throws IOException {
        try (FileChannel copy = FileChannel.open(
                Files.createTempFile("hypercube-", ".rewrite"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            try (InputStream in = target.read(() -> target.hdfs().open(target.file()))) {
                in.transferTo(Channels.newOutputStream(copy));
            }
            out = target.creator().apply(EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE, CreateFlag.SYNC_BLOCK));
            position = 0;
            Channels.newInputStream(copy.position(0)).transferTo(this);
        } catch (IOException | RuntimeException failure) {
            IOUtils.closeStream(out);
            throw failure;
        }
    }
}
