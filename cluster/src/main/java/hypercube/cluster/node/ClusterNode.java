package hypercube.cluster.node;

import hypercube.cluster.config.ClassDataArchive;
import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.daemon.Daemon;
import hypercube.cluster.daemon.DataNodeDaemon;
import hypercube.cluster.daemon.FailoverDaemon;
import hypercube.cluster.daemon.FixedCoordinators;
import hypercube.cluster.daemon.GatewayDaemon;
import hypercube.cluster.daemon.JournalDaemon;
import hypercube.cluster.daemon.MasterDaemon;
import hypercube.cluster.daemon.NameNodeDaemon;
import hypercube.cluster.daemon.WorkerDaemon;
import hypercube.cluster.daemon.ZooKeeperDaemon;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterFileWatcher;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.TreeSet;

/** One machine's part of a cluster. */
public final class ClusterNode {
    private ClusterNode() {}

    /** Takes the cluster file and the machine's name. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        run(Path.of(arguments[0]), arguments[1]);
    }

    /** Runs until the JVM is told to stop, and then takes its daemons with it. */
    public static void run(Path clusterFile, String name) throws IOException, InterruptedException {
        var spec = ClusterFile.read(clusterFile);
        var context = new NodeContext(spec, spec.machine(name), InstalledBuild.current());
        FixedCoordinators.require(context);
        var statusClient = new NodeStatusClient(spec);
        var latest = new ClusterFileWatcher(clusterFile, spec);
        var daemons = new EnumMap<DaemonRole, DaemonSupervisor>(DaemonRole.class);
        var roles = new TreeSet<>(spec.rolesOf(context.machine()));
        if (DataNodeDaemon.holdsBlocks(context)) {
            roles.add(DaemonRole.DATANODE);
        }
        for (var role : roles) {
            daemons.put(
                    role,
                    new DaemonSupervisor(
                            context, role, daemon(role, context, statusClient, latest, clusterFile), statusClient));
        }

        // Holding the port proves that no other supervisor runs here, so what is left are a dead one's orphans.
        var server = NodeStatusServer.bind(context, daemons, latest);
        var processes = new MachineProcesses(context.folders());
        processes.kill(role -> role != DaemonRole.NODE);
        server.start();
        RackTableWriter.start(context, latest);

        var threads = new ArrayList<Thread>();
        daemons.forEach((role, supervisor) -> threads.add(new Thread(supervisor, role.toString())));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(threads, processes)));
        for (var thread : threads) {
            thread.setUncaughtExceptionHandler((any, error) -> {
                error.printStackTrace();
                System.exit(1);
            });
            thread.start();
        }
        try {
            new ClassDataArchive(context).ensure();
        } catch (IOException readOnly) {
            System.err.println("executors will start more slowly, for want of a class archive: " + readOnly);
        }
        Thread.currentThread().join();
    }

    private static void stop(List<Thread> threads, MachineProcesses processes) {
        threads.forEach(Thread::interrupt);
        try {
            processes.kill(role -> role != DaemonRole.NODE);
        } catch (IOException | InterruptedException failure) {
            System.err.println("could not stop every daemon: " + failure);
        }
    }

    private static Daemon daemon(
            DaemonRole role,
            NodeContext context,
            NodeStatusClient statusClient,
            ClusterFileWatcher latest,
            Path clusterFile) {
        return switch (role) {
            case ZOOKEEPER -> new ZooKeeperDaemon(context, statusClient);
            case JOURNAL -> new JournalDaemon(context, statusClient);
            case NAMENODE -> new NameNodeDaemon(context, statusClient, latest);
            case FAILOVER -> new FailoverDaemon(context, statusClient);
            case DATANODE -> new DataNodeDaemon(context, statusClient, latest);
            case MASTER -> new MasterDaemon(context, statusClient);
            case WORKER -> new WorkerDaemon(context, statusClient);
            case GATEWAY ->
                new GatewayDaemon(
                        context,
                        statusClient,
                        ClusterFile.storeToTakeOver(clusterFile.toAbsolutePath().getParent()));
            case NODE, EXECUTOR, ARCHIVER -> throw new IllegalArgumentException(role + " is not supervised by a node");
        };
    }
}
