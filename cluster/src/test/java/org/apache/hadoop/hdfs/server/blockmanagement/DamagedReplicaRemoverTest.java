package org.apache.hadoop.hdfs.server.blockmanagement;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A NameNode and three DataNodes run in this process. */
@Tag("slow")
class DamagedReplicaRemoverTest {
    private static final String ANY_PORT = "127.0.0.1:0";

    @TempDir
    Path folder;

    private NameNode namenode;
    private final List<DataNode> datanodes = new ArrayList<>();

    /** The servers look for the folders of their web pages on the class path. */
    @BeforeAll
    static void makeFoldersForPages() throws Exception {
        var classes = DamagedReplicaRemoverTest.class.getProtectionDomain().getCodeSource();
        for (var pages : List.of("hdfs", "datanode", "static")) {
            Files.createDirectories(Path.of(classes.getLocation().toURI()).resolve("webapps/" + pages));
        }
    }

    @Test
    void aCopyThatWasLeftHalfWrittenIsReplacedAfterARestart() throws Exception {
        var bytes = new byte[4096];
        new Random(1).nextBytes(bytes);
        DefaultMetricsSystem.setMiniClusterMode(true);
        NameNode.format(settings());
        start();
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
            await("three good copies", () -> {
                var block = client.getLocatedBlocks("/file", 0).get(0);
                return !block.isCorrupt() && block.getLocations().length == 3;
            });
        }
        stop();
        for (int i = 0; i < 3; i++) {
            try (var files = Files.walk(folder.resolve("datanode" + i))) {
                var copy = files.filter(file -> file.endsWith(name)).findAny().orElseThrow();
                assertArrayEquals(bytes, Files.readAllBytes(copy));
            }
        }
    }

    private Configuration settings() {
        var settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        settings.set("dfs.namenode.plugins", DamagedReplicaRemover.class.getName());
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.datanode.address", ANY_PORT);
        settings.set("dfs.datanode.ipc.address", ANY_PORT);
        settings.set("dfs.datanode.http.address", ANY_PORT);
        settings.set("dfs.datanode.hostname", "127.0.0.1");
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

    private void start() throws Exception {
        namenode = new NameNode(settings());
        for (int i = 0; i < 3; i++) {
            var settings = settings();
            settings.set(
                    "fs.defaultFS",
                    "hdfs://127.0.0.1:" + namenode.getNameNodeAddress().getPort());
            settings.set(
                    "dfs.datanode.data.dir",
                    folder.resolve("datanode" + i).toUri().toString());
            datanodes.add(DataNode.createDataNode(null, settings));
        }
        var blocks = namenode.getNamesystem().getBlockManager();
        await("every DataNode's report", () -> {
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
        if (namenode != null) {
            namenode.stop();
            namenode.join();
            namenode = null;
        }
    }

    private static void await(String what, Callable<Boolean> condition) throws Exception {
        var deadline = Instant.now().plusSeconds(90);
        while (!condition.call()) {
            assertTrue(Instant.now().isBefore(deadline), "Waited in vain for " + what);
            Thread.sleep(100);
        }
    }
}
