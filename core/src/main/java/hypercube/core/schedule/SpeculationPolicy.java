package hypercube.core.schedule;

import java.util.Comparator;
import java.util.Optional;

/** How fast slices have gone, and so which lot is far enough behind to be worth fetching a second time. */
final class SpeculationPolicy {
    private static final long WORTH_HELPING_MILLIS = 2_000;
    private static final long URGENT_MILLIS = 10_000;
    private static final double MOSTLY_DONE = 0.6;

    private final JoinStageScheduler.ClusterView cluster;
    private final RetryBudget slack;
    private final long[] cellMillis;
    private final int slices;
    private int finishedSlices;
    private long usualFetchMillis;
    private long fetchMillis;
    private long fetchedRows;
    private long longestLotMillis;
    private long startedMillis;

    SpeculationPolicy(JoinStageScheduler.ClusterView cluster, RetryBudget slack) {
        this.cluster = cluster;
        this.slack = slack;
        this.cellMillis = new long[slack.lots().cellRows().length];
        this.slices = slack.lots().slices();
    }

    long[] cellMillis() {
        return cellMillis;
    }

    double progress() {
        return slack.seats().unsealed() == 0 ? 1 : Math.min(1, (double) finishedSlices / Math.max(1, slices));
    }

    /** The first call starts the clock. */
    void start() {
        startedMillis = startedMillis == 0 ? cluster.millis() : startedMillis;
    }

    /** The longer a round has run, the less often an idle task need ask. */
    SchedulerReply waitAWhile() {
        return new SchedulerReply.Wait(Math.min(500, 5 + (cluster.millis() - startedMillis) / 100));
    }

    void finished(TaskAttemptState worker, FetchGroup lot) {
        long millis = cluster.millis() - worker.sinceMillis;
        cellMillis[lot.cell] += millis;
        finishedSlices++;
        if (lot.waiting.isEmpty() && lot.workers == 0) {
            longestLotMillis = Math.max(longestLotMillis, cluster.millis() - lot.startedMillis + 1);
        }
        fetchMillis += worker.arrivingRows > 0 ? millis : 0;
        fetchedRows += worker.arrivingRows;
        if (worker.fetching) {
            usualFetchMillis = usualFetchMillis == 0 ? millis + 1 : (7 * usualFetchMillis + millis) / 8 + 1;
        } else {
            lot.sliceMillis += millis;
            lot.timedSlices++;
        }
    }

    /**
     * Splits off the last pieces of the lot that is furthest behind: as many as that executor could fetch and join
     * while the lot's own attempts do the rest. It fetches only their tiles, so this pays where whole help would not.
     */
    Optional<FetchGroup> relieve(String executor) {
        if (!cluster.hasSlotsToSpare()) {
            return Optional.empty();
        }
        FetchGroupQueue lots = slack.lots();
        return lots.attended().stream()
                .max(Comparator.comparingLong(this::millisLeft))
                .filter(lot -> lot.timedSlices > 0 && lot.waiting.peekLast().isPiece())
                .flatMap(lot -> {
                    int count = worthTaking(lot, Math.min(slack.spare(), slack.forHelpFrom(executor)));
                    boolean pays = count * millisLeft(lot) > WORTH_HELPING_MILLIS * lot.waiting.size();
                    return pays && lots.tailRows(lot, count) <= slack.afterOrphans()
                            ? Optional.of(lots.splitOff(lot, count))
                            : Optional.empty();
                });
    }

    private int worthTaking(FetchGroup lot, long affordableRows) {
        int waiting = lot.waiting.size();
        int best = 0;
        for (int count = 1; count < waiting; count += 1 + count / 4) {
            long rows = slack.lots().tailRows(lot, count);
            double fetching = (double) rows * fetchMillis / Math.max(1, fetchedRows);
            double joining = (double) count * millisLeft(lot) / waiting;
            if (rows > affordableRows || fetching + 2 * joining > millisLeft(lot)) {
                break;
            }
            best = count;
        }
        return best;
    }

    /** The lot that is furthest behind, if help from that executor would pay and leaves enough for a loss. */
    Optional<FetchGroup> neediest(String executor) {
        long affordable = slack.forHelpFrom(executor);
        long spare = slack.spare();
        return slack.lots().attended().stream()
                .filter(lot -> lot.rows() <= affordable && (lot.rows() <= spare || isUrgent(lot)))
                .filter(lot -> millisLeft(lot) > Math.max(WORTH_HELPING_MILLIS, 2 * usualFetchMillis))
                .max(Comparator.comparingLong(this::millisLeft))
                .filter(lot -> lot.rows() <= slack.afterOrphans());
    }

    /**
     * Whether help may cost more than is spare. Being long is not enough, since cells and processors differ. The host
     * must know that the lot's executor crawls; or the round must have been alone, with most of its work done, and the
     * lot far slower than any that has ended.
     */
    private boolean isUrgent(FetchGroup lot) {
        return millisLeft(lot) > URGENT_MILLIS
                && (cluster.crawls(lot.first.executor())
                        || !cluster.hasHadCompany()
                                && progress() > MOSTLY_DONE
                                && longestLotMillis > 0
                                && millisLeft(lot) > 2 * longestLotMillis);
    }

    private long millisLeft(FetchGroup lot) {
        long overdue = cluster.millis() - lot.dealtMillis - 2 * usualFetchMillis;
        long usual = lot.timedSlices > 0 ? lot.sliceMillis / lot.timedSlices : 0;
        long each = usualFetchMillis > 0 ? Math.max(usual, overdue) : usual;
        return each * lot.waiting.size() / lot.workers;
    }
}
