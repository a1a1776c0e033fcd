package org.apache.hadoop.hdfs;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/** What the tests share that run HDFS's servers in their own process. */
public final class InProcessHdfs {
    public static final String ANY_PORT = "127.0.0.1:0";

    private InProcessHdfs() {}

    /** The servers look for the folders of their web pages on the class path, and share one system of metrics. */
    public static void prepare() throws Exception {
        DefaultMetricsSystem.setMiniClusterMode(true);
        var classes = InProcessHdfs.class.getProtectionDomain().getCodeSource();
        for (var pages : List.of("hdfs", "datanode", "journal", "static")) {
            Files.createDirectories(Path.of(classes.getLocation().toURI()).resolve("webapps/" + pages));
        }
    }

    /** Starts a DataNode on the disk {@code folder}. It knows of one NameNode only. */
    public static DataNode startDataNode(Configuration base, InetSocketAddress namenode, Path folder)
            throws IOException {
        var settings = new HdfsConfiguration(base);
        settings.set("fs.defaultFS", "hdfs://127.0.0.1:" + namenode.getPort());
        settings.set("dfs.datanode.data.dir", folder.toUri().toString());
        settings.set("dfs.datanode.address", ANY_PORT);
        settings.set("dfs.datanode.ipc.address", ANY_PORT);
        settings.set("dfs.datanode.http.address", ANY_PORT);
        settings.setIfUnset("dfs.datanode.hostname", "127.0.0.1");
        settings.set("dfs.heartbeat.interval", "1s");
        return DataNode.createDataNode(null, settings);
    }

    /** Waits until that many DataNodes have listed their copies to the NameNode. */
    public static void awaitReports(NameNode namenode, int count, Duration limit) throws Exception {
        var datanodes = namenode.getNamesystem().getBlockManager().getDatanodeManager();
        await(
                "every DataNode's report",
                limit,
                () -> datanodes.getDatanodes().stream()
                                .filter(DatanodeDescriptor::checkBlockReportReceived)
                                .count()
                        == count);
    }

    public static void await(String what, Duration limit, Callable<Boolean> condition) throws Exception {
        var deadline = Instant.now().plus(limit);
        while (!condition.call()) {
            assertTrue(Instant.now().isBefore(deadline), "Waited in vain for " + what);
            Thread.sleep(100);
        }
    }
}
