package org.apache.hadoop.hdfs.server.blockmanagement;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.blockmanagement.ReplicaVerifier.Verdict;
import org.apache.hadoop.hdfs.server.namenode.DamageReports;
import org.apache.hadoop.hdfs.server.namenode.DamageReports.Copy;
import org.apache.hadoop.hdfs.server.namenode.DamageReports.Report;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;

/**
 * The copies that this NameNode counts as good although they are among the {@link DamageReports}. Either it has forgotten
 * the damage, or the copy has been replaced since. Only reading the copy tells which.
 */
final class DoubtedReplicas implements DoubtedReplicasMXBean {
    /** By then a DataNode that is heard has carried out the order to delete its copy. */
    private static final Duration KEPT_WITHOUT_A_COPY = Duration.ofDays(1);

    /** Any count above zero keeps the cluster from being called whole. */
    private static final int UNKNOWN_COUNT = 1;

    /** Some damage only ever breaks the read off. After so many tries a copy is replaced, if another is intact. */
    static final int MOST_FAILED_READS = 20;

    private final Map<Copy, Integer> failedReads = new HashMap<>();
    private final FSNamesystem files;
    private final BlockManager blocks;
    private final DamageReports reports;
    private final ReplicaVerifier verifier;

    DoubtedReplicas(FSNamesystem files, ReplicaVerifier verifier) {
        this.files = files;
        this.blocks = files.getBlockManager();
        this.reports = new DamageReports(files);
        this.verifier = verifier;
    }

    /** A takeover may hold the lock for minutes, and a NameNode that is silent for so long is killed. */
    @Override
    public int getCount() {
        Lock lock = files.getFsLockForTests().readLock();
        try {
            if (!lock.tryLock(1, TimeUnit.SECONDS)) {
                return UNKNOWN_COUNT;
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return UNKNOWN_COUNT;
        }
        try {
            return select(this::ifCountedAsGood).size();
        } finally {
            lock.unlock();
        }
    }

    /** Reads each, and drops its report or marks it as damaged. Only a leader may, and not under its lock. */
    void settle() throws IOException {
        List<LocatedBlock> doubted = select(this::ifCountedAsGood);
        failedReads
                .keySet()
                .retainAll(doubted.stream().map(DoubtedReplicas::nameOf).collect(Collectors.toSet()));
        for (LocatedBlock copy : doubted) {
            Verdict verdict = verifier.verify(copy);
            if (verdict == Verdict.INTACT) {
                reports.remove(nameOf(copy));
            } else if (verdict == Verdict.DAMAGED) {
                markAsDamaged(copy);
            } else if (failedReads.merge(nameOf(copy), 1, Integer::sum) >= MOST_FAILED_READS
                    && countedCopies(copy.getBlock()).stream()
                            .filter(other -> !nameOf(other).equals(nameOf(copy)))
                            .anyMatch(verifier::isIntact)) {
                markAsDamaged(copy);
            }
        }
        for (Copy gone :
                select(report -> Optional.of(report).filter(this::isObsolete).map(Report::copy))) {
            reports.remove(gone);
        }
    }

    private static Copy nameOf(LocatedBlock copy) {
        return new Copy(copy.getBlock().getBlockId(), copy.getLocations()[0].getDatanodeUuid());
    }

    private List<LocatedBlock> countedCopies(ExtendedBlock block) {
        files.readLock();
        try {
            return StreamSupport.stream(
                            blocks.getStorages(block.getLocalBlock()).spliterator(), false)
                    .map(storage -> new Copy(
                            block.getBlockId(), storage.getDatanodeDescriptor().getDatanodeUuid()))
                    .flatMap(copy -> ifCountedAsGood(new Report(copy, 0)).stream())
                    .toList();
        } finally {
            files.readUnlock();
        }
    }

    private void markAsDamaged(LocatedBlock copy) throws IOException {
        files.writeLock();
        try {
            blocks.findAndMarkBlockAsCorrupt(copy.getBlock(), copy.getLocations()[0], null, "it was reported earlier");
        } finally {
            files.writeUnlock();
        }
    }

    /** A silent DataNode's copies cannot be read, and are all in doubt anyway. */
    private Optional<LocatedBlock> ifCountedAsGood(Report report) {
        BlockInfo block = blockOf(report);
        if (block == null || block.isDeleted() || !block.isComplete()) {
            return Optional.empty();
        }
        var named = new ExtendedBlock(blocks.getBlockPoolId(), new Block(block));
        return holderIfHeard(report)
                .filter(holder -> !blocks.isReplicaCorrupt(block, holder))
                .map(block::findStorageInfo)
                .map(storage -> BlockManager.newLocatedBlock(named, new DatanodeStorageInfo[] {storage}, 0, false));
    }

    private boolean isObsolete(Report report) {
        BlockInfo block = blockOf(report);
        if (block == null || block.isDeleted()) {
            return true;
        }
        return System.currentTimeMillis() - report.madeMillis() > KEPT_WITHOUT_A_COPY.toMillis()
                && holderIfHeard(report)
                        .filter(holder -> holder.checkBlockReportReceived() && block.findStorageInfo(holder) == null)
                        .isPresent();
    }

    private BlockInfo blockOf(Report report) {
        return blocks.getStoredBlock(new Block(report.copy().blockId()));
    }

    private Optional<DatanodeDescriptor> holderIfHeard(Report report) {
        DatanodeManager datanodes = blocks.getDatanodeManager();
        return Optional.ofNullable(datanodes.getDatanode(report.copy().holder()))
                .filter(holder -> !holder.isStale(datanodes.getStaleInterval()));
    }

    private <T> List<T> select(Function<Report, Optional<T>> choice) {
        files.readLock();
        try {
            return reports.list().stream().map(choice).flatMap(Optional::stream).toList();
        } finally {
            files.readUnlock();
        }
    }
}
