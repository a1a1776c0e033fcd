package hypercube.gateway.heartbeat;

import hypercube.gateway.internals.BlockServer;
import java.io.Serializable;
import java.util.List;

/** What passes between a {@link Heartbeater} and the {@link FailureDetector}. */
sealed interface HeartbeatMessage extends Serializable {
    /** An executor, and where it serves its blocks. */
    record Address(String executor, String host, int port) implements Serializable {
        void hangUp() {
            new BlockServer(host, port).hangUp();
        }
    }

    /**
     * @param cpuNanos what its process has used since its last beat
     * @param heard how many dismissals it has been told of; negative if it is new, and need hear of none
     */
    record Beat(Address from, long freeBytes, long cpuNanos, PauseMeter.Reading pauses, int heard)
            implements HeartbeatMessage {}

    /** The answer to a beat: the dismissals that are new to it, and how many there have been. */
    record Dismissals(List<Address> dismissed, int total) implements HeartbeatMessage {}

    /** Its disk is full, and its files take up {@code heldBytes}. The answer says whether it should go. */
    record MayLeave(String executor, long heldBytes) implements HeartbeatMessage {}
}
