package org.apache.hadoop.hdfs.server.datanode.fsdataset.impl;

import hypercube.cluster.daemon.FileSync;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.BlockListAsLongs;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataStorage;
import org.apache.hadoop.hdfs.server.datanode.Replica;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorage;

/**
 * A DataNode's storage that also syncs a copy which a recovery finishes.
 *
 * <p>A recovery gives the copy a new generation stamp and moves it among the finished ones, by renaming its files.
 * HDFS syncs none of that, whatever {@code synconclose} says. After a loss of power each copy would have the old stamp
 * again, and the NameNode would accept none.
 *
 * <p>The class is in HDFS's package because the storage that it extends is not public.
 */
public final class SyncingDataset extends FsDatasetImpl {
    /** For {@code dfs.datanode.fsdataset.factory}. */
    public static final class Factory extends FsDatasetSpi.Factory<SyncingDataset> {
        @Override
        public SyncingDataset newInstance(DataNode datanode, DataStorage storage, Configuration settings)
                throws IOException {
            return new SyncingDataset(datanode, storage, settings);
        }
    }

    private final LostFileDetector lostFiles = new LostFileDetector(this);

    private SyncingDataset(DataNode datanode, DataStorage storage, Configuration settings) throws IOException {
        super(datanode, storage, settings);
    }

    /** A writer's connection broke while it closed the block. */
    @Override
    public Replica recoverClose(ExtendedBlock block, long newStamp, long length) throws IOException {
        var copy = super.recoverClose(block, newStamp, length);
        sync(block.getBlockPoolId(), block.getBlockId());
        return copy;
    }

    /** The NameNode closes a file whose writer is gone, or truncates one within a block. */
    @Override
    public Replica updateReplicaUnderRecovery(ExtendedBlock block, long newStamp, long newBlockId, long length)
            throws IOException {
        var copy = super.updateReplicaUnderRecovery(block, newStamp, newBlockId, length);
        sync(block.getBlockPoolId(), newBlockId);
        return copy;
    }

    /**
     * An order to delete a copy also covers one with an older generation stamp. HDFS would refuse it, although the
     * NameNode does not remember the stamp of each outdated copy.
     */
    @Override
    public void invalidate(String pool, Block[] named) throws IOException {
        super.invalidate(
                pool,
                Arrays.stream(named).map(block -> orOlderCopy(pool, block)).toArray(Block[]::new));
    }

    /** The list comes from memory, so each is followed by a look at the disk. */
    @Override
    public Map<DatanodeStorage, BlockListAsLongs> getBlockReports(String pool) {
        lostFiles.lookSoon(pool);
        return super.getBlockReports(pool);
    }

    @Override
    public void shutdown() {
        lostFiles.close();
        super.shutdown();
    }

    private Block orOlderCopy(String pool, Block named) {
        Block copy = volumeMap.get(pool, named.getBlockId());
        if (copy == null) {
            return named;
        }
        long stamp = Math.min(copy.getGenerationStamp(), named.getGenerationStamp());
        return new Block(named.getBlockId(), named.getNumBytes(), stamp);
    }

    /** A finished copy lies in {@code finalized/subdirX/subdirY}, and the last two may be new. */
    private void sync(String pool, long blockId) throws IOException {
        var copy = getReplicaInfo(pool, blockId);
        var data = Path.of(copy.getBlockURI());
        var folder = data.getParent();
        var above = folder.getParent();
        for (var path : List.of(data, Path.of(copy.getMetadataURI()), folder, above, above.getParent())) {
            FileSync.one(path);
        }
    }
}
