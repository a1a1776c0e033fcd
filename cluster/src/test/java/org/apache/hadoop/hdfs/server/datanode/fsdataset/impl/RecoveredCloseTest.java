package org.apache.hadoop.hdfs.server.datanode.fsdataset.impl;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.StoreDisk;
import hypercube.store.disk.VerifiedHdfs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.datanode.DataStorage;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Our writers on HDFS's own DataNodes, which sync no block that a recovery closes. */
@Tag("slow")
class RecoveredCloseTest {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int LAST_BLOCK_BYTES = 1000;

    @TempDir
    Path folder;

    private final byte[] bytes = new byte[BLOCK_BYTES + LAST_BLOCK_BYTES];
    private final List<DataNode> datanodes = new ArrayList<>();
    private final Set<Long> struckBlocks = ConcurrentHashMap.newKeySet();
    private final VerifiedHdfs hdfs = new VerifiedHdfs();
    private NameNode namenode;
    private StoreDisk disk;

    @BeforeEach
    void start() throws Exception {
        new Random(1).nextBytes(bytes);
        InProcessHdfs.prepare();
        NameNode.format(settings());
        namenode = new NameNode(settings());
        for (int i = 0; i < 3; i++) {
            datanodes.add(InProcessHdfs.startDataNode(
                    settings(), namenode.getNameNodeAddress(), folder.resolve("datanode" + i)));
        }
        InProcessHdfs.awaitReports(namenode, 3, Duration.ofSeconds(90));
        hdfs.initialize(DFSUtilClient.getNNUri(namenode.getNameNodeAddress()), settings());
        disk = StoreDisk.at(hdfs.getUri() + "/", settings());
    }

    @ParameterizedTest
    @ValueSource(ints = {BLOCK_BYTES, LAST_BLOCK_BYTES})
    void aStoresFileIsSyncedWhicheverBlockLosesItsConnection(int blockBytes) throws IOException {
        breakCloses(1, blockBytes);
        disk.write("file", bytes);
        assertEquals(1, struckBlocks.size(), "the fault struck");
        assertWholeAndSynced();
    }

    @Test
    void soIsOneThatSparkWrites() throws IOException {
        breakCloses(1, LAST_BLOCK_BYTES);
        try (OutputStream out = hdfs.create(disk.path("file"), false)) {
            for (byte value : bytes) {
                out.write(value);
            }
        }
        assertEquals(1, struckBlocks.size(), "the fault struck");
        assertWholeAndSynced();
    }

    @Test
    void aFileThatIsNeverSyncedFailsEveryTimeThatItIsClosed() throws IOException {
        breakCloses(Integer.MAX_VALUE, LAST_BLOCK_BYTES);
        OutputStream out = disk.create("file");
        out.write(bytes);
        assertThrows(IOException.class, out::close);
        assertThrows(IOException.class, out::close);
    }

    /** The file has two blocks of data and one of parity. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyFinishedBlockOfAnErasureCodedFileIsSynced(boolean oneCloseFails) throws IOException {
        hdfs.enableErasureCodingPolicy("XOR-2-1-1024k");
        hdfs.setErasureCodingPolicy(disk.root(), "XOR-2-1-1024k");
        List<WatchedDataset> disks = datanodes.stream()
                .map(datanode -> (WatchedDataset) datanode.getFSDataset())
                .toList();
        try (OutputStream plain = hdfs.getClient().create("/plain", false)) {
            plain.write(bytes);
        }
        disks.forEach(storage -> assertEquals(Set.of(), storage.syncedStamps, "HDFS syncs nothing by itself"));

        disks.get(0).failsToClose = oneCloseFails;
        disk.write("file", bytes);
        LocatedBlock group = hdfs.getClient().getLocatedBlocks("/file", 0).get(0);
        assertTrue(group.isStriped());
        Set<Long> stamp = Set.of(group.getBlock().getGenerationStamp());
        disks.forEach(storage -> assertEquals(storage.failsToClose ? Set.of() : stamp, storage.syncedStamps));
        assertArrayEquals(bytes, disk.read("file"));
    }

    /** Once every DataNode has all of a block's bytes, the next packet is the one that closes it. */
    private void breakCloses(int count, int blockBytes) {
        DataNodeFaultInjector.set(new DataNodeFaultInjector() {
            @Override
            public void stopSendingPacketDownstream(String mirror) {
                var blocks = namenode.getNamesystem().getBlockManager();
                long newest = blocks.getBlockIdManager().getLastAllocatedContiguousBlockId();
                boolean isClosing = datanodes.stream()
                        .map(datanode -> (FsDatasetImpl) datanode.getFSDataset())
                        .map(storage -> storage.volumeMap.get(blocks.getBlockPoolId(), newest))
                        .allMatch(copy -> copy != null && copy.getBytesOnDisk() == blockBytes);
                if (isClosing && struckBlocks.size() < count && struckBlocks.add(newest)) {
                    throw new IllegalStateException("The first DataNode hangs up on both sides");
                }
            }
        });
    }

    private void assertWholeAndSynced() throws IOException {
        for (LocatedBlock located :
                hdfs.getClient().getLocatedBlocks("/file", 0).getLocatedBlocks()) {
            ExtendedBlock block = located.getBlock();
            long copies = datanodes.stream()
                    .map(datanode -> (WatchedDataset) datanode.getFSDataset())
                    .filter(storage -> storage.syncedStamps.contains(block.getGenerationStamp()))
                    .count();
            assertTrue(copies >= 2, copies + " copies were synced under their present stamp");
        }
        assertArrayEquals(bytes, disk.read("file"));
    }

    /** HDFS's own storage. A copy's last sync is that of its folder, and no two blocks have the same stamp. */
    static final class WatchedDataset extends FsDatasetImpl {
        final Set<Long> syncedStamps = ConcurrentHashMap.newKeySet();
        volatile boolean failsToClose;

        WatchedDataset(DataNode datanode, DataStorage storage, Configuration settings) throws IOException {
            super(datanode, storage, settings);
        }

        @Override
        public void finalizeBlock(ExtendedBlock block, boolean syncsFolder) throws IOException {
            if (failsToClose) {
                throw new IOException("This DataNode hangs up");
            }
            super.finalizeBlock(block, syncsFolder);
            if (syncsFolder) {
                syncedStamps.add(block.getGenerationStamp());
            }
        }
    }

    static final class WatchedFactory extends FsDatasetSpi.Factory<WatchedDataset> {
        @Override
        public WatchedDataset newInstance(DataNode datanode, DataStorage storage, Configuration settings)
                throws IOException {
            return new WatchedDataset(datanode, storage, settings);
        }
    }

    private Configuration settings() {
        var settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.datanode.fsdataset.factory", WatchedFactory.class.getName());
        settings.setInt("dfs.blocksize", BLOCK_BYTES);
        // A writer that is idle for half of this sends a packet to keep its connection.
        settings.setInt("dfs.client.socket-timeout", 600_000);
        settings.set("dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER");
        settings.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        return settings;
    }

    @AfterEach
    void stop() throws IOException {
        DataNodeFaultInjector.set(new DataNodeFaultInjector());
        hdfs.close();
        disk.root().getFileSystem(disk.hadoop()).close();
        datanodes.forEach(DataNode::shutdown);
        namenode.stop();
    }
}
