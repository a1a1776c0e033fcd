package org.apache.hadoop.hdfs.server.datanode.fsdataset.impl;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A NameNode and three DataNodes run in this process, and the JVM's flight recorder notes every sync. */
@Tag("slow")
class SyncingDatasetTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final String FILE = "/file";

    @TempDir
    Path folder;

    private final List<DataNode> datanodes = new ArrayList<>();
    private final Recording syncs = new Recording();
    private NameNode namenode;
    private DFSClient client;
    private DFSOutputStream file;
    private long firstStamp;

    /** Leaves a file open whose bytes have reached every DataNode, so that only its closing packet is still to come. */
    @BeforeEach
    void start() throws Exception {
        InProcessHdfs.prepare();
        NameNode.format(settings());
        namenode = new NameNode(settings());
        for (int i = 0; i < 3; i++) {
            datanodes.add(InProcessHdfs.startDataNode(
                    settings(), namenode.getNameNodeAddress(), folder.resolve("datanode" + i)));
        }
        InProcessHdfs.awaitReports(namenode, 3, PATIENCE);
        client = new DFSClient(namenode.getNameNodeAddress(), settings());
        file = (DFSOutputStream) client.create(FILE, false);
        file.write(new byte[1024]);
        file.hflush();
        firstStamp = block().getGenerationStamp();
        syncs.enable("jdk.FileForce").withoutThreshold();
        syncs.start();
    }

    @Test
    void aCloseThatLostItsConnectionIsSynced() throws Exception {
        var broken = new AtomicBoolean();
        DataNodeFaultInjector.set(new DataNodeFaultInjector() {
            @Override
            public void stopSendingPacketDownstream(String mirror) {
                if (!broken.getAndSet(true)) {
                    throw new IllegalStateException("The first DataNode hangs up on both sides");
                }
            }
        });
        file.close();
        assertTrue(broken.get(), "the fault struck");
        assertRecoveredAndSynced();
    }

    @Test
    void aFileWhoseWriterIsGoneIsSyncedWhenItIsClosedForIt() throws Exception {
        client.getNamenode().recoverLease(FILE, "another client");
        await("the recovery", PATIENCE, () -> client.isFileClosed(FILE));
        assertRecoveredAndSynced();
    }

    private void assertRecoveredAndSynced() throws IOException {
        Set<Path> synced = synced();
        ExtendedBlock block = block();
        assertTrue(block.getGenerationStamp() > firstStamp, "the block was recovered");
        int copies = 0;
        for (var datanode : datanodes) {
            if (datanode.getFSDataset().isValidBlock(block) && stampAt(datanode, block) == block.getGenerationStamp()) {
                var copy = datanode.getFSDataset().getBlockLocalPathInfo(block);
                var data = Path.of(copy.getBlockPath());
                var unsynced = new HashSet<>(Set.of(data, Path.of(copy.getMetaPath())));
                for (var above = data.getParent(); !above.endsWith("current"); above = above.getParent()) {
                    unsynced.add(above);
                }
                unsynced.removeAll(synced);
                assertEquals(Set.of(), unsynced, "these were not synced");
                copies++;
            }
        }
        assertTrue(copies >= 2, copies + " copies");
    }

    private static long stampAt(DataNode datanode, ExtendedBlock block) throws IOException {
        return datanode.getFSDataset()
                .getStoredBlock(block.getBlockPoolId(), block.getBlockId())
                .getGenerationStamp();
    }

    private Set<Path> synced() throws IOException {
        var record = folder.resolve("syncs.jfr");
        syncs.dump(record);
        return RecordingFile.readAllEvents(record).stream()
                .map(event -> event.getString("path"))
                .filter(Objects::nonNull)
                .map(Path::of)
                .collect(Collectors.toSet());
    }

    private ExtendedBlock block() throws IOException {
        return client.getLocatedBlocks(FILE, 0).get(0).getBlock();
    }

    private Configuration settings() {
        var settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.datanode.fsdataset.factory", SyncingDataset.Factory.class.getName());
        settings.setBoolean("dfs.datanode.synconclose", true);
        settings.set("dfs.blocksize", "1m");
        // A writer that is idle for half of this sends a packet to keep its connection.
        settings.setInt("dfs.client.socket-timeout", 600_000);
        settings.set("dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER");
        settings.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        // Nothing is copied anew during a test, so every finished copy is one that the recovery finished.
        settings.set("dfs.namenode.redundancy.interval.seconds", "1h");
        settings.setInt("dfs.namenode.replication.min", 2);
        settings.setInt("dfs.client.block.write.locateFollowingBlock.retries", 10);
        return settings;
    }

    @AfterEach
    void stop() throws IOException {
        DataNodeFaultInjector.set(new DataNodeFaultInjector());
        syncs.close();
        client.closeAllFilesBeingWritten(true);
        client.close();
        datanodes.forEach(DataNode::shutdown);
        namenode.stop();
    }
}
