package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.util.Time;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The NameNode and the DataNode of one machine run in this process. */
@Tag("slow")
class StoringMachinesTest {
    private static final String LIST_PROPERTY = "hypercube.test.drained";
    private static final String LEASE_LIMIT = "dfs.namenode.lease-hard-limit-sec";
    private static final String LEASE_PROPERTY = "hypercube.test.lease";
    private static final String HADOOPS_LIMIT = "1200";
    private static final int BLOCK_BYTES = 1 << 20;

    @TempDir
    private Path folder;

    private Configuration settings;
    private NameNode namenode;
    private DataNode datanode;

    @BeforeEach
    void start() throws Exception {
        InProcessHdfs.prepare();
        Path list = HdfsSettings.storingList(context(""));
        Files.createDirectories(list.getParent());
        // A NameNode looks up the limit of leases and the list's name on the class path, whatever settings it is given.
        System.setProperty(LEASE_PROPERTY, settingsOfOurNameNode().get(LEASE_LIMIT, HADOOPS_LIMIT));
        System.setProperty(LIST_PROPERTY, Files.createFile(list).toString());
        HdfsConfiguration.init();
        Configuration.addDefaultResource("drained-site.xml");
        settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://" + InProcessHdfs.ANY_PORT);
        settings.set("dfs.namenode.http-address", InProcessHdfs.ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        settings.set("dfs.namenode.decommission.interval", "2s");
        String provider = "dfs.namenode.hosts.provider.classname";
        settings.set(provider, settingsOfOurNameNode().get(provider));
        NameNode.format(settings);
        namenode = new NameNode(settings);
        datanode = InProcessHdfs.startDataNode(settings, namenode.getNameNodeAddress(), folder.resolve("datanode"));
        InProcessHdfs.awaitReports(namenode, 1, Duration.ofSeconds(90));
    }

    @Test
    void aDrainedMachineCountsAgainOnlyWhenItServes() throws IOException {
        NodeContext context = context("port.namenode = "
                + namenode.getNameNodeAddress().getPort() + "\nport.datanode = " + datanode.getXferPort());
        Set<Machine> serving = new HashSet<>(context.spec().machines());
        var storing = new StoringMachines(
                context, asked -> asked.stream().filter(serving::contains).toList());
        DatanodeDescriptor known = descriptorOf(datanode);
        List<Machine> all = context.spec().machines();

        storing.tell(all.subList(1, 4));
        assertFalse(known.isInService());

        serving.remove(context.machine());
        storing.tell(all);
        assertEquals(all.subList(1, 4), storing.told());
        assertFalse(known.isInService(), "the NameNode counts on the copies of a machine that has gone");

        serving.add(context.machine());
        storing.tell(all);
        assertTrue(known.isInService());
    }

    @Test
    void aNameNodeThatStartsGivesNoBlockToAMachineThatTheFileLacks() throws Exception {
        NodeContext context = context("");
        new StoringMachines(context, asked -> asked)
                .startWith(context.spec().machines().subList(1, 4));
        datanode.shutdown();
        namenode.stop();
        namenode = new NameNode(settings);
        datanode = InProcessHdfs.startDataNode(settings, namenode.getNameNodeAddress(), folder.resolve("datanode"));
        InProcessHdfs.awaitReports(namenode, 1, Duration.ofSeconds(90));
        assertFalse(descriptorOf(datanode).isInService());
    }

    @Test
    void machinesStayUntilEnoughOthersServe() throws IOException {
        NodeContext context =
                context("port.namenode = " + namenode.getNameNodeAddress().getPort());
        List<Machine> all = context.spec().machines();
        var storing = new StoringMachines(context, asked -> List.of());
        storing.startWith(all.subList(0, 3));
        storing.tell(all.subList(1, 4));
        assertEquals(all.subList(0, 3), storing.told());
    }

    private DatanodeDescriptor descriptorOf(DataNode running) {
        return namenode.getNamesystem().getBlockManager().getDatanodeManager().getDatanode(running.getDatanodeUuid());
    }

    @Test
    void aFileThatADeadWriterLeftOpenDoesNotHoldUpADrain() throws Exception {
        DatanodeDescriptor leaving =
                namenode.getNamesystem().getBlockManager().getDatanodeManager().getDatanode(datanode.getDatanodeUuid());
        try (DFSClient writer = new DFSClient(namenode.getNameNodeAddress(), settings)) {
            DFSOutputStream file = (DFSOutputStream) writer.create("/open", true, (short) 1, BLOCK_BYTES);
            file.write(new byte[BLOCK_BYTES]);
            file.hsync();
            InProcessHdfs.await("the finished copy", Duration.ofSeconds(90), () -> leaving.numBlocks() == 1);
            writer.closeAllFilesBeingWritten(true);
        }
        Configuration elsewhere = new Configuration(settings);
        elsewhere.set("dfs.datanode.hostname", "127.0.0.2");
        DataNode heir = InProcessHdfs.startDataNode(elsewhere, namenode.getNameNodeAddress(), folder.resolve("heir"));
        try {
            InProcessHdfs.awaitReports(namenode, 2, Duration.ofSeconds(90));
            NodeContext context = context("port.namenode = "
                    + namenode.getNameNodeAddress().getPort() + "\nport.datanode = " + datanode.getXferPort());
            new StoringMachines(context, asked -> asked)
                    .tell(context.spec().machines().subList(1, 4));
            assertTrue(leaving.isDecommissionInProgress());

            ageLeases(Duration.ofSeconds(90));
            InProcessHdfs.await("the drain", Duration.ofSeconds(120), leaving::isDecommissioned);
            assertEquals(
                    BLOCK_BYTES, namenode.getRpcServer().getFileInfo("/open").getLen());
        } finally {
            heir.shutdown();
        }
    }

    /** A NameNode's clock cannot be replaced, so the last renewals are moved into the past. */
    private void ageLeases(Duration silence) throws IllegalAccessException {
        Object leases = FieldUtils.readField(namenode.getNamesystem(), "leaseManager", true);
        synchronized (leases) {
            for (Object lease : ((Map<?, ?>) FieldUtils.readField(leases, "leases", true)).values()) {
                FieldUtils.writeField(lease, "lastUpdate", Time.monotonicNow() - silence.toMillis(), true);
            }
        }
    }

    private Configuration settingsOfOurNameNode() throws IOException {
        Files.createDirectories(folder.resolve("hdfs"));
        Files.writeString(folder.resolve("jvm.options"), "");
        DaemonConfigFolder written = new DaemonConfigFolder(contextWith(""), DaemonRole.NAMENODE);
        written.write();
        Configuration ours = new Configuration(false);
        ours.addResource(written.path().resolve("core-site.xml").toUri().toURL());
        return ours;
    }

    private NodeContext context(String ports) throws IOException {
        return contextWith("patience.seconds = 120\n" + ports);
    }

    private NodeContext contextWith(String more) throws IOException {
        String lines = "secure = false\nmachines = a, b, c, d\naddresses = 127.0.0.[1-4]\ndata = data\n";
        ClusterSpec spec = ClusterFile.read(Files.writeString(folder.resolve("cluster.conf"), lines + more));
        return new NodeContext(spec, spec.machine("a"), new InstalledBuild(folder, folder));
    }

    @AfterEach
    void stop() {
        System.setProperty(LIST_PROPERTY, "");
        System.setProperty(LEASE_PROPERTY, HADOOPS_LIMIT);
        datanode.shutdown();
        namenode.stop();
    }
}
