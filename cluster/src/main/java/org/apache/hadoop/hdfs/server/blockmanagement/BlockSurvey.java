package org.apache.hadoop.hdfs.server.blockmanagement;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.management.ObjectName;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.util.MBeans;
import org.apache.hadoop.util.Daemon;
import org.apache.hadoop.util.ServicePlugin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A NameNode's plugin that looks for two things which HDFS misses. One is a block whose copies are all on silent
 * DataNodes, which HDFS counts only once they are dead. The other is a block in too few racks after a rack has come or
 * returned, which HDFS would leave there until the next failover.
 *
 * <p>The class is in HDFS's package because there is no public way to list the blocks.
 */
public final class BlockSurvey implements ServicePlugin, BlockSurveyMXBean {
    private static final Logger LOG = LoggerFactory.getLogger(BlockSurvey.class);
    private static final int BLOCKS_UNDER_ONE_LOCK = 10_000;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(Daemon::new);

    private FSNamesystem files;
    private BlockManager blocks;
    private ObjectName bean;
    private volatile long onSilentDataNodes;

    /** The number of racks for which every block has been checked. */
    private volatile int checkedRacks = 1;

    @Override
    public void start(Object service) {
        files = ((NameNode) service).getNamesystem();
        blocks = files.getBlockManager();
        bean = MBeans.register("NameNode", "BlockSurvey", this);
        timer.scheduleWithFixedDelay(this::look, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public long getUnreadable() {
        return onSilentDataNodes + blocks.getMissingBlocksCount();
    }

    /** HDFS's own count keeps, for ever, one that died before it had reported its blocks. */
    @Override
    public int getDraining() {
        return (int) blocks.getDatanodeManager().getDatanodes().stream()
                .filter(datanode -> datanode.isAlive() && datanode.isDecommissionInProgress())
                .count();
    }

    @Override
    public boolean isCheckingRacks() {
        return racks() > checkedRacks;
    }

    private int racks() {
        return blocks.getDatanodeManager().getNetworkTopology().getNumOfNonEmptyRacks();
    }

    private boolean leads() {
        return blocks.isPopulatingReplQueues() && !files.isInSafeMode();
    }

    private void look() {
        try {
            if (!leads()) {
                onSilentDataNodes = 0;
                checkedRacks = 1;
                return;
            }
            onSilentDataNodes = blocks.getDatanodeManager().getDatanodes().stream()
                    .filter(this::isSilent)
                    .mapToLong(this::unreadableOn)
                    .sum();
            int racks = Math.max(1, racks());
            if (racks <= checkedRacks || queueMisplacedBlocks()) {
                checkedRacks = racks;
            }
        } catch (RuntimeException failure) {
            LOG.warn("Could not survey the blocks, and will try again", failure);
        }
    }

    private boolean isSilent(DatanodeDescriptor datanode) {
        return datanode.isStale(blocks.getDatanodeManager().getStaleInterval());
    }

    /** Each block counts only on the first of its DataNodes. */
    private long unreadableOn(DatanodeDescriptor silent) {
        files.readLock();
        try {
            long count = 0;
            for (var held = silent.getBlockIterator(); held.hasNext(); ) {
                BlockInfo block = held.next();
                boolean counts = block.isComplete() && !block.isDeleted() && block.getDatanode(0) == silent;
                for (var copies = block.getStorageInfos(); counts && copies.hasNext(); ) {
                    DatanodeDescriptor holder = copies.next().getDatanodeDescriptor();
                    counts = isSilent(holder) || blocks.isReplicaCorrupt(block, holder);
                }
                count += counts ? 1 : 0;
            }
            return count;
        } finally {
            files.readUnlock();
        }
    }

    /** Returns false if the NameNode has ceased to lead meanwhile. */
    private boolean queueMisplacedBlocks() {
        List<BlockInfo> all = new ArrayList<>();
        files.readLock();
        try {
            blocks.blocksMap.getBlocks().forEach(all::add);
        } finally {
            files.readUnlock();
        }
        for (int from = 0; from < all.size(); from += BLOCKS_UNDER_ONE_LOCK) {
            files.writeLock();
            try {
                if (!leads()) {
                    return false;
                }
                blocks.processMisReplicatedBlocks(
                        all.subList(from, Math.min(all.size(), from + BLOCKS_UNDER_ONE_LOCK)).stream()
                                .filter(block -> block.isComplete()
                                        && !block.isDeleted()
                                        && !blocks.isPlacementPolicySatisfied(block))
                                .toList());
            } finally {
                files.writeUnlock();
            }
        }
        return true;
    }

    @Override
    public void stop() {
        timer.shutdown();
        MBeans.unregister(bean);
    }

    @Override
    public void close() {
        stop();
    }
}
