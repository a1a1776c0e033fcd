package org.apache.hadoop.hdfs.server.blockmanagement;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.blockmanagement.CorruptReplicasMap.Reason;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.util.Daemon;
import org.apache.hadoop.util.ServicePlugin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A NameNode's plugin that makes room for a good copy of a block when every DataNode already has some copy of it.
 *
 * <p>HDFS deletes a damaged copy only once it has been replaced, and never replaces it on the same DataNode. So with
 * three DataNodes it would stay for ever. This deletes it first, as HDFS does with a copy that was damaged while it was
 * written. The class is in HDFS's package because there is no public way to do so.
 */
public final class DamagedReplicaRemover implements ServicePlugin {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedReplicaRemover.class);
    private static final int LEAST_GOOD_COPIES = 2;
    private static final long PERIOD_SECONDS = 3;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(Daemon::new);

    @Override
    public void start(Object namenode) {
        var files = ((NameNode) namenode).getNamesystem();
        timer.scheduleWithFixedDelay(() -> look(files), PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private static void look(FSNamesystem files) {
        var blocks = files.getBlockManager();
        if (blocks.getCorruptBlocks() == 0) {
            return;
        }
        files.writeLock();
        try {
            // This is false on a standby, whose knowledge lags.
            if (blocks.isPopulatingReplQueues() && !files.isInSafeMode()) {
                for (var damaged : List.copyOf(blocks.corruptReplicas.getCorruptBlocksSet())) {
                    makeRoom(blocks, damaged);
                }
            }
        } catch (RuntimeException failure) {
            LOG.warn("Could not look for damaged copies, and will try again", failure);
        } finally {
            files.writeUnlock();
        }
    }

    private static void makeRoom(BlockManager blocks, Block reported) {
        var block = blocks.getStoredBlock(reported);
        if (block == null || block.isDeleted() || !block.isComplete() || block.isStriped()) {
            return;
        }
        var datanodes = blocks.getDatanodeManager();
        var copies = blocks.countNodes(block);
        if (copies.liveReplicas() < LEAST_GOOD_COPIES || block.numNodes() < datanodes.getNumLiveDataNodes()) {
            return;
        }
        DatanodeDescriptor damaged = null;
        for (var storage : blocks.getStorages(block)) {
            var holder = storage.getDatanodeDescriptor();
            // HDFS still counts the copy on a silent DataNode, which may be gone.
            if (holder.isStale(datanodes.getStaleInterval())) {
                return;
            }
            if (blocks.isReplicaCorrupt(block, holder)) {
                damaged = holder;
            }
        }
        if (damaged != null) {
            LOG.warn("Deleting the damaged copy of {} on {}, so that a good one can take its place", block, damaged);
            // A DataNode deletes a copy only under that copy's own generation stamp. One that it left half written has
            // an older stamp than the block.
            boolean outdated = Reason.GENSTAMP_MISMATCH.toString().equals(blocks.getCorruptReason(block, damaged));
            blocks.addToInvalidates(new Block(outdated ? reported : block), damaged);
            blocks.removeStoredBlock(block, damaged);
        }
    }

    @Override
    public void stop() {
        timer.shutdown();
    }

    @Override
    public void close() {
        stop();
    }
}
