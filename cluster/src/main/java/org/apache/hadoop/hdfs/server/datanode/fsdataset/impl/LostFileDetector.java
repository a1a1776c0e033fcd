package org.apache.hadoop.hdfs.server.datanode.fsdataset.impl;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.common.AutoCloseDataSetLock;
import org.apache.hadoop.hdfs.server.common.DataNodeLockManager.LockLevel;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.ReplicaState;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.CorruptMetaHeaderException;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.util.Daemon;
import org.apache.hadoop.util.DataChecksum;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the finished copies that have lost their data or their {@code .meta} file, and does what a read of one would: the
 * NameNodes hear that it is gone, and nothing is deleted. A copy with either file cut short may have the last remains of
 * its block, so it is reported as damaged instead, and stays until a good one can replace it.
 *
 * <p>It has its own thread, so that a slow disk delays no heartbeat.
 */
final class LostFileDetector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LostFileDetector.class);
    private static final DataChecksum USUAL_CHECKSUMS =
            DataChecksum.newDataChecksum(DataChecksum.Type.CRC32C, HdfsClientConfigKeys.DFS_BYTES_PER_CHECKSUM_DEFAULT);

    private final FsDatasetImpl storage;
    private final ExecutorService thread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Daemon::new,
            new ThreadPoolExecutor.DiscardPolicy());

    LostFileDetector(FsDatasetImpl storage) {
        this.storage = storage;
    }

    void lookSoon(String pool) {
        thread.execute(() -> storage.getFinalizedBlocks(pool).stream()
                .filter(copy -> lacksAFile(copy) || isTruncated(copy))
                .forEach(copy -> reportIfStillLacking(pool, copy.getBlockId())));
    }

    /** An append or a recovery renames and resizes the files, but cannot begin or end while this lock is held. */
    private void reportIfStillLacking(String pool, long blockId) {
        AutoCloseDataSetLock lock = storage.acquireDatasetLockManager().writeLock(LockLevel.BLOCK_POOl, pool);
        try (lock) {
            ReplicaInfo copy = storage.volumeMap.get(pool, blockId);
            if (copy == null || copy.getState() != ReplicaState.FINALIZED) {
                return;
            }
            if (lacksAFile(copy)) {
                LOG.warn("The copy {} has lost one of its two files", copy.getBlockURI());
                storage.invalidateMissingBlock(pool, copy);
            } else if (isTruncated(copy)) {
                LOG.warn("A file of the copy {} is too short for its {} bytes", copy.getBlockURI(), copy.getNumBytes());
                // This only queues the report.
                storage.datanode.reportBadBlocks(new ExtendedBlock(pool, new Block(copy)), copy.getVolume());
            }
        } catch (IOException failure) {
            LOG.warn("Could not report the copy of block {}, and will try again", blockId, failure);
        }
    }

    /** A file whose length cannot be read may be sound. */
    private static boolean isTruncated(ReplicaInfo copy) {
        try {
            return Files.size(Path.of(copy.getBlockURI())) < copy.getNumBytes() || lacksChecksums(copy);
        } catch (IOException unknown) {
            return false;
        }
    }

    /** A writer may have chosen fewer checksums than usual. The header tells, and is read only if the file looks short. */
    private static boolean lacksChecksums(ReplicaInfo copy) throws IOException {
        Path file = Path.of(copy.getMetadataURI());
        long bytes = Files.size(file);
        if (bytes >= metaFileBytes(copy, USUAL_CHECKSUMS)) {
            return false;
        }
        try (DataInputStream header = new DataInputStream(Files.newInputStream(file))) {
            return bytes
                    < metaFileBytes(copy, BlockMetadataHeader.readHeader(header).getChecksum());
        } catch (CorruptMetaHeaderException cutInItsHeader) {
            return true;
        }
    }

    private static long metaFileBytes(ReplicaInfo copy, DataChecksum checksums) {
        long chunks = (copy.getNumBytes() + checksums.getBytesPerChecksum() - 1) / checksums.getBytesPerChecksum();
        return BlockMetadataHeader.getHeaderSize() + chunks * checksums.getChecksumSize();
    }

    private static boolean lacksAFile(ReplicaInfo copy) {
        return Files.notExists(Path.of(copy.getMetadataURI())) || Files.notExists(Path.of(copy.getBlockURI()));
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
