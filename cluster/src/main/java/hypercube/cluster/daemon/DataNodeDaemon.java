package hypercube.cluster.daemon;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.ClusterStatus;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.ClusterFileWatcher;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A DataNode needs no help with an old or empty disk. It reports what it has, the NameNode has the rest copied, and
 * readers check each block's generation and checksums.
 *
 * <p>A machine that the cluster file has taken out of the storage goes on running one until it has been drained.
 */
public final class DataNodeDaemon implements Daemon {
    /** By then the NameNode has its report, and the NameNode's supervisor has seen what is missing from it. */
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private final ClusterFileWatcher latest;
    private OptionalLong heardSinceNanos = OptionalLong.empty();

    public DataNodeDaemon(NodeContext context, NodeStatusClient statusClient, ClusterFileWatcher latest) {
        this.latest = latest;
        this.context = context;
        this.statusClient = statusClient;
    }

    /** Whether this machine's storage belongs to a file system. */
    static boolean isFormatted(NodeContext context) {
        return Files.exists(context.folders().of(DaemonRole.DATANODE).resolve("current"));
    }

    /** Whether this machine has blocks that the cluster may need. */
    public static boolean holdsBlocks(NodeContext context) {
        return isFormatted(context) && !Files.exists(drainedMark(context));
    }

    private static Path drainedMark(NodeContext context) {
        return context.folders().of(DaemonRole.DATANODE).resolve("drained");
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        if (Files.deleteIfExists(drainedMark(context))) {
            FileSync.one(context.folders().of(DaemonRole.DATANODE));
        }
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
        if (System.nanoTime() - heardSinceNanos.getAsLong() < SETTLING.toNanos()) {
            return DaemonHealth.of(DaemonHealth.State.MENDING, "reporting its blocks");
        }
        markIfDrained();
        return DaemonHealth.UP;
    }

    /** Only the leading NameNode knows, since the coordinators' file may differ from this machine's. */
    private void markIfDrained() throws IOException {
        Optional<Boolean> isDrained = latest.get().with(DaemonRole.DATANODE).contains(context.machine())
                ? Optional.of(false)
                : statusClient.isDrained(context.machine());
        if (isDrained.equals(Optional.of(false))) {
            Files.deleteIfExists(drainedMark(context));
        } else if (isDrained.isPresent() && holdsBlocks(context)) {
            try {
                Files.createFile(drainedMark(context));
            } catch (IOException full) {
                // Without the mark, the next start runs a DataNode that is not needed.
            }
        }
    }
}
