package hypercube.cluster.node;

import hypercube.cluster.config.Build;
import hypercube.cluster.config.ClassArchive;
import hypercube.cluster.config.Site;
import hypercube.cluster.daemon.Daemon;
import hypercube.cluster.daemon.DataNodeDaemon;
import hypercube.cluster.daemon.FailoverDaemon;
import hypercube.cluster.daemon.GatewayDaemon;
import hypercube.cluster.daemon.JournalDaemon;
import hypercube.cluster.daemon.MasterDaemon;
import hypercube.cluster.daemon.NameNodeDaemon;
import hypercube.cluster.daemon.WorkerDaemon;
import hypercube.cluster.daemon.ZooKeeperDaemon;
import hypercube.cluster.layout.ClusterFile;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;

/** One machine's part of a cluster. */
public final class Node {
    private Node() {}

    /** Takes the cluster file and the machine's name. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        run(Path.of(arguments[0]), arguments[1]);
    }

    /** Runs until the JVM is told to stop, and then takes its daemons with it. */
    public static void run(Path clusterFile, String name) throws IOException, InterruptedException {
        var layout = ClusterFile.read(clusterFile);
        var site = new Site(layout, layout.machine(name), Build.current());
        var peers = new Peers(layout);
        var daemons = new EnumMap<Role, Supervision>(Role.class);
        for (var role : layout.rolesOf(site.machine())) {
            daemons.put(role, new Supervision(site, role, daemon(role, site, peers)));
        }

        // Holding the port proves that no other supervisor runs here, so what is left are a dead one's orphans.
        var server = NodeServer.bind(site, daemons);
        var processes = new Processes(site.folders());
        processes.kill(role -> role != Role.NODE);
        server.start();

        var threads = new ArrayList<Thread>();
        daemons.forEach((role, supervision) -> threads.add(new Thread(supervision, role.toString())));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(threads, processes)));
        for (var thread : threads) {
            thread.setUncaughtExceptionHandler((any, error) -> {
                error.printStackTrace();
                System.exit(1);
            });
            thread.start();
        }
        try {
            new ClassArchive(site).ensure();
        } catch (IOException readOnly) {
            System.err.println("executors will start more slowly, for want of a class archive: " + readOnly);
        }
        Thread.currentThread().join();
    }

    private static void stop(List<Thread> threads, Processes processes) {
        threads.forEach(Thread::interrupt);
        try {
            processes.kill(role -> role != Role.NODE);
        } catch (IOException | InterruptedException failure) {
            System.err.println("could not stop every daemon: " + failure);
        }
    }

    private static Daemon daemon(Role role, Site site, Peers peers) {
        return switch (role) {
            case ZOOKEEPER -> new ZooKeeperDaemon(site, peers);
            case JOURNAL -> new JournalDaemon(site, peers);
            case NAMENODE -> new NameNodeDaemon(site, peers);
            case FAILOVER -> new FailoverDaemon(site, peers);
            case DATANODE -> new DataNodeDaemon(site, peers);
            case MASTER -> new MasterDaemon(site, peers);
            case WORKER -> new WorkerDaemon(site, peers);
            case GATEWAY -> new GatewayDaemon(site, peers);
            case NODE, EXECUTOR, ARCHIVER -> throw new IllegalArgumentException(role + " is not supervised by a node");
        };
    }
}
