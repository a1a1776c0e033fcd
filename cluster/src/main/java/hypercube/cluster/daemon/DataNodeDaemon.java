package hypercube.cluster.daemon;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.ClusterStatus;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * A DataNode needs no help with an old or empty disk. It reports what it has, the NameNode has the rest copied, and
 * readers check each block's generation and checksums.
 */
public final class DataNodeDaemon implements Daemon {
    /** By then the NameNode has its report, and the NameNode's supervisor has seen what is missing from it. */
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private OptionalLong heardSinceNanos = OptionalLong.empty();

    public DataNodeDaemon(NodeContext context, NodeStatusClient statusClient) {
        this.context = context;
        this.statusClient = statusClient;
    }

    /** Whether this machine's storage belongs to a file system. */
    static boolean isFormatted(NodeContext context) {
        return Files.exists(context.folders().of(DaemonRole.DATANODE).resolve("current"));
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        NotReadyException.unless(
                statusClient.count(DaemonRole.NAMENODE, health -> health.state() != DaemonHealth.State.WAITING) > 0,
                isFormatted(context) ? ClusterStatus.BLOCKS_WITHOUT_NAMENODE : "no NameNode runs");
        heardSinceNanos = OptionalLong.empty();
        Files.createDirectories(context.folders().of(DaemonRole.DATANODE));
        return new JvmCommand(context, DaemonRole.DATANODE)
                .of(
                        context.spec().secrets().isPresent()
                                ? "hypercube.cluster.hdfs.DataNodeWithTls"
                                : "org.apache.hadoop.hdfs.server.datanode.DataNode");
    }

    @Override
    public DaemonHealth examine() throws IOException {
        var namenodes =
                new HdfsJmxClient(context, Port.DATANODE_WEB).read("DataNode", "DataNodeInfo", "BPServiceActorInfo");
        boolean heard = false;
        for (var namenode : HttpRequests.JSON.readTree(namenodes)) {
            heard |= namenode.path("ActorState").asText().equals("RUNNING")
                    && namenode.path("NamenodeHaState").asText().equals("active");
        }
        if (!heard) {
            return DaemonHealth.of(DaemonHealth.State.JOINING, "it has not reached the leading NameNode");
        }
        heardSinceNanos = OptionalLong.of(heardSinceNanos.orElseGet(System::nanoTime));
        return System.nanoTime() - heardSinceNanos.getAsLong() < SETTLING.toNanos()
                ? DaemonHealth.of(DaemonHealth.State.MENDING, "reporting its blocks")
                : DaemonHealth.UP;
    }
}
