package org.apache.hadoop.hdfs.server.blockmanagement;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.hdfs.DataNodeRackMapper;
import hypercube.gateway.topology.RackTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.protocol.BlockType;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.net.Node;
import org.apache.hadoop.util.Time;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A NameNode and its DataNodes run in this process. */
@Tag("slow")
class BlocksInRacksTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @TempDir
    Path folder;

    private final Configuration settings = new HdfsConfiguration();
    private final Map<String, String> racks = new HashMap<>();
    private final List<DataNode> datanodes = new ArrayList<>();
    private final BlockSurvey survey = new BlockSurvey();
    private NameNode namenode;
    private DFSClient client;

    @BeforeEach
    void start() throws Exception {
        InProcessHdfs.prepare();
        System.setProperty(RackTable.PROPERTY, folder.resolve("racks").toString());
        settings.set("fs.defaultFS", "hdfs://" + ANY_PORT);
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.namenode.name.dir", folder.resolve("namenode").toUri().toString());
        settings.set("net.topology.node.switch.mapping.impl", DataNodeRackMapper.class.getName());
        settings.set("dfs.block.replicator.classname", RackSpreadingPolicy.class.getName());
        settings.set("dfs.namenode.redundancy.considerLoad", "false");
        settings.set("dfs.namenode.redundancy.interval.seconds", "1s");
        settings.set("dfs.namenode.avoid.write.stale.datanode", "true");
        NameNode.format(settings);
        namenode = new NameNode(settings);
        survey.start(namenode);
        client = new DFSClient(namenode.getNameNodeAddress(), settings);
    }

    @Test
    void aBlockSpreadsToARackThatComesLaterAndIsUnreadableOnceAllItsHoldersAreSilent() throws Exception {
        add("a", "a", "b");
        try (var file = client.create("/file", true)) {
            file.write(new byte[4096]);
        }
        await("three copies", PATIENCE, () -> racksOfTheBlock().equals(List.of("/a", "/a", "/b")));
        await("the check of two racks", PATIENCE, () -> !survey.isCheckingRacks());
        add("c");
        await("a copy in each rack", PATIENCE, () -> racksOfTheBlock().equals(List.of("/a", "/b", "/c")));
        assertEquals(0, survey.getUnreadable());

        datanodes.forEach(DataNode::shutdown);
        long longAgo = -2 * blocks().getDatanodeManager().getStaleInterval();
        await("the count", PATIENCE, () -> {
            described().forEach(silent -> silent.setLastUpdateMonotonic(Time.monotonicNow() + longAgo));
            return survey.getUnreadable() == 1;
        });
    }

    @Test
    void aWriterThatHasFailedTwiceInARackIsSentToTheOthers() throws Exception {
        add("a", "a", "b", "c", "c", "c");
        List<DatanodeDescriptor> inC = described().stream()
                .filter(datanode -> datanode.getNetworkLocation().equals("/c"))
                .toList();
        for (int block = 0; block < 50; block++) {
            assertEquals(List.of("/a", "/b", "/c"), racksOf(targetsWithout(List.of())));
            DatanodeInfo[] afterOne = targetsWithout(inC.subList(0, 1));
            assertEquals(List.of("/a", "/b", "/c"), racksOf(afterOne));
            assertFalse(Arrays.asList(afterOne).contains(inC.get(0)));
            assertEquals(List.of("/a", "/a", "/b"), racksOf(targetsWithout(inC.subList(0, 2))));
        }
    }

    @Test
    void whileTwoRacksAreSilentABlockStillGoesToMoreThanOne() throws Exception {
        add("a", "a", "a", "b", "c");
        datanodes.subList(3, 5).forEach(DataNode::shutdown);
        DatanodeManager manager = blocks().getDatanodeManager();
        await("two silent DataNodes", PATIENCE, () -> {
            described().stream()
                    .filter(datanode -> !datanode.getNetworkLocation().equals("/a"))
                    .forEach(silent ->
                            silent.setLastUpdateMonotonic(Time.monotonicNow() - 2 * manager.getStaleInterval()));
            return manager.getNumStaleNodes() == 2;
        });
        assertTrue(manager.shouldAvoidStaleDataNodesForWrite());
        assertNotEquals(List.of("/a", "/a", "/a"), racksOf(targetsWithout(List.of())));
    }

    private DatanodeInfo[] targetsWithout(List<DatanodeDescriptor> failed) throws IOException {
        Set<Node> excluded = new HashSet<>(failed);
        byte policy = blocks().getStoragePolicySuite().getDefaultPolicy().getId();
        return DatanodeStorageInfo.toDatanodeInfos(blocks().chooseTarget4NewBlock(
                        "/new", 3, null, excluded, 1 << 20, List.of(), policy, BlockType.CONTIGUOUS, null, null));
    }

    private void add(String... more) throws Exception {
        for (String rack : more) {
            String host = "127.0.0." + (1 + racks.size());
            racks.put(host, rack);
            RackTable.write(folder.resolve("racks"), racks);
            var own = new Configuration(settings);
            own.set("dfs.datanode.hostname", host);
            datanodes.add(InProcessHdfs.startDataNode(own, namenode.getNameNodeAddress(), folder.resolve(host)));
        }
        InProcessHdfs.awaitReports(namenode, datanodes.size(), PATIENCE);
    }

    private BlockManager blocks() {
        return namenode.getNamesystem().getBlockManager();
    }

    private Set<DatanodeDescriptor> described() {
        return blocks().getDatanodeManager().getDatanodes();
    }

    private List<String> racksOfTheBlock() throws IOException {
        return racksOf(client.getLocatedBlocks("/file", 0).get(0).getLocations());
    }

    private static List<String> racksOf(DatanodeInfo[] holders) {
        return Arrays.stream(holders).map(Node::getNetworkLocation).sorted().toList();
    }

    @AfterEach
    void stop() throws IOException {
        System.clearProperty(RackTable.PROPERTY);
        client.close();
        survey.stop();
        datanodes.forEach(DataNode::shutdown);
        namenode.stop();
    }
}
