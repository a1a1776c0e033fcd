package hypercube.cluster.daemon;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.JournalNews;
import hypercube.cluster.report.LogSegment;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A returning journal may have forgotten what it acknowledged, so it starts only when that can no longer matter: after
 * the NameNode has finished a segment of the log without it. Then a majority of the others holds every earlier change,
 * and this journal votes only on later ones. It copies the finished segments by itself, and
 * {@link JournalRepair} sees to it that it can serve them.
 */
public final class JournalDaemon implements Daemon {
    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private final HdfsEditLog log;
    private final QuorumView quorum;
    private final JournalDirectory disk;
    private final MissingJournals missing;
    private final JournalContinuity continuity = new JournalContinuity();
    private final AcceptedLosses losses;
    private volatile Optional<List<String>> heard = Optional.empty();
    private volatile boolean founding;
    private volatile String consentId;
    private LogName name;
    private Process process;
    private JournalRepair repair;
    private List<ReplicaPosition> othersLastTime = List.of();

    public JournalDaemon(NodeContext context, NodeStatusClient statusClient) {
        this.context = context;
        this.statusClient = statusClient;
        this.log = new HdfsEditLog(context, statusClient);
        this.quorum = new QuorumView(context, DaemonRole.JOURNAL, statusClient, Duration.ZERO);
        this.missing = new MissingJournals(context.spec().with(DaemonRole.JOURNAL).stream()
                .map(Machine::name)
                .toList());
        this.losses = AcceptedLosses.of(context, DaemonRole.JOURNAL);
        this.disk = JournalDirectory.of(context);
    }

    @Override
    public void found() {
        founding = true;
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        othersLastTime = List.of();
        boolean throughLeader = false;
        if (founding) {
            losses.forget();
        } else {
            var others = quorum.others();
            Map<Machine, JournalNews> news = exchangeNews(others);
            // Any majority has a coordinator that knows whether this one was given up.
            throughLeader = news.size() >= context.others(DaemonRole.JOURNAL).size() / 2 && log.finishSegment();
            if (!throughLeader) {
                List<String> givenUp = requireEveryLoad(others, news);
                quorum.admitWithoutLeader(replica(), others);
                losses.giveUp(givenUp, consentId);
            } else if (replica().isEmpty()) {
                disk.adopt(replicas(others).stream()
                        .findAny()
                        .orElseThrow(NotReadyException::emptyDisk)
                        .identity());
            }
        }
        missing.endWait();
        continuity.starting(replica(), throughLeader);
        repair = new JournalRepair(disk);
        repair.setStaleAside();
        name = new LogName(losses.known());
        name.linkTo(disk);
        return name.tell(
                new JvmCommand(context, DaemonRole.JOURNAL).of("org.apache.hadoop.hdfs.qjournal.server.JournalNode"));
    }

    @Override
    public void started(Process started) {
        process = started;
    }

    private Map<Machine, JournalNews> exchangeNews(List<QuorumMember> others) throws IOException {
        List<String> names = others.stream().map(QuorumMember::machine).toList();
        heard = Optional.of(names);
        Map<Machine, JournalNews> news = statusClient.journalNews(
                names.stream().map(context.spec()::machine).toList());
        losses.learn(AcceptedLosses.in(news.values()), process);
        return news;
    }

    /** Empty until it has looked for the others. Any thread may ask. */
    public Optional<JournalNews> news() throws IOException {
        List<JournalNews.Loss> known = losses.known();
        return heard.map(names -> new JournalNews(names, known));
    }

    /** Returns the coordinators that a start would give up. */
    private List<String> requireEveryLoad(List<QuorumMember> others, Map<Machine, JournalNews> news)
            throws NotReadyException, IOException {
        if (replica().isEmpty()) {
            missing.endWait();
            throw NotReadyException.emptyDisk();
        }
        List<Machine> present = Stream.concat(Stream.of(context.machine()), news.keySet().stream())
                .toList();
        Set<String> empty = others.stream()
                .filter(other -> other.replica().isEmpty())
                .map(QuorumMember::machine)
                .collect(Collectors.toSet());
        Set<String> heardByOthers =
                news.values().stream().flatMap(one -> one.heard().stream()).collect(Collectors.toSet());
        return missing.requireNoneNeeded(
                names(present),
                names(statusClient.continuousJournals(present)),
                empty,
                heardByOthers,
                statusClient.haveImage());
    }

    private static Set<String> names(List<Machine> machines) {
        return machines.stream().map(Machine::name).collect(Collectors.toSet());
    }

    /** Whether it is known to have forgotten nothing. Any thread may ask. */
    public boolean isContinuous() throws IOException {
        return continuity.holdsFor(replica());
    }

    /**
     * The operator lets it start without the coordinators that it waits for. Returns their names, which are none if it
     * needs no consent. There is no answer if it may need one, but cannot take it yet.
     */
    public Optional<List<String>> acceptLoss(String id) {
        List<String> givenUp;
        synchronized (missing) {
            givenUp = missing.acceptLoss();
            if (!givenUp.isEmpty()) {
                consentId = id;
            } else if (missing.lacksConsent()) {
                return Optional.empty();
            }
        }
        if (!givenUp.isEmpty()) {
            System.err.printf("%s the operator gives up whatever only %s recorded%n", Instant.now(), givenUp);
        }
        return Optional.of(givenUp);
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
        continuity.running(own.get());
        var earlier = othersLastTime;
        var others = quorum.others();
        exchangeNews(others);
        if (!process.isAlive()) {
            throw new IOException("it has stopped");
        }
        stopIfRenamed();
        othersLastTime = replicas(others);
        // The syncer copies only from running journals, and after a cold start a waiting one may have the only copy.
        if (!repair.damaged().isEmpty()
                || own.get().unbrokenSince() > 1 && !statusClient.haveLeader(DaemonRole.NAMENODE)) {
            copySegments(others);
        }
        // This comes after the reading of the position, so that every segment which counts there can be served.
        repair.setStaleAside();
        var damaged = repair.damaged();
        boolean behind = earlier.stream().anyMatch(other -> ReplicaPosition.BY_PROGRESS.compare(own.get(), other) < 0);
        if (behind) {
            log.finishSegment();
        }
        if (!damaged.isEmpty()) {
            return DaemonHealth.of(
                    DaemonHealth.State.JOINING,
                    disk.file(damaged.get(0)) + " is damaged, and no other coordinator has given an intact copy");
        }
        if (behind) {
            return DaemonHealth.of(DaemonHealth.State.MENDING, "it is behind the others");
        }
        boolean complete = othersLastTime.stream()
                .allMatch(other -> own.get().segment() >= other.segment()
                        && own.get().unbrokenSince() <= Math.max(1, other.unbrokenSince()));
        return complete
                ? DaemonHealth.UP
                : DaemonHealth.of(DaemonHealth.State.MENDING, "copying the segments that it missed");
    }

    private void stopIfRenamed() throws IOException {
        List<JournalNews.Loss> later = name.outdatedBy(losses.known());
        if (!later.isEmpty()) {
            consentId = later.get(0).id();
            missing.inheritConsent(later.stream().map(JournalNews.Loss::machine).toList());
            process.destroyForcibly();
            throw new IOException("a coordinator was given up, so it is restarted");
        }
    }

    @Override
    public Optional<ReplicaPosition> replica() throws IOException {
        return disk.replica();
    }

    /** The finished segments on its disk. Any thread may ask. */
    public List<LogSegment> segments() throws IOException {
        return disk.finishedSegments();
    }

    /** The file of the finished segment that begins with a transaction. Any thread may ask. */
    public Path segmentFile(long first) throws IOException {
        return segments().stream()
                .filter(segment -> segment.first() == first)
                .findAny()
                .map(disk::file)
                .orElseThrow(() -> new FileNotFoundException("no finished segment begins at " + first));
    }

    private void copySegments(List<QuorumMember> others) {
        for (var other : others) {
            try {
                repair.copyFrom(new RemoteJournal(statusClient, context.spec().machine(other.machine())));
            } catch (IOException failure) {
                System.err.printf("%s could not copy segments from %s: %s%n", Instant.now(), other.machine(), failure);
            }
        }
    }

    private static List<ReplicaPosition> replicas(List<QuorumMember> members) {
        return members.stream().flatMap(member -> member.replica().stream()).toList();
    }
}
