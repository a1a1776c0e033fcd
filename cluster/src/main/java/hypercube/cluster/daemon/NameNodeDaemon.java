package hypercube.cluster.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.BlockNews;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HeardDataNodes;
import hypercube.cluster.report.JournalNews;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.ClusterFileWatcher;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.ArrayUtils;

/**
 * A returning NameNode takes the leader's image of the file tree if there is a leader, and otherwise starts from its
 * own, however old. Either way it starts as a standby, and reads the journals to their end before it may lead.
 */
public final class NameNodeDaemon implements Daemon {
    private static final String MAIN = "org.apache.hadoop.hdfs.server.namenode.ConfirmingNameNode";
    private static final String SETUP = "org.apache.hadoop.hdfs.server.namenode.NameNode";
    private static final Duration LONGEST_COPY = Duration.ofMinutes(10);

    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private final ClusterFileWatcher latest;
    private final Path folder;
    private final NameNodeImages images;
    private final MissingCopies missing;
    private final StoringMachines storing;
    private final AcceptedLosses losses;
    private volatile boolean founding;

    /** Empty unless it leads, and those machines hold every copy of every block. */
    private volatile Optional<List<Machine>> soleHolders = Optional.empty();

    private SafeModeTimeout safeMode;
    private LogName logName;
    private Process process;

    /** Those that it knew when its node started. They are no consent to give up what may have been lost since. */
    private List<JournalNews.Loss> earlierLosses;

    public NameNodeDaemon(NodeContext context, NodeStatusClient statusClient, ClusterFileWatcher latest) {
        this.latest = latest;
        this.context = context;
        this.statusClient = statusClient;
        this.folder = context.folders().of(DaemonRole.NAMENODE);
        this.images = new NameNodeImages(folder.resolve("current"));
        this.missing = new MissingCopies(context.spec().patience());
        this.losses = AcceptedLosses.of(context, DaemonRole.NAMENODE);
        this.storing = new StoringMachines(context, this::serving);
    }

    private List<Machine> serving(List<Machine> machines) {
        Map<Machine, DaemonHealth> answers = statusClient.health(DaemonRole.DATANODE, machines);
        return answers.keySet().stream()
                .filter(machine -> answers.get(machine).serves())
                .toList();
    }

    /** Whether the cluster can do without that machine's blocks. Empty if this NameNode cannot tell now. Any thread may ask. */
    public Optional<Boolean> hasDrained(String name) {
        return soleHolders.map(holders -> holders.stream().map(Machine::name).noneMatch(name::equals));
    }

    @Override
    public void found() {
        founding = context.spec().with(DaemonRole.NAMENODE).get(0).equals(context.machine());
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException, InterruptedException {
        soleHolders = Optional.empty();
        if (earlierLosses == null) {
            earlierLosses = losses.known();
        }
        int journals = context.spec().with(DaemonRole.JOURNAL).size();
        Map<Machine, DaemonHealth> coordinators = statusClient.health(DaemonRole.JOURNAL);
        long answering =
                coordinators.values().stream().filter(DaemonHealth::answers).count();
        Map<Machine, JournalNews> news = statusClient.journalNews(List.copyOf(coordinators.keySet()));
        logName = new LogName(AcceptedLosses.in(news.values()));
        losses.learnOnceReplaceable(logName.losses(), process, this::anotherLeads);
        if (founding) {
            NotReadyException.unless(answering == journals, "formatting needs all journals");
            // Without -force this refuses journals that hold anything.
            NotReadyException.unless(makeImage("-format", "-nonInteractive"), "formatting failed; see its log");
            founding = false;
        } else if (statusClient.haveLeader(DaemonRole.NAMENODE) && copyImage()) {
            return start();
        } else if (replica().isEmpty()) {
            NotReadyException.unless(
                    !statusClient.haveLeader(DaemonRole.NAMENODE),
                    "its disk is empty, and copying the leader's image has failed; see its log");
            throw NotReadyException.emptyDisk();
        }
        NotReadyException.unless(
                Math.min(answering, news.size()) > journals / 2, "it needs a majority of the journals");
        NotReadyException.unless(images.setTornAside(), "it has no intact image, and will take the leader's");
        return start();
    }

    private boolean anotherLeads() {
        return statusClient.health(DaemonRole.NAMENODE, context.others(DaemonRole.NAMENODE)).values().stream()
                .anyMatch(DaemonHealth::leader);
    }

    /** Whether it has an image from which it may start. Any thread may ask. */
    public boolean hasImage() throws IOException {
        return !losses.wouldSetAside(lossesKnownToJournal()) && replica().isPresent() && images.anyIntact();
    }

    private List<JournalNews.Loss> lossesKnownToJournal() throws IOException {
        return AcceptedLosses.of(context, DaemonRole.JOURNAL).known();
    }

    private List<JournalNews.Loss> latestLosses() throws IOException {
        List<Machine> coordinators = context.spec().with(DaemonRole.JOURNAL);
        return coordinators.contains(context.machine())
                ? lossesKnownToJournal()
                : AcceptedLosses.in(statusClient.journalNews(coordinators).values());
    }

    private ProcessBuilder start() throws IOException {
        storing.startWith(latest.get().storing());
        safeMode = new SafeModeTimeout(context);
        return logName.tell(new JvmCommand(context, DaemonRole.NAMENODE).of(MAIN));
    }

    /** HDFS's own check of the journals trips over a segment that a crash left open, and the leader's image needs none. */
    private boolean copyImage() throws IOException, InterruptedException {
        return makeImage("-bootstrapStandby", "-nonInteractive", "-skipSharedEditsCheck");
    }

    /** Works beside the present image, which is given up only for a complete new one. */
    private boolean makeImage(String... how) throws IOException, InterruptedException {
        var fresh = folder.resolveSibling("namenode.new");
        FileUtils.deleteDirectory(fresh.toFile());
        var arguments = ArrayUtils.addFirst(how, "-Ddfs.namenode.name.dir=" + fresh.toUri());
        if (SetupCommand.run(new JvmCommand(context, DaemonRole.NAMENODE), LONGEST_COPY, SETUP, arguments) != 0) {
            return false;
        }
        FileSync.tree(fresh);
        FileUtils.deleteDirectory(folder.toFile());
        Files.move(fresh, folder);
        FileSync.one(folder.getParent());
        return true;
    }

    @Override
    public void started(Process started) {
        process = started;
    }

    @Override
    public DaemonHealth examine() throws IOException {
        Optional<List<Machine>> holders = Optional.empty();
        try {
            DaemonHealth health = look();
            if (health.leader() && health.state() == DaemonHealth.State.UP) {
                holders = Optional.of(storing.told()).filter(told -> !told.isEmpty());
            }
            return health;
        } finally {
            soleHolders = holders;
        }
    }

    private DaemonHealth look() throws IOException {
        List<JournalNews.Loss> accepted = latestLosses();
        if (losses.wouldSetAside(accepted)) {
            process.destroyForcibly();
            throw new IOException("this machine was given up");
        }
        losses.learn(accepted, process);
        if (!logName.outdatedBy(accepted).isEmpty()) {
            process.destroyForcibly();
            throw new IOException("a coordinator was given up, so it is restarted");
        }
        images.flush();
        var jmx = new HdfsJmxClient(context, Port.NAMENODE_WEB);
        var folderState = NameFolderState.of(
                jmx.read("NameNode", "NameNodeInfo", "NameDirStatuses"),
                folder.toFile().getUsableSpace(),
                images.newestBytes());
        if (folderState == NameFolderState.NEEDS_RESTART) {
            process.destroyForcibly();
            throw new IOException("it has given up its folder, and is restarted to take it back");
        }
        var state = jmx.read("NameNode", "NameNodeStatus").path("State").asText();
        storing.tell(latest.get().storing());
        boolean leads = state.equals("active");
        // A damaged copy leaves this count only when it enters the next.
        long doubted =
                leads ? jmx.read("NameNode", "DoubtedReplicas").path("Count").asLong() : 0;
        // Likewise a block that is in too few racks.
        JsonNode survey = leads ? jmx.read("NameNode", "BlockSurvey") : MissingNode.getInstance();
        var files = jmx.read("NameNode", "FSNamesystemState");
        DaemonHealth health;
        if (!leads && !state.equals("standby")) {
            health = DaemonHealth.of(DaemonHealth.State.JOINING, state);
        } else if (!files.path("FSState").asText().equals("Operational")) {
            health = inSafeMode(jmx.read("NameNode", "NameNodeInfo", "Safemode"));
            safeMode.stillOn(
                    files.path("NumLiveDataNodes").asInt(), !earlierLosses.containsAll(accepted), System.nanoTime());
        } else if (folderState == NameFolderState.NEEDS_ROOM) {
            health = DaemonHealth.of(
                    DaemonHealth.State.MENDING, "it keeps no image of the file tree until its disk has room");
        } else {
            long counted = files.path("LowRedundancyBlocks").asLong()
                    + files.path("PendingReconstructionBlocks").asLong();
            long lacking = missing.steady(doubted + counted, System.nanoTime());
            int silent = missing.silentDataNodes(
                    files.path("NumStaleDataNodes").asInt(),
                    files.path("NumDeadDataNodes").asInt(),
                    System.nanoTime());
            health = ofBlocks(
                    files,
                    survey,
                    silent,
                    lacking,
                    latest.get().with(DaemonRole.DATANODE).size(),
                    leads,
                    !context.spec().racks().isEmpty());
            if (!context.spec().racks().agreeWith(latest.get().racks())) {
                health = DaemonHealth.of(health.state(), health.detail() + BlockNews.OTHER_RACKS);
            }
            if (health.state() == DaemonHealth.State.UP) {
                health = DaemonHealth.of(health.state(), health.detail() + HeardDataNodes.storingOn(storing.told()));
            }
        }
        return leads ? health.leading() : health;
    }

    /** @param notice HDFS's own, which alone tells the cause. Its advice to leave safe mode by hand does not apply here */
    public static DaemonHealth inSafeMode(String notice) {
        String reason;
        if (notice.contains("Resources are low")) {
            reason = "because its disk was too full; it needs room there";
        } else if (notice.contains("stamps in future")) {
            reason = "because DataNodes have blocks of loads that its log lacks";
        } else if (notice.contains("turned on manually")) {
            reason = "at an operator's request";
        } else {
            reason = "until DataNodes have reported all blocks";
        }
        return DaemonHealth.of(DaemonHealth.State.JOINING, "in safe mode " + reason);
    }

    /**
     * A DataNode that has fallen silent counts as holding its copies until it is declared dead. That matters also if the
     * cluster file no longer names it.
     */
    static DaemonHealth ofBlocks(
            JsonNode files, JsonNode survey, int silent, long lacking, int storage, boolean leads, boolean hasRacks) {
        int live = Math.max(
                0,
                files.path("NumLiveDataNodes").asInt()
                        - files.path("NumStaleDataNodes").asInt());
        var wants = new ArrayList<String>();
        if (survey.path("Unreadable").asLong() > 0) {
            wants.add(BlockNews.unreadable(survey.path("Unreadable").asLong()));
        }
        if (live < storage) {
            wants.add(HeardDataNodes.text(live, storage));
        }
        if (silent > 0) {
            wants.add("the copies on %d silent DataNodes are in doubt".formatted(silent));
        }
        if (survey.path("Draining").asInt() > 0) {
            wants.add("the blocks of %d DataNodes that may store no more have yet to be copied, so leave them running"
                    .formatted(survey.path("Draining").asInt()));
        }
        if (leads && lacking > 0) {
            wants.add(lacking + " blocks lack a copy" + (hasRacks ? ", or are not yet spread over the racks" : ""));
        } else if (survey.path("CheckingRacks").asBoolean()) {
            wants.add("it is checking that the blocks are spread over the racks");
        }
        return wants.isEmpty()
                ? DaemonHealth.of(DaemonHealth.State.UP, HeardDataNodes.counted(live))
                : DaemonHealth.of(DaemonHealth.State.MENDING, String.join("; ", wants));
    }

    @Override
    public Optional<ReplicaPosition> replica() throws IOException {
        var version = folder.resolve("current").resolve("VERSION");
        return Files.exists(version)
                ? Optional.of(new ReplicaPosition(0, 0, 0, 0, Files.readString(version)))
                : Optional.empty();
    }
}
