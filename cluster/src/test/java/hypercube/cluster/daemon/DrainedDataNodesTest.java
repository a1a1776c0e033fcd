package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The NameNode and the DataNode of one machine run in this process. */
@Tag("slow")
class DrainedDataNodesTest {
    private static final String LIST_PROPERTY = "hypercube.test.drained";

    @TempDir
    private Path folder;

    private NameNode namenode;
    private DataNode datanode;

    @BeforeEach
    void start() throws Exception {
        InProcessHdfs.prepare();
        Path list = HdfsSettings.drainedList(context(""));
        Files.createDirectories(list.getParent());
        // A NameNode looks the list's name up anew on the class path each time.
        System.setProperty(LIST_PROPERTY, Files.createFile(list).toString());
        Configuration.addDefaultResource("drained-site.xml");
        Configuration settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + InProcessHdfs.ANY_PORT);
        settings.set("dfs.namenode.http-address", InProcessHdfs.ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        NameNode.format(settings);
        namenode = new NameNode(settings);
        datanode = InProcessHdfs.startDataNode(settings, namenode.getNameNodeAddress(), folder.resolve("datanode"));
        InProcessHdfs.awaitReports(namenode, 1, Duration.ofSeconds(90));
    }

    @Test
    void aDrainedMachineCountsAgainOnlyWhenItServes() throws IOException {
        NodeContext context = context("port.namenode = "
                + namenode.getNameNodeAddress().getPort() + "\nport.datanode = " + datanode.getXferPort());
        Set<Machine> serving = new HashSet<>();
        var drained = new DrainedDataNodes(context, serving::contains);
        DatanodeDescriptor known =
                namenode.getNamesystem().getBlockManager().getDatanodeManager().getDatanode(datanode.getDatanodeUuid());

        List<Machine> draining = List.of(context.machine());
        assertEquals(draining, drained.tell(draining));
        assertFalse(known.isInService());

        assertEquals(List.of(), drained.tell(List.of()));
        assertFalse(known.isInService(), "the NameNode counts on the copies of a machine that has gone");

        serving.add(context.machine());
        drained.tell(List.of());
        assertTrue(known.isInService());
    }

    private NodeContext context(String ports) throws IOException {
        String lines =
                "secure = false\nmachines = a, b, c\naddresses = 127.0.0.[1-3]\ndata = data\npatience.seconds = 120\n";
        ClusterSpec spec = ClusterFile.read(Files.writeString(folder.resolve("cluster.conf"), lines + ports));
        return new NodeContext(spec, spec.machine("a"), new InstalledBuild(folder, folder));
    }

    @AfterEach
    void stop() {
        System.setProperty(LIST_PROPERTY, "");
        datanode.shutdown();
        namenode.stop();
    }
}
