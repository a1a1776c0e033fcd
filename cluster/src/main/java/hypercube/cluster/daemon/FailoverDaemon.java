package hypercube.cluster.daemon;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Map;

/** The NameNode's failover controller. It will not start without its place in ZooKeeper, so we make that if need be. */
public record FailoverDaemon(NodeContext context, NodeStatusClient statusClient) implements Daemon {
    private static final String MAIN = "org.apache.hadoop.hdfs.tools.DFSZKFailoverController";

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException, InterruptedException {
        NotReadyException.unless(statusClient.haveLeader(DaemonRole.ZOOKEEPER), "ZooKeeper has no leader");
        var launch = new JvmCommand(context, DaemonRole.FAILOVER);
        // Without -force this fails, harmlessly, if the place exists.
        SetupCommand.run(launch, context.spec().patience().multipliedBy(6), MAIN, "-formatZK", "-nonInteractive");
        // The class is given by name, since only HDFS's own daemons can load it.
        return launch.of("hypercube.cluster.daemon.FailoverControllerMain");
    }

    /** It has no web server, but answers a web request on its own port with "not found". */
    @Override
    public DaemonHealth examine() throws IOException {
        try {
            new HttpRequests(context.spec().patience(), Map.of()).send("GET", context.endpoint(Port.FAILOVER));
            throw new IOException("some other program has its port");
        } catch (FileNotFoundException expected) {
            return DaemonHealth.UP;
        }
    }
}
