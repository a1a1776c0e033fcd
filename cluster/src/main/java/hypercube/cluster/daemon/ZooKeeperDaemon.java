package hypercube.cluster.daemon;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hypercube.cluster.config.ConfigFolder;
import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.config.ZooKeeperSettings;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Peers;
import hypercube.cluster.report.Replica;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/** A returning ZooKeeper forgets what it knew and takes the leader's snapshot, which it must have before it is heard. */
public final class ZooKeeperDaemon implements Daemon {
    private final Site site;
    private final Quorum quorum;
    private final Path folder;
    private final JournalDisk journal;
    private volatile boolean founding;
    /** The last start has not got as far as answering. */
    private boolean unproven;

    public ZooKeeperDaemon(Site site, Peers peers) {
        this.site = site;
        this.quorum = new Quorum(site, Role.ZOOKEEPER, peers);
        this.folder = site.folders().of(Role.ZOOKEEPER);
        this.journal = JournalDisk.of(site);
    }

    @Override
    public void found() {
        founding = true;
    }

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException {
        if (unproven) {
            // ZooKeeper does not sync its snapshots, and after a power loss may be unable to read what is left.
            FileUtils.deleteDirectory(folder.toFile());
            unproven = false;
        }
        var others = quorum.others();
        if (founding || others.stream().anyMatch(member -> member.health().leader())) {
            FileUtils.deleteDirectory(folder.toFile());
        } else {
            quorum.admitWithoutLeader(replica(), others);
        }
        unproven = true;
        Files.writeString(
                Files.createDirectories(folder).resolve("myid"),
                ZooKeeperSettings.id(site.layout(), site.machine()) + "\n");
        return new Launch(site, Role.ZOOKEEPER)
                .of(
                        "org.apache.zookeeper.server.quorum.QuorumPeerMain",
                        new ConfigFolder(site, Role.ZOOKEEPER).properties().toString());
    }

    @Override
    public Health examine() throws IOException {
        int timeoutMillis = (int) site.layout().patience().dividedBy(2).toMillis();
        try (var socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(
                            site.machine().address(), site.layout().port(Port.ZOOKEEPER)),
                    timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            var answer = new String(socket.getInputStream().readAllBytes(), US_ASCII);
            unproven = false;
            if (!answer.contains("Mode: ")) {
                return Health.of(Health.State.JOINING, "there is no leader");
            }
            founding = false;
            return answer.contains("Mode: leader") ? Health.UP.leading() : Health.UP;
        }
    }

    /**
     * Nothing here is irreplaceable. So a member that has lost its data, on a machine whose journal shows that there is
     * a cluster, still counts: as the least advanced.
     */
    @Override
    public Optional<Replica> replica() throws IOException {
        var data = folder.resolve("version-2");
        long epoch = NumberFile.read(data.resolve("currentEpoch"));
        if (epoch == 0) {
            return journal.replica().map(any -> new Replica(0, 0, 0, 0, ""));
        }
        try (var log = new FileTxnLog(data.toFile())) {
            return Optional.of(new Replica(epoch, 0, log.getLastLoggedZxid(), 0, ""));
        }
    }
}
