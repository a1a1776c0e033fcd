package hypercube.cluster.node;

import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.daemon.CrashLoopDetector;
import hypercube.cluster.daemon.Daemon;
import hypercube.cluster.daemon.FixedCoordinators;
import hypercube.cluster.daemon.LogTailer;
import hypercube.cluster.daemon.NotReadyException;
import hypercube.cluster.daemon.UnregisteredException;
import hypercube.cluster.report.CrashLoop;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Keeps one daemon running: prepares it, starts it, watches it, kills it if it hangs, and begins again. */
final class DaemonSupervisor implements Runnable {
    private static final long LARGEST_LOG_BYTES = 32 << 20;
    /** A daemon that is well is looked at this many times less often than one that is about to change. */
    private static final int CALM = 4;
    /** Fewer deaths in a row are no loop: a leader may resign by exiting, and a query may crash a gateway twice. */
    private static final int DEATHS_OF_A_LOOP = 3;

    private final NodeContext context;
    private final DaemonRole role;
    private final Daemon daemon;
    private final NodeStatusClient statusClient;
    private final Duration pollInterval;
    private final Duration patience;
    private final CrashLoopDetector deaths;
    private volatile DaemonHealth health =
            DaemonHealth.of(DaemonHealth.State.WAITING, "its supervisor has just started");
    private final AtomicLong failedStarts = new AtomicLong();
    private boolean hasServed;
    private boolean hasEverServed;

    DaemonSupervisor(NodeContext context, DaemonRole role, Daemon daemon, NodeStatusClient statusClient) {
        this.statusClient = statusClient;
        this.context = context;
        this.role = role;
        this.daemon = daemon;
        this.patience = context.spec().patience();
        this.deaths = new CrashLoopDetector(role, DEATHS_OF_A_LOOP, patience.multipliedBy(3));
        boolean many = role == DaemonRole.WORKER || role == DaemonRole.DATANODE;
        this.pollInterval = many ? context.spec().pollInterval() : Duration.ofMillis(250);
    }

    Daemon daemon() {
        return daemon;
    }

    DaemonHealth health() {
        return health;
    }

    /** The attempts in a row that ended before the daemon served. Waiting for others is no attempt. */
    long failedStarts() {
        return failedStarts.get();
    }

    Stream<CrashLoop> crashLoops() {
        return Stream.concat(deaths.crashLoop().stream(), daemon.crashLoopOfChildren().stream());
    }

    @Override
    public void run() {
        try {
            for (int failures = 0; ; ) {
                try {
                    hasServed = false;
                    failures = runOnce() ? 0 : failures + 1;
                    if (!hasServed) {
                        failedStarts.incrementAndGet();
                    }
                } catch (NotReadyException notReady) {
                    become(DaemonHealth.of(DaemonHealth.State.WAITING, notReady.getMessage()));
                    failures = 0;
                } catch (IOException | RuntimeException trouble) {
                    become(DaemonHealth.of(DaemonHealth.State.WAITING, trouble.toString()));
                    failures++;
                    failedStarts.incrementAndGet();
                }
                Thread.sleep(Math.min(pollInterval.toMillis() << Math.min(failures, 10), patience.toMillis() / 2));
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns when the daemon and its children are gone, and says whether it ever answered. */
    private boolean runOnce() throws NotReadyException, IOException, InterruptedException {
        if (!hasEverServed) {
            FixedCoordinators.requireAgreement(context, statusClient::fixedCoordinators);
        }
        var launch = daemon.prepare();
        new DaemonConfigFolder(context, role).write();
        var log = LogTailer.fromEnd(context.folders().log(role));
        var process = launch.start();
        try {
            daemon.started(process);
            become(DaemonHealth.of(DaemonHealth.State.SILENT, "it is starting"));
            return watch(process);
        } finally {
            process.destroyForcibly();
            var cause = log.causeOfDeath(process.waitFor());
            deaths.died(cause);
            become(DaemonHealth.of(DaemonHealth.State.WAITING, cause));
            new MachineProcesses(context.folders())
                    .kill(other -> other == role || role == DaemonRole.WORKER && other == DaemonRole.EXECUTOR);
        }
    }

    /** Silence is counted one look at a time, so that a machine which was frozen whole does not blame its daemons. */
    private boolean watch(Process process) throws InterruptedException {
        boolean answered = false;
        long silentNanos = 0;
        while (silentNanos < patience.multipliedBy(answered ? 3 : 30).toNanos()) {
            long began = System.nanoTime();
            long pauseMillis = pollInterval.toMillis() * (health.state() == DaemonHealth.State.UP ? CALM : 1);
            if (process.waitFor(pauseMillis, TimeUnit.MILLISECONDS)) {
                break;
            }
            try {
                become(daemon.examine());
                answered = true;
                silentNanos = 0;
                if (health.serves()) {
                    hasServed = true;
                    hasEverServed = true;
                    failedStarts.set(0);
                    deaths.served(Duration.ofMillis(pauseMillis));
                }
            } catch (IOException silent) {
                become(DaemonHealth.of(DaemonHealth.State.SILENT, answered ? silent.getMessage() : "it is starting"));
                int weight = silent instanceof UnregisteredException ? 3 : 1;
                silentNanos += Math.min(weight * (System.nanoTime() - began), patience.toNanos());
            }
            trimLog();
        }
        return answered;
    }

    private void become(DaemonHealth next) {
        if (!next.equals(health)) {
            var state = next.state() + (next.leader() ? ", leading" : "");
            System.err.printf("%s %s is %s. %s%n", Instant.now(), role, state, next.detail());
        }
        health = next;
    }

    private void trimLog() {
        var log = context.folders().log(role);
        if (log.toFile().length() > LARGEST_LOG_BYTES) {
            try (var file = FileChannel.open(log, StandardOpenOption.WRITE)) {
                try {
                    Files.copy(log, log.resolveSibling(role + ".old.log"), StandardCopyOption.REPLACE_EXISTING);
                } finally {
                    file.truncate(0);
                }
            } catch (IOException full) {
                System.err.printf("%s could not keep the old part of %s: %s%n", Instant.now(), log, full);
            }
        }
    }
}
