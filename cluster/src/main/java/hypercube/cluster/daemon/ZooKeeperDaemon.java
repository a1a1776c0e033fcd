package hypercube.cluster.daemon;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.config.ZooKeeperSettings;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.JournalNews;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/** A returning ZooKeeper forgets what it knew and takes the leader's snapshot, which it must have before it is heard. */
public final class ZooKeeperDaemon implements Daemon {
    private final NodeContext context;
    private final QuorumView quorum;
    private final Path folder;
    private final JournalDirectory journal;
    private final SocketFactory sockets;
    private final NodeStatusClient statusClient;
    private final AcceptedLosses losses;
    private volatile boolean founding;
    private Process process;
    /** The last start has not got as far as answering. */
    private boolean unproven;

    public ZooKeeperDaemon(NodeContext context, NodeStatusClient statusClient) {
        this.context = context;
        this.quorum = new QuorumView(
                context,
                DaemonRole.ZOOKEEPER,
                statusClient,
                context.spec().patience().multipliedBy(2));
        this.folder = context.folders().of(DaemonRole.ZOOKEEPER);
        this.journal = JournalDirectory.of(context);
        this.sockets = context.spec()
                .tls()
                .<SocketFactory>map(SSLContext::getSocketFactory)
                .orElseGet(SocketFactory::getDefault);
        this.statusClient = statusClient;
        this.losses = AcceptedLosses.of(context, DaemonRole.ZOOKEEPER);
    }

    @Override
    public void found() {
        founding = true;
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        if (unproven) {
            // ZooKeeper does not sync its snapshots, and after a power loss may be unable to read what is left.
            FileUtils.deleteDirectory(folder.toFile());
            unproven = false;
        }
        var others = quorum.others();
        if (founding || others.stream().anyMatch(member -> member.health().leader())) {
            FileUtils.deleteDirectory(folder.toFile());
        } else {
            Map<Machine, JournalNews> news = statusClient.journalNews(others.stream()
                    .map(other -> context.spec().machine(other.machine()))
                    .toList());
            losses.learn(AcceptedLosses.in(news.values()), process);
            NotReadyException.unless(news.size() == others.size(), "it is asking the others whether it was given up");
            quorum.admitWithoutLeader(replica(), others);
        }
        unproven = true;
        Files.writeString(
                Files.createDirectories(folder).resolve("myid"),
                ZooKeeperSettings.id(context.spec(), context.machine()) + "\n");
        return new JvmCommand(context, DaemonRole.ZOOKEEPER)
                .of(
                        "org.apache.zookeeper.server.quorum.QuorumPeerMain",
                        new DaemonConfigFolder(context, DaemonRole.ZOOKEEPER)
                                .properties()
                                .toString());
    }

    @Override
    public void started(Process started) {
        process = started;
    }

    @Override
    public DaemonHealth examine() throws IOException {
        losses.learn(AcceptedLosses.of(context, DaemonRole.JOURNAL).known(), process);
        int timeoutMillis = (int) context.spec().patience().dividedBy(2).toMillis();
        try (var socket = sockets.createSocket()) {
            socket.connect(
                    new InetSocketAddress(
                            context.machine().address(), context.spec().port(Port.ZOOKEEPER)),
                    timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            var answer = new String(socket.getInputStream().readAllBytes(), US_ASCII);
            unproven = false;
            if (!answer.contains("Mode: ")) {
                return DaemonHealth.of(DaemonHealth.State.JOINING, "there is no leader");
            }
            founding = false;
            return answer.contains("Mode: leader") ? DaemonHealth.UP.leading() : DaemonHealth.UP;
        }
    }

    /**
     * Nothing here is irreplaceable. So a member that has lost its data, on a machine whose journal shows that there is
     * a cluster, still counts: as the least advanced.
     */
    @Override
    public Optional<ReplicaPosition> replica() throws IOException {
        var data = folder.resolve("version-2");
        long epoch = NumberFile.read(data.resolve("currentEpoch"));
        if (epoch == 0) {
            return journal.replica().map(any -> new ReplicaPosition(0, 0, 0, 0, ""));
        }
        try (var log = new FileTxnLog(data.toFile())) {
            return Optional.of(new ReplicaPosition(epoch, 0, log.getLastLoggedZxid(), 0, ""));
        }
    }
}
