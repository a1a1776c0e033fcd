package hypercube.cluster;

import hypercube.cluster.report.ClusterStatus;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A cluster as its operator sees it, from any machine that has its file and can reach its nodes. */
public final class ClusterAdmin {
    private static final Duration LONGEST_START = Duration.ofMinutes(5);
    private static final Duration LONGEST_MENDING = Duration.ofMinutes(2);
    private static final Duration BETWEEN_NOTES = Duration.ofSeconds(10);

    private final ClusterSpec spec;
    private final NodeStatusClient statusClient;
    private final Runnable whileWaiting;

    public ClusterAdmin(ClusterSpec spec) {
        this(spec, () -> {});
    }

    /** @param whileWaiting is run again and again during any wait for the nodes, and may throw to end that wait */
    public ClusterAdmin(ClusterSpec spec, Runnable whileWaiting) {
        this.spec = spec;
        this.whileWaiting = whileWaiting;
        this.statusClient = new NodeStatusClient(spec);
    }

    public ClusterStatus status() {
        return new ClusterStatus(spec, statusClient.reports(spec.machines()));
    }

    /**
     * Makes a new, empty file system, provided that every machine which could remember an old one is here and does
     * not. Returns false, having changed nothing, if one does.
     */
    public boolean format() throws InterruptedException {
        List<Machine> founders = Stream.concat(
                        spec.with(DaemonRole.JOURNAL).stream(), spec.with(DaemonRole.NAMENODE).stream())
                .distinct()
                .toList();
        var deadline = Instant.now().plus(spec.patience().multipliedBy(6));
        while (true) {
            whileWaiting.run();
            var reports = statusClient.reports(founders);
            if (reports.values().stream().anyMatch(report -> report.formatted())) {
                return false;
            }
            if (reports.size() == founders.size()
                    && statusClient.found(founders).equals(founders)) {
                return true;
            }
            if (Instant.now().isAfter(deadline)) {
                throw new CodedException(
                        ErrorCode.CLUSTER_NOT_READY,
                        "formatting needs the nodes of %s, but only %s answered. Are they running, with the same secrets?"
                                .formatted(founders, reports.keySet()));
            }
            Thread.sleep(spec.pollInterval().toMillis());
        }
    }

    /**
     * Lets the cluster start without the coordinators that it waits for, and gives up any load that only they recorded.
     * Returns their names. If there are none, nothing has changed.
     */
    public List<String> acceptLoss() {
        return statusClient.acceptLoss();
    }

    /**
     * Waits until queries can run, and then a while longer for the cluster to be whole. Says what it waits for. It fails
     * as soon as a daemon that keeps dying dies again; earlier deaths may have had a cause that has been mended since.
     */
    public ClusterStatus await(Consumer<String> notes) throws InterruptedException {
        return await(
                ClusterStatus::takesCalls,
                status -> status.whole() || status.takesCalls() && status.storeIsDamaged(),
                notes);
    }

    /** Like {@link #await(Consumer)}, for the file system alone. */
    public ClusterStatus awaitStorage(Consumer<String> notes) throws InterruptedException {
        return await(ClusterStatus::storageReady, ClusterStatus::storageWhole, notes);
    }

    private ClusterStatus await(Predicate<ClusterStatus> ready, Predicate<ClusterStatus> whole, Consumer<String> notes)
            throws InterruptedException {
        var deadline = Instant.now().plus(LONGEST_START);
        var nextNote = Instant.now().plus(BETWEEN_NOTES);
        var status = status();
        for (boolean wasReady = false; ; Thread.sleep(2 * spec.pollInterval().toMillis())) {
            whileWaiting.run();
            var earlier = status;
            status = status();
            var loops = status.crashLoopsSince(earlier);
            if (!loops.isEmpty()) {
                throw new CodedException(ErrorCode.DAEMON_CRASHED, loops.get(0));
            }
            var now = Instant.now();
            if (ready.test(status) && !wasReady) {
                wasReady = true;
                deadline = now.plus(LONGEST_MENDING);
            }
            if (whole.test(status) || ready.test(status) && now.isAfter(deadline)) {
                return status;
            }
            if (now.isAfter(deadline)) {
                throw new CodedException(
                        ErrorCode.CLUSTER_NOT_READY, "the cluster cannot run queries yet: " + status.firstProblems());
            }
            if (now.isAfter(nextNote) && !status.problems().isEmpty()) {
                nextNote = now.plus(BETWEEN_NOTES);
                notes.accept("Waiting: " + status.firstProblems());
            }
        }
    }
}
