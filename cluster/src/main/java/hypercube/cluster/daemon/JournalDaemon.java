package hypercube.cluster.daemon;

import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Member;
import hypercube.cluster.report.Peers;
import hypercube.cluster.report.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A returning journal may have forgotten what it acknowledged, so it starts only when that can no longer matter: after
 * the NameNode has finished a segment of the log without it. Then a majority of the others holds every earlier change,
 * and this journal votes only on later ones. It copies the finished segments by itself.
 */
public final class JournalDaemon implements Daemon {
    private final Site site;
    private final EditLog log;
    private final Quorum quorum;
    private final JournalDisk disk;
    private volatile boolean founding;
    private List<Replica> othersLastTime = List.of();

    public JournalDaemon(Site site, Peers peers) {
        this.site = site;
        this.log = new EditLog(site, peers);
        this.quorum = new Quorum(site, Role.JOURNAL, peers);
        this.disk = JournalDisk.of(site);
    }

    @Override
    public void found() {
        founding = true;
    }

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException {
        othersLastTime = List.of();
        if (!founding) {
            var others = quorum.others();
            if (!log.finishSegment()) {
                quorum.admitWithoutLeader(replica(), others);
            } else if (replica().isEmpty()) {
                disk.adopt(replicas(others).stream()
                        .findAny()
                        .orElseThrow(NotYet::emptyDisk)
                        .identity());
            }
        }
        return new Launch(site, Role.JOURNAL).of("org.apache.hadoop.hdfs.qjournal.server.JournalNode");
    }

    /** A journal that has missed one change gets no more until the next segment, so a lagging one asks for that. */
    @Override
    public Health examine() throws IOException {
        new Beans(site, Port.JOURNAL_WEB).read("JournalNode", "JournalNodeInfo", "Version");
        var own = replica();
        if (own.isEmpty()) {
            if (!founding) {
                throw new IOException("its disk was emptied");
            }
            return Health.of(Health.State.JOINING, "waiting to be formatted");
        }
        founding = false;
        var earlier = othersLastTime;
        othersLastTime = replicas(quorum.others());
        if (earlier.stream().anyMatch(other -> Replica.BY_PROGRESS.compare(own.get(), other) < 0)) {
            log.finishSegment();
            return Health.of(Health.State.MENDING, "it is behind the others");
        }
        boolean complete = othersLastTime.stream()
                .allMatch(other -> own.get().segment() >= other.segment()
                        && own.get().unbrokenSince() <= Math.max(1, other.unbrokenSince()));
        return complete ? Health.UP : Health.of(Health.State.MENDING, "copying the segments that it missed");
    }

    @Override
    public Optional<Replica> replica() throws IOException {
        return disk.replica();
    }

    private static List<Replica> replicas(List<Member> members) {
        return members.stream().flatMap(member -> member.replica().stream()).toList();
    }
}
