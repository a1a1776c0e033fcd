package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.SavedStore.DAYS;
import static hypercube.store.SavedStore.OTHER_UNIT;
import static hypercube.store.SavedStore.TRANSFERS;
import static hypercube.store.SavedStore.assertWhole;
import static hypercube.store.SavedStore.damage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.table.SnapshotContents;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSTestUtil;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A store without checksums is put on HDFS, which makes its own from whatever bytes it is given. */
@Tag("slow")
class CopiesOnHdfsTest {
    private static MiniDFSCluster cluster;

    @TempDir
    Path folder;

    private SavedStore saved;
    private Fixture it;
    private Path local;
    private String name;

    @BeforeAll
    static void start(@TempDir Path base) throws IOException {
        var settings = new Configuration();
        settings.setInt("dfs.datanode.scan.period.hours", -1);
        settings.setInt("dfs.heartbeat.interval", 1);
        settings.setInt("dfs.namenode.redundancy.interval.seconds", 1);
        settings.setInt("dfs.client.retry.window.base", 10);
        cluster = new MiniDFSCluster.Builder(settings, base.toFile()).build();
        hdfs(); // Hadoop keeps the first client, with its settings.
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void upload() throws IOException {
        saved = SavedStore.unpack("cf07cd8", folder.resolve("saved"));
        local = saved.firstDay();
        name = saved.root().relativize(local).toString();
        it = Fixture.at(cluster.getURI() + "/" + UUID.randomUUID(), folder);
        hdfs().copyFromLocalFile(
                        new org.apache.hadoop.fs.Path(saved.root().toUri()),
                        it.disk().root());
    }

    @Test
    void aFileThatIsPutBackIsVerifiedAgain() throws IOException {
        assertEquals(DAYS, it.rows(TRANSFERS));
        var load = it.disk().path(name).getParent();
        long modified = hdfs().getFileStatus(load).getModificationTime();
        byte[] sound = damage(local, OTHER_UNIT);
        it.disk().write(name, Files.readAllBytes(local));
        hdfs().setTimes(load, modified, -1);
        assertFails(ErrorCode.CORRUPT_STORE, name, () -> it.rows(TRANSFERS));
        it.disk().write(name, sound);
        assertWhole(it);
    }

    @Test
    void soIsOneThatIsPutBackAfterItsScanWasPlanned() throws IOException {
        assertEquals(DAYS, it.rows(TRANSFERS));
        var planned = it.spark().sql(TRANSFERS).javaRDD();
        int rows = planned.collect().size();
        byte[] sound = damage(local, OTHER_UNIT);
        it.disk().write(name, Files.readAllBytes(local));
        assertFails(ErrorCode.CORRUPT_STORE, name, planned::collect);
        it.disk().write(name, sound);
        assertEquals(rows, planned.collect().size());
    }

    @Test
    void aFileThatIsCutShortGetsNoChecksum() throws IOException {
        byte[] sound = damage(local, file -> file.substring(0, file.length() - 9));
        it.disk().write(name, Files.readAllBytes(local));
        assertEquals(3, it.rows("FROM accounts").size());
        it.disk().write(name, sound);
        assertWhole(it);
    }

    /** There is one copy, so that it is the one that is asked. It is then replaced, as HDFS would from another. */
    @Test
    void norDoesOneWhoseCopyHasWrongChecksums() throws IOException {
        LocatedBlock block = cluster.getFileSystem()
                .getClient()
                .getLocatedBlocks(it.disk().path(name).toUri().getPath(), 0)
                .get(0);
        Path checksums = cluster.getBlockMetadataFile(0, block.getBlock()).toPath();
        damage(checksums, file -> file.substring(0, file.length() - 1) + (char) (file.charAt(file.length() - 1) ^ 1));
        assertEquals(3, it.rows("FROM accounts").size());
        it.disk().write(name, Files.readAllBytes(local));
        assertWhole(restoredFromABackup());
    }

    /** The damage lies among the file's pages, which are read by their ranges, and far from its footer. */
    @Test
    @Timeout(600)
    void aDamagedCopyIsPassedOverAndFailsTheScanIfItIsTheLast() throws Exception {
        it.replace("numbers=" + it.parquet("SELECT id, xxhash64(id) AS hash FROM range(0, 50000, 1, 1)"));
        String sums = "SELECT count(*), sum(id), bit_xor(hash) FROM numbers";
        List<String> right = it.rows(sums);
        var table = it.store().latest().orElseThrow().tables().get("numbers");
        String stored = it.store().snapshots().read(table).files().get(0).name();
        var file = it.disk().path(stored);
        ExtendedBlock block = DFSTestUtil.getFirstBlock(hdfs(), file);
        UnaryOperator<String> flip =
                bytes -> bytes.substring(0, 100_000) + (char) (bytes.charAt(100_000) ^ 1) + bytes.substring(100_001);

        cluster.startDataNodes(cluster.getConfiguration(0), 1, true, null, null);
        try {
            hdfs().setReplication(file, (short) 2);
            DFSTestUtil.waitReplication(hdfs(), file, (short) 2);
            damage(cluster.getBlockFile(0, block).toPath(), flip);
            // Either copy may be asked first. A reader that meets the damage reports it.
            while (cluster.getNamesystem().getCorruptReplicaBlocks() == 0) {
                assertEquals(right, it.rows(sums));
            }
            damage(cluster.getBlockFile(1, block).toPath(), flip);
            assertFails(ErrorCode.CORRUPT_STORE, stored, () -> it.rows(sums));
            assertDamageToBothCopiesAtOnceIsNamed(flip);
            assertDamageToBothCopiesOfAManifestIsNamed();
        } finally {
            DataNode second = cluster.getDataNodes().get(1);
            cluster.stopDataNode(1);
            cluster.setDataNodeDead(second.getDatanodeId());
        }
    }

    /** The store is moved, so that nothing of it is remembered. */
    private void assertDamageToBothCopiesOfAManifestIsNamed() throws Exception {
        String manifest = "versions/" + it.store().latest().orElseThrow().number();
        var file = it.disk().path(manifest);
        hdfs().setReplication(file, (short) 2);
        DFSTestUtil.waitReplication(hdfs(), file, (short) 2);
        ExtendedBlock block = DFSTestUtil.getFirstBlock(hdfs(), file);
        for (int copy = 0; copy < 2; copy++) {
            damage(cluster.getBlockFile(copy, block).toPath(), bytes -> "?" + bytes.substring(1));
        }
        var moved = it.disk().root().suffix("-moved");
        hdfs().rename(it.disk().root(), moved);
        assertFails(
                ErrorCode.CORRUPT_STORE,
                manifest,
                Fixture.at(moved.toString(), folder).store()::latest);
    }

    /** HDFS then reports neither copy, and says only that the block is missing. */
    private void assertDamageToBothCopiesAtOnceIsNamed(UnaryOperator<String> flip) throws Exception {
        it.replace("others=" + it.parquet("SELECT xxhash64(id) AS hash FROM range(0, 50000, 1, 1)"));
        var table = it.store().latest().orElseThrow().tables().get("others");
        String stored = it.store().snapshots().read(table).files().get(0).name();
        var file = it.disk().path(stored);
        hdfs().setReplication(file, (short) 2);
        DFSTestUtil.waitReplication(hdfs(), file, (short) 2);
        ExtendedBlock block = DFSTestUtil.getFirstBlock(hdfs(), file);
        for (int copy = 0; copy < 2; copy++) {
            damage(cluster.getBlockFile(copy, block).toPath(), flip);
        }
        assertFails(ErrorCode.CORRUPT_STORE, stored, () -> it.rows("SELECT bit_xor(hash) FROM others"));
        for (int copy = 0; copy < 2; copy++) {
            damage(cluster.getBlockFile(copy, block).toPath(), bytes -> bytes.replace("PAR1", "PAR2"));
        }
        assertFails(ErrorCode.CORRUPT_FILE, "Checksum", () -> it.replace("again=" + file));
    }

    /** An earlier build's migration recorded one copy's CRC-32C without reading the file. */
    @Test
    void aWrongChecksumFromThatIsTakenAgain() throws IOException {
        var wrong = new FileChecksum(null, 1L, DiskChecksums.of(it.disk()).identity(name), false);
        long version = it.store().latest().orElseThrow().number() + 1;
        var snapshots = it.store().snapshots();
        SnapshotContents table =
                snapshots.read(it.store().version(version - 1).tables().get("transfers"));
        List<SnapshotContents.File> files = table.files().stream()
                .map(file -> new SnapshotContents.File(
                        file.name(),
                        file.rows(),
                        file.bytes(),
                        file.rowGroups(),
                        file.bounds(),
                        file.name().equals(name) ? wrong : file.checksum(),
                        file.version()))
                .toList();
        var history = new VersionHistory(it.disk());
        var leases = new Leases(it.disk(), Duration.ofMinutes(5));
        try (var load = new LoadTransaction(it.disk(), history, leases)) {
            var snapshot =
                    snapshots.write(load.folder(), new SnapshotContents(table.schema(), files), Optional.empty());
            assertTrue(load.publish(new LoadVersion(
                    version,
                    load.id(),
                    Instant.EPOCH,
                    Optional.empty(),
                    new TreeMap<>(Map.of("transfers", snapshot)))));
        }
        it.store().expire(new RetentionPolicy(1, Duration.ZERO));
        assertEquals(DAYS, restoredFromABackup().rows(TRANSFERS));
    }

    private Fixture restoredFromABackup() {
        Backup backup = Backup.at(folder.resolve("backup").toString(), it.disk().hadoop());
        it.store().backUp(Optional.empty(), backup);
        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        restored.store().restore(backup, Optional.empty());
        return restored;
    }

    private static FileSystem hdfs() throws IOException {
        return cluster.getFileSystem();
    }
}
