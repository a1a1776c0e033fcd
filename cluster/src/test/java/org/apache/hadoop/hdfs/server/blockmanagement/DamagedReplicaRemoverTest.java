package org.apache.hadoop.hdfs.server.blockmanagement;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import hypercube.store.disk.VerifiedHdfs;
import hypercube.testing.ReservedPorts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.client.BlockReportOptions;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.SyncingDataset;
import org.apache.hadoop.hdfs.server.namenode.DamageRecordingRpcServer;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.metrics2.annotation.Metrics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A NameNode and three DataNodes run in this process. */
@Tag("slow")
class DamagedReplicaRemoverTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @TempDir
    Path folder;

    private final byte[] bytes = new byte[4096];
    private boolean scansCopies = true;
    private boolean runsPlugin = true;
    private String address = ANY_PORT;
    private List<Integer> dataPorts = List.of();
    private NameNode namenode;
    private final List<DataNode> datanodes = new ArrayList<>();

    @BeforeEach
    void formatAndStart() throws Exception {
        new Random(1).nextBytes(bytes);
        InProcessHdfs.prepare();
        NameNode.format(settings());
        start();
    }

    @Test
    void aCopyThatWasLeftHalfWrittenIsReplacedAfterARestart() throws Exception {
        try (var client = client();
                var file = (DFSOutputStream) client.create("/file", false)) {
            file.write(bytes, 0, 1024);
            file.hsync();
            datanodes.remove(0).shutdown();
            file.write(bytes, 1024, bytes.length - 1024);
        }
        stop();

        start();
        String name;
        try (var client = client()) {
            name = client.getLocatedBlocks("/file", 0).get(0).getBlock().getBlockName();
            await("three good copies", PATIENCE, () -> goodCopies(client) == 3);
        }
        stop();
        for (int i = 0; i < 3; i++) {
            assertArrayEquals(bytes, Files.readAllBytes(copy(i, name)));
        }
    }

    @Test
    void aBlockWithTwoDamagedCopiesGetsASecondGoodOneAndAThird() throws Exception {
        try (var client = client()) {
            var block = writeThreeCopies(client);
            for (int i = 0; i < 2; i++) {
                Files.write(copy(i, block.getBlockName()), new byte[bytes.length]);
            }
            reportCopies(client, block, 2);
            assertEquals(1, goodCopies(client));

            await("a second good copy", Duration.ofSeconds(10), () -> goodCopies(client) >= 2);
            await("a third", PATIENCE, () -> goodCopies(client) == 3);
            for (int i = 0; i < 3; i++) {
                assertArrayEquals(bytes, Files.readAllBytes(copy(i, block.getBlockName())));
            }
        }
    }

    @Test
    void aDrainedDataNodeHoldsNoRepairBack() throws Exception {
        try (var client = client()) {
            var block = writeThreeCopies(client);
            startDataNode(3);
            InProcessHdfs.awaitReports(namenode, 4, PATIENCE);
            var known = namenode.getNamesystem().getBlockManager().getDatanodeManager();
            known.getDatanode(datanodes.get(3).getDatanodeUuid()).setDecommissioned();
            Files.write(copy(0, block.getBlockName()), new byte[bytes.length]);
            reportCopies(client, block, 1);

            await("three good copies", PATIENCE, () -> goodCopies(client) == 3);
            assertArrayEquals(bytes, Files.readAllBytes(copy(0, block.getBlockName())));
        }
    }

    /** Each copy is damaged in another place, so between them they still have every byte. */
    @Test
    void noCopyIsDeletedIfTheLastGoodOneIsDamagedToo() throws Exception {
        try (var client = client()) {
            var block = writeThreeCopies(client);
            for (int i = 0; i < 3; i++) {
                var damaged = bytes.clone();
                damaged[i * (bytes.length - 1) / 2] ^= 1;
                Files.write(copy(i, block.getBlockName()), damaged);
            }
            reportCopies(client, block, 2);

            await("a report of the last copy", PATIENCE, () -> goodCopies(client) == 0);
            assertEquals(3, client.getLocatedBlocks("/file", 0).get(0).getLocations().length);
        }
    }

    /** The reported copy alone has the last byte. */
    @Test
    void noCopyIsDeletedIfBothUnreportedOnesAreDamagedToo() throws Exception {
        try (var client = client()) {
            ExtendedBlock block = writeThreeCopies(client);
            for (int i = 0; i < 3; i++) {
                byte[] damaged = bytes.clone();
                damaged[i == 0 ? 0 : bytes.length - 1] ^= 1;
                Files.write(copy(i, block.getBlockName()), damaged);
            }
            reportCopies(client, block, 1);

            await("a report of the others", PATIENCE, () -> goodCopies(client) == 0);
            assertEquals(3, client.getLocatedBlocks("/file", 0).get(0).getLocations().length);
        }
    }

    @Test
    void twoOutdatedCopiesWithDifferentStampsAreReplaced() throws Exception {
        ExtendedBlock block;
        try (var client = client()) {
            block = writeThreeCopies(client);
        }
        stop();
        String name = block.getBlockName();
        long stamp = block.getGenerationStamp();
        for (int i = 0; i < 2; i++) {
            Path copy = copy(i, name);
            Files.move(
                    copy.resolveSibling(name + "_" + stamp + ".meta"),
                    copy.resolveSibling(name + "_" + (stamp - 1 - i) + ".meta"));
            // A DataNode that stops in good order leaves a list of its copies for its next start.
            Files.delete(copy(i, "replicas"));
        }

        startServers();
        InProcessHdfs.awaitReports(namenode, 3, PATIENCE);
        try (var client = client()) {
            client.setSafeMode(SafeModeAction.SAFEMODE_LEAVE);
            await("three good copies", PATIENCE, () -> goodCopies(client) == 3);
        }
    }

    @Test
    void aRestartedNameNodeRemembersDamage() throws Exception {
        try (var client = client()) {
            ExtendedBlock block = writeThreeCopies(client);
            // Safe mode holds the repair back until the restart.
            client.setSafeMode(SafeModeAction.SAFEMODE_ENTER);
            Files.write(copy(0, block.getBlockName()), new byte[bytes.length]);
            reportCopies(client, block, 1);
            assertEquals(2, goodCopies(client));
        }
        stop();

        scansCopies = false;
        start();
        try (var client = client()) {
            // This is when, and in which order, the supervisor finds the cluster whole.
            await("three copies beyond doubt", PATIENCE, () -> doubtedCopies() == 0 && goodCopies(client) == 3);
            String name = client.getLocatedBlocks("/file", 0).get(0).getBlock().getBlockName();
            assertArrayEquals(bytes, Files.readAllBytes(copy(0, name)), "the damaged copy does not count");
        }
    }

    @Test
    void aCopyThatHasLostItsChecksumsIsReplacedThoughNobodyReadsIt() throws Exception {
        stop();
        scansCopies = false;
        start();
        try (var client = client()) {
            ExtendedBlock block = writeThreeCopies(client);
            Path checksums = copy(0, block.getBlockName() + "_" + block.getGenerationStamp() + ".meta");
            Files.delete(checksums);
            datanodes.get(0).triggerBlockReport(new BlockReportOptions.Factory().build());
            await("a new copy", PATIENCE, () -> Files.exists(checksums) && goodCopies(client) == 3);
        }
    }

    @Test
    void aTruncatedCopyIsReplacedButTheLastRemainsAreKept() throws Exception {
        stop();
        scansCopies = false;
        start();
        try (DFSClient client = client()) {
            String name = writeThreeCopies(client).getBlockName();
            byte[] half = Arrays.copyOf(bytes, bytes.length / 2);
            Path cut = Files.write(copy(0, name), half);
            datanodes.get(0).triggerBlockReport(new BlockReportOptions.Factory().build());
            await("a new copy", PATIENCE, () -> cut.toFile().length() == bytes.length && goodCopies(client) == 3);
            assertArrayEquals(bytes, Files.readAllBytes(cut));

            for (int i = 0; i < 3; i++) {
                Files.write(copy(i, name), half);
            }
            for (DataNode datanode : datanodes) {
                datanode.triggerBlockReport(new BlockReportOptions.Factory().build());
            }
            await("a report of every copy", PATIENCE, () -> goodCopies(client) == 0);
            assertEquals(3, client.getLocatedBlocks("/file", 0).get(0).getLocations().length);
            for (int i = 0; i < 3; i++) {
                assertArrayEquals(half, Files.readAllBytes(copy(i, name)));
            }
        }
    }

    @Test
    void truncatedChecksumsAreReportedThoughNobodyReadsThem() throws Exception {
        stop();
        scansCopies = false;
        runsPlugin = false;
        start();
        Configuration coarse = settings();
        coarse.setInt("dfs.bytes-per-checksum", 2048);
        try (DFSClient client = client();
                DFSClient coarseClient = new DFSClient(namenode.getNameNodeAddress(), coarse)) {
            // The second writer's sound files are shorter than the first one's damaged ones.
            for (DFSClient writer : List.of(client, coarseClient)) {
                ExtendedBlock block = writeThreeCopies(writer);
                String name = block.getBlockName() + "_" + block.getGenerationStamp() + ".meta";
                byte[] sound = Files.readAllBytes(copy(2, name));
                Files.write(copy(0, name), Arrays.copyOf(sound, sound.length - 1));
                Files.write(copy(1, name), new byte[0]);
                for (int i = 2; i >= 0; i--) {
                    datanodes.get(i).triggerBlockReport(new BlockReportOptions.Factory().build());
                }
                await("a report of both", PATIENCE, () -> goodCopies(client) <= 1);
                assertEquals(1, goodCopies(client), "the sound copy still counts");
                client.rename("/file", "/" + block.getBlockName(), Rename.NONE);
            }
        }
    }

    @Test
    void damageThatAReaderFindsWhileNoNameNodeRunsIsRemembered() throws Exception {
        stop();
        scansCopies = false;
        address = "127.0.0.1:" + ReservedPorts.take();
        dataPorts = List.of(ReservedPorts.take(), ReservedPorts.take(), ReservedPorts.take());
        start();
        Configuration impatient = settings();
        impatient.setInt("ipc.client.connect.max.retries", 0);
        try (VerifiedHdfs hdfs = new VerifiedHdfs()) {
            hdfs.initialize(URI.create("hdfs://" + address), impatient);
            DFSClient client = hdfs.getClient();
            String name = writeThreeCopies(client).getBlockName();
            Path damaged;
            try (DFSInputStream file = client.open("/file")) {
                DatanodeInfo preferred =
                        new HdfsDataInputStream(file).getAllBlocks().get(0).getLocations()[0];
                List<String> holders =
                        datanodes.stream().map(DataNode::getDatanodeUuid).toList();
                damaged = Files.write(copy(holders.indexOf(preferred.getDatanodeUuid()), name), new byte[bytes.length]);
                stopNameNode();
                assertArrayEquals(bytes, file.readNBytes(bytes.length));
                assertNotEquals(preferred, file.getCurrentDatanode(), "the reader has met the damage");
            }
            stop();

            start();
            await("the repair", PATIENCE, () -> isSound(damaged));
            await("three copies beyond doubt", PATIENCE, () -> doubtedCopies() == 0 && goodCopies(client) == 3);
        }
    }

    private boolean isSound(Path copy) throws IOException {
        try {
            return Arrays.equals(bytes, Files.readAllBytes(copy));
        } catch (NoSuchFileException beingReplaced) {
            return false;
        }
    }

    @Test
    void aCopyThatCannotBeReadCountsUntilManyTriesHaveFailedAndAnotherIsIntact() throws Exception {
        stop();
        runsPlugin = false;
        start();
        try (DFSClient client = client()) {
            ExtendedBlock block = writeThreeCopies(client);
            String report = block.getBlockId() + "_" + datanodes.get(0).getDatanodeUuid();
            client.mkdirs("/.damaged-copies/" + report, null, true);
            DoubtedReplicas doubted = new DoubtedReplicas(namenode.getNamesystem(), new ReplicaVerifier(namenode));
            datanodes.remove(0).shutdown();
            doubted.settle();
            assertEquals(3, goodCopies(client), "one failed read proves nothing");

            datanodes.forEach(DataNode::shutdown);
            datanodes.clear();
            for (int i = 0; i < DoubtedReplicas.MOST_FAILED_READS; i++) {
                doubted.settle();
            }
            assertEquals(3, goodCopies(client), "it may be the last sound copy");
            assertEquals(1, doubted.getCount());

            startDataNode(1);
            await("the end of the doubt", PATIENCE, () -> {
                doubted.settle();
                return doubted.getCount() == 0 && goodCopies(client) == 2;
            });
        }
    }

    private static int doubtedCopies() throws JMException {
        var bean = new ObjectName("Hadoop:service=NameNode,name=DoubtedReplicas");
        return (int) ManagementFactory.getPlatformMBeanServer().getAttribute(bean, "Count");
    }

    private ExtendedBlock writeThreeCopies(DFSClient client) throws Exception {
        try (var file = client.create("/file", false)) {
            file.write(bytes);
        }
        await("three good copies", PATIENCE, () -> goodCopies(client) == 3);
        return client.getLocatedBlocks("/file", 0).get(0).getBlock();
    }

    /** One report names all, so the plugin never sees only some of them. */
    private void reportCopies(DFSClient client, ExtendedBlock block, int count) throws IOException {
        var holders = datanodes.stream()
                .limit(count)
                .map(datanode -> new DatanodeInfo.DatanodeInfoBuilder()
                        .setNodeID(datanode.getDatanodeId())
                        .build())
                .toArray(DatanodeInfo[]::new);
        client.reportBadBlocks(new LocatedBlock[] {new LocatedBlock(block, holders)});
    }

    private static int goodCopies(DFSClient client) throws IOException {
        var block = client.getLocatedBlocks("/file", 0).get(0);
        return block.isCorrupt() ? 0 : block.getLocations().length;
    }

    private Path copy(int datanode, String name) throws IOException {
        try (var files = Files.walk(folder.resolve("datanode" + datanode))) {
            return files.filter(file -> file.endsWith(name)).findAny().orElseThrow();
        }
    }

    private Configuration settings() {
        var settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + address);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        if (runsPlugin) {
            settings.set("dfs.namenode.plugins", DamagedReplicaRemover.class.getName());
        } else {
            settings.setLong(
                    "dfs.namenode.stale.datanode.interval",
                    Duration.ofMinutes(10).toMillis());
        }
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.datanode.address", ANY_PORT);
        settings.set("dfs.datanode.ipc.address", ANY_PORT);
        settings.set("dfs.datanode.http.address", ANY_PORT);
        settings.set("dfs.datanode.hostname", "127.0.0.1");
        settings.set("dfs.datanode.fsdataset.factory", SyncingDataset.Factory.class.getName());
        settings.setInt("dfs.datanode.scan.period.hours", scansCopies ? 0 : -1);
        settings.set("dfs.blocksize", "1m");
        settings.set("dfs.heartbeat.interval", "1s");
        settings.set("dfs.namenode.redundancy.interval.seconds", "1s");
        settings.set("dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER");
        settings.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        settings.setInt("dfs.namenode.replication.min", 2);
        settings.setInt("dfs.namenode.safemode.extension", 0);
        settings.setInt("dfs.namenode.reconstruction.pending.timeout-sec", 2);
        settings.setInt("dfs.client.block.write.locateFollowingBlock.retries", 10);
        return settings;
    }

    @Metrics(name = "NameNode", context = "dfs")
    private static final class RecordingNameNode extends NameNode {
        RecordingNameNode(Configuration settings) throws IOException {
            super(settings);
        }

        @Override
        protected NameNodeRpcServer createRpcServer(Configuration settings) throws IOException {
            return new DamageRecordingRpcServer(settings, this);
        }
    }

    private void startServers() throws IOException {
        namenode = new RecordingNameNode(settings());
        for (int i = 0; i < 3; i++) {
            startDataNode(i);
        }
    }

    private void startDataNode(int i) throws IOException {
        var settings = settings();
        settings.set(
                "fs.defaultFS",
                "hdfs://127.0.0.1:" + namenode.getNameNodeAddress().getPort());
        settings.set(
                "dfs.datanode.data.dir", folder.resolve("datanode" + i).toUri().toString());
        if (!dataPorts.isEmpty()) {
            settings.set("dfs.datanode.address", "127.0.0.1:" + dataPorts.get(i));
        }
        datanodes.add(DataNode.createDataNode(null, settings));
    }

    private void start() throws Exception {
        startServers();
        var blocks = namenode.getNamesystem().getBlockManager();
        await("every DataNode's report", PATIENCE, () -> {
            var reported = blocks.getDatanodeManager().getDatanodes().stream()
                    .flatMap(datanode -> List.of(datanode.getStorageInfos()).stream())
                    .filter(storage -> storage.getBlockReportCount() > 0);
            return reported.count() == 3 && !namenode.isInSafeMode();
        });
    }

    private DFSClient client() throws IOException {
        return new DFSClient(namenode.getNameNodeAddress(), settings());
    }

    @AfterEach
    void stop() {
        datanodes.forEach(DataNode::shutdown);
        datanodes.clear();
        stopNameNode();
    }

    private void stopNameNode() {
        if (namenode != null) {
            namenode.stop();
            namenode.join();
            namenode = null;
        }
    }
}
