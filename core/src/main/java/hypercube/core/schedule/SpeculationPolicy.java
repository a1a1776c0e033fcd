package hypercube.core.schedule;

import java.util.Comparator;
import java.util.Optional;

/**
 * Measures how fast slices are joined, and decides which fetch group is so far behind that a second executor should
 * fetch it and help.
 */
final class SpeculationPolicy {
    private static final long WORTH_HELPING_MILLIS = 2_000;
    private static final long URGENT_MILLIS = 10_000;
    private static final long STRANDED_MILLIS = 600_000;
    private static final double MOSTLY_DONE = 0.6;

    private final JoinStageScheduler.ClusterView cluster;
    private final RetryBudget budget;
    private final long[] cellMillis;
    private final int slices;
    private int finishedSlices;
    private long usualFetchMillis;
    private long fetchMillis;
    private long fetchedRows;
    private long longestGroupMillis;
    private long startedMillis;

    SpeculationPolicy(JoinStageScheduler.ClusterView cluster, RetryBudget budget) {
        this.cluster = cluster;
        this.budget = budget;
        this.cellMillis = new long[budget.groups().cellRows().length];
        this.slices = budget.groups().slices();
    }

    long[] cellMillis() {
        return cellMillis;
    }

    double progress() {
        return budget.partitions().uncommitted() == 0 ? 1 : Math.min(1, (double) finishedSlices / Math.max(1, slices));
    }

    /** The first call starts the clock. */
    void start() {
        startedMillis = startedMillis == 0 ? cluster.millis() : startedMillis;
    }

    /** The longer a round has run, the less often an idle task need ask. */
    SchedulerReply waitAWhile() {
        return new SchedulerReply.Wait(Math.min(500, 5 + (cluster.millis() - startedMillis) / 100));
    }

    void finished(TaskAttemptState state, FetchGroup group) {
        long millis = cluster.millis() - state.sinceMillis;
        cellMillis[group.cell] += millis;
        finishedSlices += state.runLength;
        if (group.waiting.isEmpty() && group.attempts == 0) {
            longestGroupMillis = Math.max(longestGroupMillis, cluster.millis() - group.startedMillis + 1);
        }
        fetchMillis += state.arrivingRows > 0 ? millis : 0;
        fetchedRows += state.arrivingRows;
        if (state.fetching) {
            usualFetchMillis = usualFetchMillis == 0 ? millis + 1 : (7 * usualFetchMillis + millis) / 8 + 1;
        } else {
            group.sliceMillis += millis;
            group.timedSlices += state.runLength;
        }
    }

    /**
     * Splits off the last pieces of the group that is furthest behind: as many as that executor could fetch and join
     * while the group's own attempts do the rest. It fetches only their tiles, so this pays where whole help would not.
     */
    Optional<FetchGroup> splitOffTail(String executor) {
        if (!cluster.hasSlotsToSpare()) {
            return Optional.empty();
        }
        FetchGroupQueue groups = budget.groups();
        return groups.attended().stream()
                .max(Comparator.comparingLong(this::millisLeft))
                .filter(group ->
                        group.timedSlices > 0 && group.waiting.peekLast().isPiece())
                .flatMap(group -> {
                    int count = worthTaking(group, Math.min(budget.spare(), budget.forHelpFrom(executor)));
                    boolean pays = count * millisLeft(group) > WORTH_HELPING_MILLIS * group.waiting.size();
                    return pays && groups.tailRows(group, count) <= budget.afterOrphans()
                            ? Optional.of(groups.splitOff(group, count))
                            : Optional.empty();
                });
    }

    private int worthTaking(FetchGroup group, long affordableRows) {
        int waiting = group.waiting.size();
        int best = 0;
        for (int count = 1; count < waiting; count += 1 + count / 4) {
            long rows = budget.groups().tailRows(group, count);
            double fetching = (double) rows * fetchMillis / Math.max(1, fetchedRows);
            double joining = (double) count * millisLeft(group) / waiting;
            if (rows > affordableRows || fetching + 2 * joining > millisLeft(group)) {
                break;
            }
            best = count;
        }
        return best;
    }

    /** The group that is furthest behind, if help from that executor would pay and leaves enough for a loss. */
    Optional<FetchGroup> furthestBehind(String executor) {
        long affordable = budget.forHelpFrom(executor);
        long spare = budget.spare();
        return budget.groups().attended().stream()
                .filter(group -> group.rows() <= affordable
                        ? group.rows() <= spare || isUrgent(group)
                        : isStranded(group) && budget.affordsSecondCopy(executor, group))
                .filter(group -> millisLeft(group) > Math.max(WORTH_HELPING_MILLIS, 2 * usualFetchMillis))
                .max(Comparator.comparingLong(this::millisLeft))
                .filter(group -> group.rows() <= budget.afterOrphans());
    }

    /**
     * Whether help may cost more than is spare. Being long is not enough, since cells and processors differ. The host
     * must know that the group's executor is slow; or the round must have been alone, with most of its work done, and
     * the group far slower than any that has ended.
     */
    private boolean isUrgent(FetchGroup group) {
        return millisLeft(group) > URGENT_MILLIS
                && (cluster.isSlow(group.first.executor())
                        || !cluster.hasRunConcurrently()
                                && progress() > MOSTLY_DONE
                                && longestGroupMillis > 0
                                && millisLeft(group) > 2 * longestGroupMillis);
    }

    /** Whether a group with most of the round's rows is worth all that is kept for a loss. */
    private boolean isStranded(FetchGroup group) {
        return cluster.isSlow(group.first.executor())
                ? millisLeft(group) > URGENT_MILLIS
                : millisLeft(group) > STRANDED_MILLIS && !cluster.hasRunConcurrently();
    }

    private long millisLeft(FetchGroup group) {
        long overdue = cluster.millis() - group.assignedMillis - 2 * usualFetchMillis;
        double usual = (double) group.sliceMillis / Math.max(1, group.timedSlices);
        double each = usualFetchMillis > 0 ? Math.max(usual, (double) overdue / group.lastRunLength) : usual;
        return (long) (each * group.waiting.size() / group.attempts);
    }
}
