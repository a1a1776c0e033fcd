package hypercube.core.round;

/** The one executor that redoes all that was lost, when the slack is too small for several to fetch the same lots. */
final class Heir {
    /** How long other executors decline its work. */
    static final long PATIENCE_MILLIS = 600_000;

    private final Placement.Cluster cluster;
    private final Slack slack;
    private String executor;

    Heir(Placement.Cluster cluster, Slack slack) {
        this.cluster = cluster;
        this.slack = slack;
    }

    boolean isNeeded() {
        return slack.afterOrphans() < 0;
    }

    boolean hosts(Worker worker) {
        return worker.executor().equals(executor);
    }

    /** As {@link #hosts}, but if there is no living heir, the first executor to ask becomes it. */
    boolean accepts(Worker worker) {
        if (executor == null || !cluster.executors().contains(executor)) {
            executor = worker.executor();
        }
        return hosts(worker);
    }

    /** A lot that a living executor has kept need not be fetched again, and stays there. */
    boolean inherits(Lot lot) {
        return lot.fetched
                && isNeeded()
                && (lot.keeper == null
                        || lot.keeper.equals(executor)
                        || !cluster.executors().contains(lot.keeper));
    }

    /** A seat that has begun elsewhere cannot move, so the last fresh one is kept for the heir while it has lots to redo. */
    boolean needsSeatOf(Worker worker) {
        return worker.taken.isEmpty()
                && slack.seats().fresh() == 1
                && slack.lots().unattended().stream().anyMatch(this::inherits)
                && !accepts(worker);
    }
}
