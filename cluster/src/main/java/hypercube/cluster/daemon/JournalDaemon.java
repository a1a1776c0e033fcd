package hypercube.cluster.daemon;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A returning journal may have forgotten what it acknowledged, so it starts only when that can no longer matter: after
 * the NameNode has finished a segment of the log without it. Then a majority of the others holds every earlier change,
 * and this journal votes only on later ones. It copies the finished segments by itself.
 */
public final class JournalDaemon implements Daemon {
    private final NodeContext context;
    private final HdfsEditLog log;
    private final QuorumView quorum;
    private final JournalDirectory disk;
    private volatile boolean founding;
    private List<ReplicaPosition> othersLastTime = List.of();

    public JournalDaemon(NodeContext context, NodeStatusClient statusClient) {
        this.context = context;
        this.log = new HdfsEditLog(context, statusClient);
        this.quorum = new QuorumView(context, DaemonRole.JOURNAL, statusClient);
        this.disk = JournalDirectory.of(context);
    }

    @Override
    public void found() {
        founding = true;
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        othersLastTime = List.of();
        if (!founding) {
            var others = quorum.others();
            if (!log.finishSegment()) {
                quorum.admitWithoutLeader(replica(), others);
            } else if (replica().isEmpty()) {
                disk.adopt(replicas(others).stream()
                        .findAny()
                        .orElseThrow(NotReadyException::emptyDisk)
                        .identity());
            }
        }
        return new JvmCommand(context, DaemonRole.JOURNAL).of("org.apache.hadoop.hdfs.qjournal.server.JournalNode");
    }

    /** A journal that has missed one change gets no more until the next segment, so a lagging one asks for that. */
    @Override
    public DaemonHealth examine() throws IOException {
        new HdfsJmxClient(context, Port.JOURNAL_WEB).read("JournalNode", "JournalNodeInfo", "Version");
        var own = replica();
        if (own.isEmpty()) {
            if (!founding) {
                throw new IOException("its disk was emptied");
            }
            return DaemonHealth.of(DaemonHealth.State.JOINING, "waiting to be formatted");
        }
        founding = false;
        var earlier = othersLastTime;
        othersLastTime = replicas(quorum.others());
        if (earlier.stream().anyMatch(other -> ReplicaPosition.BY_PROGRESS.compare(own.get(), other) < 0)) {
            log.finishSegment();
            return DaemonHealth.of(DaemonHealth.State.MENDING, "it is behind the others");
        }
        boolean complete = othersLastTime.stream()
                .allMatch(other -> own.get().segment() >= other.segment()
                        && own.get().unbrokenSince() <= Math.max(1, other.unbrokenSince()));
        return complete
                ? DaemonHealth.UP
                : DaemonHealth.of(DaemonHealth.State.MENDING, "copying the segments that it missed");
    }

    @Override
    public Optional<ReplicaPosition> replica() throws IOException {
        return disk.replica();
    }

    private static List<ReplicaPosition> replicas(List<QuorumMember> members) {
        return members.stream().flatMap(member -> member.replica().stream()).toList();
    }
}
