package hypercube.cluster.daemon;

import hypercube.cluster.report.ReplicaPosition;
import java.util.Optional;

/**
 * A supervisor's knowledge that its journal has forgotten nothing: the journal has joined a leader, and the supervisor
 * has watched its disk ever since. This is kept only in memory, because a record on the disk would grow old with it.
 */
final class JournalContinuity {
    private Optional<ReplicaPosition> lastSeen = Optional.empty();
    private long epochAtStart;

    /** @param throughLeader whether a leader has just finished a segment without this journal */
    synchronized void starting(Optional<ReplicaPosition> disk, boolean throughLeader) {
        lastSeen = throughLeader || holdsFor(disk) ? disk : Optional.empty();
        epochAtStart = disk.map(ReplicaPosition::epoch).orElse(0L);
    }

    /** A leader writes under its new epoch only once a majority has the end of the log. */
    synchronized void running(ReplicaPosition disk) {
        if (lastSeen.isPresent() || disk.epoch() > epochAtStart) {
            lastSeen = Optional.of(disk);
        }
    }

    synchronized boolean holdsFor(Optional<ReplicaPosition> disk) {
        return lastSeen.isPresent()
                && disk.isPresent()
                && ReplicaPosition.BY_PROGRESS.compare(disk.get(), lastSeen.get()) >= 0;
    }
}
