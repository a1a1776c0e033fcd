package hypercube.cluster.config;

import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.testing.ReservedPorts;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.lang3.function.Failable;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two members of ZooKeeper run in this process. */
@Tag("slow")
class ZooKeeperSettingsTest {
    @TempDir
    Path folder;

    private final List<QuorumPeer> members = new ArrayList<>();

    @Test
    void membersWithOtherDataUnderTheSameNumbersComeToAgree() throws Exception {
        ClusterSpec spec = ClusterFile.parse(
                """
                secure = false
                data = data
                machines = m[1-3]
                addresses = 127.0.0.[1-3]
                port.zookeeper = %d
                port.zookeeper-peer = %d
                port.zookeeper-election = %d
                """.formatted(ReservedPorts.take(), ReservedPorts.take(), ReservedPorts.take()), folder);
        for (String machine : List.of("m1", "m2")) {
            start(new NodeContext(spec, spec.machine(machine), new InstalledBuild(folder, folder)));
        }
        await(
                "a leader and its follower",
                Duration.ofMinutes(2),
                () -> members.stream().allMatch(member -> member.getZabState() == QuorumPeer.ZabState.BROADCAST));
        assertEquals(recordsOf(members.get(0)), recordsOf(members.get(1)));
    }

    private static Set<String> recordsOf(QuorumPeer member) {
        return member.getActiveServer().getZKDatabase().getNode("/").getChildren();
    }

    private void start(NodeContext context) throws Exception {
        Path disk = Files.createDirectories(context.folders().of(DaemonRole.ZOOKEEPER));
        Files.writeString(disk.resolve("myid"), ZooKeeperSettings.id(context.spec(), context.machine()) + "\n");
        saveOneRecord(disk.toFile(), "/" + context.machine().name());
        Path file = disk.resolve("settings");
        ZooKeeperSettings.of(context).writeProperties(file);
        QuorumPeerConfig settings = new QuorumPeerConfig();
        settings.parse(file.toString());

        QuorumPeer member = new QuorumPeer();
        members.add(member);
        QuorumPeerMain program = new QuorumPeerMain() {
            @Override
            protected QuorumPeer getQuorumPeer() {
                return member;
            }
        };
        new Thread(() -> Failable.run(() -> program.runFromConfig(settings))).start();
        // The members share static registries, which they fill as they start.
        await("its start", Duration.ofMinutes(2), member::isAlive);
    }

    private static void saveOneRecord(File disk, String name) throws Exception {
        DataTree tree = new DataTree();
        tree.lastProcessedZxid = ZxidUtils.makeZxid(1, 1);
        tree.createNode(name, new byte[0], null, 0, 1, tree.lastProcessedZxid, 0);
        FileTxnSnapLog files = new FileTxnSnapLog(disk, disk);
        files.save(tree, new ConcurrentHashMap<>(), false);
        files.close();
    }

    @AfterEach
    void stop() {
        members.forEach(QuorumPeer::shutdown);
    }
}
