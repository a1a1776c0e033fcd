package hypercube.cluster.daemon;

import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Http;
import hypercube.cluster.report.Peers;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Map;

/** The NameNode's failover controller. It will not start without its place in ZooKeeper, so we make that if need be. */
public record FailoverDaemon(Site site, Peers peers) implements Daemon {
    private static final String MAIN = "org.apache.hadoop.hdfs.tools.DFSZKFailoverController";

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException, InterruptedException {
        NotYet.unless(peers.haveLeader(Role.ZOOKEEPER), "ZooKeeper has no leader");
        var launch = new Launch(site, Role.FAILOVER);
        // Without -force this fails, harmlessly, if the place exists.
        Errand.run(launch, site.layout().patience().multipliedBy(6), MAIN, "-formatZK", "-nonInteractive");
        return launch.of(MAIN);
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
