package org.apache.hadoop.hdfs.server.blockmanagement;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.management.ObjectName;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorage.State;
import org.apache.hadoop.metrics2.util.MBeans;
import org.apache.hadoop.util.Daemon;
import org.apache.hadoop.util.ServicePlugin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A NameNode's plugin that makes room for a good copy of a block when every DataNode already has some copy of it.
 *
 * <p>HDFS deletes a damaged copy only once it has been replaced, and never replaces it on the same DataNode. So with
 * three DataNodes it would stay for ever. This deletes it first, as HDFS does with a copy that was damaged while it was
 * written. A copy counts as good merely because nobody has reported it, and damaged copies may between them still have
 * every byte. So a good copy is read in full before another is deleted.
 *
 * <p>The class is in HDFS's package because there is no public way to do so.
 */
public final class DamagedReplicaRemover implements ServicePlugin {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedReplicaRemover.class);
    private static final long PERIOD_SECONDS = 3;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(Daemon::new);

    private FSNamesystem files;
    private BlockManager blocks;
    private ReplicaVerifier verifier;
    private DoubtedReplicas doubted;
    private ObjectName bean;

    /** A damaged copy that is in the way, and the copies that count as good. */
    private record Removal(DatanodeDescriptor damaged, List<DatanodeStorageInfo> good, ExtendedBlock block) {
        Stream<LocatedBlock> goodCopies() {
            return good.stream()
                    .map(copy -> BlockManager.newLocatedBlock(block, new DatanodeStorageInfo[] {copy}, 0, false));
        }
    }

    @Override
    public void start(Object service) {
        var namenode = (NameNode) service;
        files = namenode.getNamesystem();
        blocks = files.getBlockManager();
        verifier = new ReplicaVerifier(namenode);
        doubted = new DoubtedReplicas(files, verifier);
        bean = MBeans.register("NameNode", "DoubtedReplicas", doubted);
        timer.scheduleWithFixedDelay(this::settleDoubts, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
        timer.scheduleWithFixedDelay(this::look, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private void settleDoubts() {
        try {
            if (blocks.isPopulatingReplQueues() && !files.isInSafeMode()) {
                doubted.settle();
            }
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Could not check the copies that were reported earlier, and will try again", failure);
        }
    }

    private void look() {
        if (blocks.getCorruptBlocks() == 0) {
            return;
        }
        try {
            locked(() -> List.copyOf(blocks.corruptReplicas.getCorruptBlocksSet()))
                    .forEach(this::makeRoom);
        } catch (RuntimeException failure) {
            LOG.warn("Could not look for damaged copies, and will try again", failure);
        }
    }

    /** The lock is given up while a copy is read, so the plan is carried out only if it is still the same. */
    private void makeRoom(Block reported) {
        locked(() -> plan(reported))
                .filter(removal -> removal.goodCopies().anyMatch(verifier::isIntact))
                .ifPresent(removal -> deleteIfStillPlanned(reported, removal));
    }

    private Optional<Removal> plan(Block reported) {
        // The first is false on a standby, whose knowledge lags.
        if (!blocks.isPopulatingReplQueues() || files.isInSafeMode()) {
            return Optional.empty();
        }
        var block = blocks.getStoredBlock(reported);
        if (block == null || block.isDeleted() || !block.isComplete() || block.isStriped()) {
            return Optional.empty();
        }
        var datanodes = blocks.getDatanodeManager();
        // HDFS mends the block by itself if it has a place for another copy. A drained DataNode is none.
        Set<DatanodeDescriptor> others = datanodes.getDatanodes();
        for (DatanodeStorageInfo storage : blocks.getStorages(block)) {
            others.remove(storage.getDatanodeDescriptor());
        }
        if (others.stream().anyMatch(other -> other.isAlive() && other.isInService())) {
            return Optional.empty();
        }
        DatanodeDescriptor damaged = null;
        var good = new ArrayList<DatanodeStorageInfo>();
        for (var storage : blocks.getStorages(block)) {
            var holder = storage.getDatanodeDescriptor();
            // HDFS still counts the copy on a silent DataNode, which may be gone.
            if (holder.isStale(datanodes.getStaleInterval())) {
                return Optional.empty();
            }
            if (blocks.isReplicaCorrupt(block, holder)) {
                damaged = holder;
            } else if (holder.isInService() && storage.getState() == State.NORMAL && !blocks.isExcess(holder, block)) {
                good.add(storage);
            }
        }
        return damaged == null || good.isEmpty()
                ? Optional.empty()
                : Optional.of(new Removal(damaged, good, new ExtendedBlock(blocks.getBlockPoolId(), new Block(block))));
    }

    private void deleteIfStillPlanned(Block reported, Removal removal) {
        files.writeLock();
        try {
            if (plan(reported).equals(Optional.of(removal))) {
                delete(reported, removal.damaged());
            }
        } finally {
            files.writeUnlock();
        }
    }

    private void delete(Block reported, DatanodeDescriptor damaged) {
        var block = blocks.getStoredBlock(reported);
        LOG.warn("Deleting the damaged copy of {} on {}, so that a good one can take its place", block, damaged);
        // HDFS remembers only the first damaged copy's generation stamp. SyncingDataset also deletes an older copy.
        boolean isNewer = reported.getGenerationStamp() > block.getGenerationStamp();
        blocks.addToInvalidates(new Block(isNewer ? reported : block), damaged);
        blocks.removeStoredBlock(block, damaged);
    }

    private <T> T locked(Supplier<T> reading) {
        files.readLock();
        try {
            return reading.get();
        } finally {
            files.readUnlock();
        }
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
