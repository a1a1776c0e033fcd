package hypercube.cluster.daemon;

import hypercube.cluster.report.CrashLoop;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.ReplicaPosition;
import java.io.IOException;
import java.util.Optional;

/** One supervised process. Its supervisor calls {@link #prepare} and {@link #examine} from one thread. */
public interface Daemon {
    /**
     * Makes the disk fit to start from, and returns the process to start. It is called before every start, and assumes
     * nothing about the disk: it may be empty, or older than it was.
     *
     * @throws NotReadyException if the daemon must wait for others
     */
    ProcessBuilder prepare() throws NotReadyException, IOException, InterruptedException;

    /** Hears of the process that has been started from what {@link #prepare} returned. */
    default void started(Process process) {}

    /** @throws IOException if the running daemon does not answer, or is of no use until it is restarted */
    DaemonHealth examine() throws IOException;

    /** Present if the daemon runs, but the processes that it starts keep dying. Any thread may ask. */
    default Optional<CrashLoop> crashLoopOfChildren() {
        return Optional.empty();
    }

    /** The operator has ordered a new cluster. This is the only thing that lets an empty disk start by itself. */
    default void found() {}

    /** How much of the quorum's log its disk holds, if it is a member of a quorum. */
    default Optional<ReplicaPosition> replica() throws IOException {
        return Optional.empty();
    }
}
