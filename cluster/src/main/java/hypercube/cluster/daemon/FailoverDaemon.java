package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Http;
import hypercube.cluster.report.Peers;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/** The NameNode's failover controller. It will not start without its place in ZooKeeper, so we make that if need be. */
public record FailoverDaemon(Site site, Peers peers) implements Daemon {
    private static final String ELECTIONS = "/hadoop-ha";

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException, InterruptedException {
        NotYet.unless(peers.haveLeader(Role.ZOOKEEPER), "ZooKeeper has no leader");
        var layout = site.layout();
        int timeoutMillis = (int) layout.patience().dividedBy(2).toMillis();
        try (var zooKeeper =
                new ZooKeeper(layout.endpoints(Role.ZOOKEEPER, Port.ZOOKEEPER), timeoutMillis, any -> {})) {
            for (var path : List.of(ELECTIONS, ELECTIONS + "/" + HdfsSettings.SERVICE)) {
                if (zooKeeper.exists(path, false) == null) {
                    zooKeeper.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                }
            }
        } catch (KeeperException refused) {
            throw new NotYet(refused.getMessage());
        }
        return new Launch(site, Role.FAILOVER).of("org.apache.hadoop.hdfs.tools.DFSZKFailoverController");
    }

    /** It has no web server, but answers a web request on its own port with "not found". */
    @Override
    public Health examine() throws IOException {
        try {
            new Http(site.layout().patience(), Map.of()).send("GET", site.endpoint(Port.FAILOVER));
            throw new IOException("some other program has its port");
        } catch (FileNotFoundException expected) {
            return Health.UP;
        }
    }
}
