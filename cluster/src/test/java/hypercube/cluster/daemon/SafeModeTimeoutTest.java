package hypercube.cluster.daemon;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.testing.ReservedPorts;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A NameNode and a DataNode run in this process. */
@Tag("slow")
class SafeModeTimeoutTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @TempDir
    Path folder;

    private NameNode namenode;
    private DataNode datanode;

    @Test
    void blocksThatTheLogLacksAreGivenUpOnlyAfterAnAcceptedLoss() throws Exception {
        InProcessHdfs.prepare();
        NameNode.format(settings("lost"));
        FileUtils.copyDirectory(
                folder.resolve("lost").toFile(), folder.resolve("old").toFile());
        start("lost");
        InProcessHdfs.await("the end of safe mode", PATIENCE, () -> !namenode.isInSafeMode());
        try (DFSClient client = new DFSClient(namenode.getNameNodeAddress(), settings("lost"));
                OutputStream file = client.create("/load", false)) {
            file.write(1);
        }
        stop();

        start("old");
        outwait(false);
        String told = NameNodeDaemon.inSafeMode(namenode.getNamesystem().getSafemode())
                .detail();
        assertTrue(told.contains("loads that its log lacks"), told);
        outwait(true);
        assertFalse(namenode.isInSafeMode(), "it has left safe mode");
    }

    private void outwait(boolean hasAcceptedLoss) throws Exception {
        ClusterSpec spec =
                ClusterFile.parse("""
                secure = false
                data = data
                machines = m[1-3]
                addresses = 127.0.0.[1-3]
                ipc.client.rpc-timeout.ms = 90000
                port.namenode = %d
                port.node = %d
                """.formatted(namenode.getNameNodeAddress().getPort(), ReservedPorts.take()), folder);
        SafeModeTimeout timeout =
                new SafeModeTimeout(new NodeContext(spec, spec.machine("m1"), new InstalledBuild(folder, folder)));
        timeout.stillOn(2, hasAcceptedLoss, 0);
        timeout.stillOn(2, hasAcceptedLoss, 2 * spec.patience().toNanos());
    }

    private void start(String disk) throws Exception {
        namenode = new NameNode(settings(disk));
        datanode =
                InProcessHdfs.startDataNode(settings(disk), namenode.getNameNodeAddress(), folder.resolve("datanode"));
        InProcessHdfs.awaitReports(namenode, 1, PATIENCE);
    }

    private Configuration settings(String disk) {
        Configuration settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + ANY_PORT);
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve(disk).toUri().toString());
        // The old one is still in safe mode when the DataNode reports.
        settings.setInt("dfs.namenode.safemode.min.datanodes", disk.equals("old") ? 2 : 0);
        return settings;
    }

    @AfterEach
    void stop() {
        datanode.shutdown();
        namenode.stop();
        namenode.join();
    }
}
