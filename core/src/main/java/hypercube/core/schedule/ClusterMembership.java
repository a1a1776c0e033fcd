package hypercube.core.schedule;

import java.util.Set;
import java.util.TreeSet;

/**
 * Whether a round has lost an executor, and who was there before that. Whoever comes later may be the same machine,
 * about to be lost again.
 */
final class ClusterMembership {
    private final JoinStageScheduler.ClusterView cluster;
    private final Set<String> proven;
    private boolean lost;

    /** @param planned how many executors there were when the grid was laid out */
    ClusterMembership(JoinStageScheduler.ClusterView cluster, int planned) {
        this.cluster = cluster;
        this.proven = new TreeSet<>(cluster.executors());
        this.lost = proven.size() < planned;
    }

    void review(Set<String> executors) {
        lost |= proven.retainAll(executors);
        if (!lost) {
            proven.addAll(executors);
        }
    }

    boolean hasLost() {
        return lost;
    }

    /** Whether it came after a loss, and there is somebody who did not. */
    boolean doubts(String executor) {
        return lost && !proven.isEmpty() && !proven.contains(executor);
    }

    /** The executor itself, unless it is doubted. */
    String insteadOf(String executor) {
        return doubts(executor) ? proven.iterator().next() : executor;
    }
}
