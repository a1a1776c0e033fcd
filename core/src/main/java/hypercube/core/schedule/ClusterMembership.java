package hypercube.core.schedule;

import java.util.Set;
import java.util.TreeSet;

/**
 * Tracks whether a round has lost an executor, and which executors were there before that loss. An executor that
 * arrives later is not trusted, because it may be the same faulty machine, about to be lost again.
 */
final class ClusterMembership {
    private final JoinStageScheduler.ClusterView cluster;
    private final Set<String> trusted;
    private boolean lost;

    /** @param planned how many executors there were when the grid was laid out */
    ClusterMembership(JoinStageScheduler.ClusterView cluster, int planned) {
        this.cluster = cluster;
        this.trusted = new TreeSet<>(cluster.executors());
        this.lost = trusted.size() < planned;
    }

    void review(Set<String> executors) {
        lost |= trusted.retainAll(executors);
        if (!lost) {
            trusted.addAll(executors);
        }
    }

    boolean hasLost() {
        return lost;
    }

    /** Whether the executor arrived after a loss, while an executor from before that loss is still alive. */
    boolean distrusts(String executor) {
        return lost && !trusted.isEmpty() && !trusted.contains(executor);
    }

    /** The executor itself if it is trusted and not slow, and otherwise the best that there is. */
    String insteadOf(String executor) {
        String safe = distrusts(executor) ? trusted.iterator().next() : executor;
        return cluster.isSlow(safe)
                ? trusted.stream()
                        .filter(other -> !cluster.isSlow(other))
                        .findFirst()
                        .orElse(safe)
                : safe;
    }
}
