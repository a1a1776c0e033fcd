package hypercube.cluster.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import hypercube.cluster.ClusterAdmin;
import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.daemon.LogTailer;
import hypercube.cluster.node.ClusterNode;
import hypercube.cluster.node.MachineProcesses;
import hypercube.cluster.report.ClusterStatus;
import hypercube.cluster.report.NodeReport;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The cluster that lives in one home folder. */
public record LocalCluster(Path file, ClusterSpec spec) {
    private static final String FILE = "cluster.conf";
    /** Lies beside the cluster file from its making until the file system's. Without it, `up` never formats. */
    private static final String UNFORMATTED = "cluster.unformatted";

    /** Nobody restarts a local supervisor, so whoever has started one must notice its death. */
    private record StartedNode(Machine machine, Process process, LogTailer log) {
        void requireAlive() {
            if (!process.isAlive()) {
                throw new CodedException(
                        ErrorCode.DAEMON_CRASHED,
                        "%s %s has died: %s"
                                .formatted(machine, DaemonRole.NODE, log.causeOfDeath(process.exitValue())));
            }
        }
    }

    /** Empty if no cluster was ever made there. */
    public static Optional<LocalCluster> at(Path home) {
        var file = home.toAbsolutePath().resolve(FILE);
        return Files.exists(file) ? Optional.of(new LocalCluster(file, ClusterFile.read(file))) : Optional.empty();
    }

    /**
     * Makes the cluster if there is none, starts whichever of its machines are down, and waits for it. A new cluster takes
     * over the home's {@link EmbeddedStore}.
     */
    public static ClusterStatus up(Path home, LocalClusterOptions options, Consumer<String> notes)
            throws IOException, InterruptedException {
        if (!Files.exists(home)) {
            // A mistake must leave no folder behind.
            ClusterFile.parse(options.clusterFile(""), home.toAbsolutePath());
        }
        Files.createDirectories(home);
        try (var turn = FileChannel.open(home.resolve("cluster.lock"), CREATE, WRITE)) {
            turn.lock();
            var local = shaped(home, options);
            var embedded = new EmbeddedStore(home);
            boolean hasOwnStore = !local.spec.sparkSettings().containsKey("spark.hypercube.store");
            if (hasOwnStore && Files.exists(home.resolve(UNFORMATTED))) {
                embedded.retire();
            } else if (!hasOwnStore && embedded.isMoving()) {
                throw ClusterUsageException.of(
                        "a cluster that names its own spark.hypercube.store cannot take over %s; move it elsewhere",
                        ClusterFile.storeToTakeOver(home));
            }
            var started = new ArrayList<StartedNode>();
            for (var machine : local.spec.machines()) {
                var log = LogTailer.fromEnd(local.spec.folders(machine).log(DaemonRole.NODE));
                local.start(machine).ifPresent(process -> started.add(new StartedNode(machine, process, log)));
            }
            var cluster = new ClusterAdmin(local.spec, () -> started.forEach(StartedNode::requireAlive));
            if (Files.exists(home.resolve(UNFORMATTED))) {
                cluster.format();
            }
            boolean gatewaysWait = embedded.isMoving();
            var status = gatewaysWait ? cluster.awaitStorage(notes) : cluster.await(notes);
            Files.deleteIfExists(home.resolve(UNFORMATTED));
            if (hasOwnStore) {
                var context = new NodeContext(local.spec, local.spec.machines().get(0), InstalledBuild.current());
                embedded.copyInto(HdfsSettings.STORE, HdfsSettings.ofClient(context), notes);
            }
            return gatewaysWait ? cluster.await(notes) : status;
        }
    }

    private static LocalCluster shaped(Path home, LocalClusterOptions options) throws IOException {
        var earlier = at(home);
        var file = home.toRealPath().resolve(FILE);
        var text = options.clusterFile(earlier.isPresent() ? Files.readString(file) : "");
        var coordinators = earlier.map(cluster -> cluster.spec.with(DaemonRole.JOURNAL));
        if (coordinators.isPresent()
                && !coordinators
                        .get()
                        .equals(ClusterFile.parse(text, file.getParent()).with(DaemonRole.JOURNAL))) {
            // Racks change which machines are the coordinators by default, and these have the data.
            String names = coordinators.get().stream().map(Machine::name).collect(Collectors.joining(" "));
            text = options.orSetting("coordinators", names).clusterFile(Files.readString(file));
        }
        var local = new LocalCluster(file, ClusterFile.parse(text, file.getParent()));
        if (earlier.isEmpty()) {
            Files.writeString(home.resolve(UNFORMATTED), "");
        } else if (earlier.get().spec.equals(local.spec)) {
            return local;
        } else {
            var grown = new LocalClusterOptions(options.machines(), Optional.empty(), Map.of())
                    .clusterFile(Files.readString(file));
            earlier.get()
                    .allowChangeTo(
                            local.spec,
                            ClusterFile.parse(grown, file.getParent()).equals(local.spec));
        }
        var draft = file.resolveSibling(FILE + ".new");
        Files.writeString(draft, text, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        return local;
    }

    private void allowChangeTo(ClusterSpec next, boolean onlyGrows) {
        if (next.machines().size() < spec.machines().size()) {
            throw ClusterUsageException.of(
                    "the cluster in %s has data on %d machines, and cannot shrink; leave out --machines, or use another --home",
                    file.getParent(), spec.machines().size());
        }
        // Running nodes learn of new machines from the file, and of no other change.
        if (!onlyGrows
                && spec.machines().stream()
                        .anyMatch(machine -> !processes(machine).list().isEmpty())) {
            throw ClusterUsageException.of(
                    "the cluster in %s is running with other settings; run `hypercube cluster down` first",
                    file.getParent());
        }
    }

    /** Fails until the cluster has all of this home's versions. */
    public List<String> gatewayUrls() {
        new EmbeddedStore(file.getParent()).requireNotMoving();
        return spec.gatewayUrls();
    }

    /** Also lists the processes of machines whose supervisor is dead or frozen. */
    public ClusterStatus status() {
        var answers = new ClusterAdmin(spec).status().reports();
        var reports = new LinkedHashMap<Machine, NodeReport>();
        for (var machine : spec.machines()) {
            var processes = processes(machine).list();
            if (!processes.isEmpty()) {
                reports.put(
                        machine, answers.getOrDefault(machine, new NodeReport(Map.of(), processes, List.of(), false)));
            }
        }
        return new ClusterStatus(spec, reports);
    }

    /** Starts its supervisor unless it has one, in a session of its own, so that it outlives this command. */
    public Optional<Process> start(Machine machine) throws IOException {
        if (processes(machine).list().stream().noneMatch(process -> process.role() == DaemonRole.NODE)) {
            var context = new NodeContext(spec, machine, InstalledBuild.current());
            new DaemonConfigFolder(context, DaemonRole.NODE).write();
            var node = new JvmCommand(context, DaemonRole.NODE)
                    .of(ClusterNode.class.getName(), file.toString(), machine.name());
            node.command().add(0, "setsid");
            return Optional.of(node.start());
        }
        return Optional.empty();
    }

    /** Kills all of its processes, as a crash would. */
    public void stop(Machine machine) throws IOException, InterruptedException {
        processes(machine).kill(role -> true);
    }

    public void down() throws IOException, InterruptedException {
        for (var machine : spec.machines()) {
            stop(machine);
        }
    }

    private MachineProcesses processes(Machine machine) {
        return new MachineProcesses(spec.folders(machine));
    }
}
