package hypercube.cluster.daemon;

import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Http;
import hypercube.cluster.report.Peers;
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

    private final Site site;
    private final Peers peers;
    private OptionalLong heardSinceNanos = OptionalLong.empty();

    public DataNodeDaemon(Site site, Peers peers) {
        this.site = site;
        this.peers = peers;
    }

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException {
        NotYet.unless(
                peers.count(Role.NAMENODE, health -> health.state() != Health.State.WAITING) > 0, "no NameNode runs");
        heardSinceNanos = OptionalLong.empty();
        Files.createDirectories(site.folders().of(Role.DATANODE));
        return new Launch(site, Role.DATANODE).of("org.apache.hadoop.hdfs.server.datanode.DataNode");
    }

    @Override
    public Health examine() throws IOException {
        var namenodes = new Beans(site, Port.DATANODE_WEB).read("DataNode", "DataNodeInfo", "BPServiceActorInfo");
        boolean heard = false;
        for (var namenode : Http.JSON.readTree(namenodes)) {
            heard |= namenode.path("ActorState").asText().equals("RUNNING")
                    && namenode.path("NamenodeHaState").asText().equals("active");
        }
        if (!heard) {
            return Health.of(Health.State.JOINING, "it has not reached the leading NameNode");
        }
        heardSinceNanos = OptionalLong.of(heardSinceNanos.orElseGet(System::nanoTime));
        return System.nanoTime() - heardSinceNanos.getAsLong() < SETTLING.toNanos()
                ? Health.of(Health.State.MENDING, "reporting its blocks")
                : Health.UP;
    }
}
