package hypercube.core.round;

import java.util.Set;

/** Keeps any executor from holding more rows than the slack could replace. */
record Spread(Placement.Cluster cluster, Slack slack) {
    /** How long a task declines in the hope of a slot on a safer executor. */
    static final long PATIENCE_MILLIS = 20_000;

    /** Cells of at most half the rows can always be dealt to this many executors so that none has more than half. */
    private static final int SAFE_EXECUTORS = 3;

    /** What one executor may have to hold. With too few, nothing keeps one of them from taking every cell. */
    static long unavoidableExposure(Placement.Cluster cluster, Lots lots) {
        int executors = cluster.executors().size();
        return !cluster.outlivesAnExecutor() ? 0 : lots.largestShare(executors < SAFE_EXECUTORS ? 1 : executors);
    }

    /** The last fresh seats are kept for executors that have nothing yet, or the rest would fall on too few. */
    boolean needsSeatElsewhere(Worker worker) {
        Set<String> exposed = slack.ledger().exposed();
        int missing = SAFE_EXECUTORS - exposed.size();
        return missing > 0
                && worker.taken.isEmpty()
                && exposed.contains(worker.executor())
                && slack.seats().fresh() <= missing
                && cluster.executors().size() >= SAFE_EXECUTORS;
    }

    /** Whether another executor has the lot and it is too dear to fetch again, or this one is already too dear to lose. */
    boolean needsLotElsewhere(Lot lot, Worker worker) {
        if (lot.keeper != null && !slack.coversAnyLoss()) {
            return !lot.keeper.equals(worker.executor()) && cluster.executors().contains(lot.keeper);
        }
        if (slack.covers(worker.executor(), lot)) {
            return false;
        }
        Set<String> executors = cluster.executors();
        return executors.size() >= SAFE_EXECUTORS && executors.stream().anyMatch(other -> slack.covers(other, lot));
    }
}
