package hypercube.core.schedule;

/**
 * The rows that may be fetched beyond the plan without breaking the promise of 1.5 times the estimate. It decides how
 * many of them each purpose may use, so that enough remain to recover from the loss of an executor.
 */
record RetryBudget(
        ShuffleAccounting accounting,
        FetchGroupQueue groups,
        OutputPartitionTracker partitions,
        ClusterMembership membership) {
    /** The fraction of the estimate that may be fetched merely to finish sooner. */
    private static final double SPARE = 0.08;

    /** The same, together with what a loss has cost. The rest is left for further losses. */
    private static final double SPARE_AFTER_LOSS = 0.3;

    /** Cutting a cell for a handful of survivors fetches it about this many more times. */
    private static final int SHARING_COPIES = 3;

    /**
     * A helper keeps what it fetches on its disk until the query ends. Of cells that outgrow memory, it may hold only this
     * many times what was planned for an executor.
     */
    private static final int MOST_LARGE_SHARES = 2;

    /**
     * The rows that may be fetched beyond those which the waiting groups need. What a full reserve adds is left out, so
     * that it is spent only where the join would otherwise fail.
     */
    long rows() {
        return accounting.left() - groups.owedRows() - accounting.extraRows();
    }

    /** What is left if each partition that was committed on a lost executor fetches its groups for itself. */
    long afterOrphans() {
        return rows() - partitions.orphanedRows();
    }

    /** The rows that may still be fetched merely to finish sooner. */
    long spare() {
        double spare = membership.hasLost() ? SPARE_AFTER_LOSS : SPARE;
        return (long) ((1 + spare) * accounting.leastEstimate()) - accounting.rows() - groups.owedRows();
    }

    /** The rows that can be spent while enough remain to recover from the loss of any one executor. */
    long beyondCover() {
        return afterOrphans() - costOfLosing(accounting.largestExposure());
    }

    /**
     * The rows that may be spent on cutting up a lost group. A small cluster gives up its cover for a second loss here,
     * since one survivor alone would take too long.
     */
    long forCutting(FetchGroup lost) {
        long cushion = Math.max(accounting.largestExposure() / 4, costOfLosing(0));
        return Math.max(beyondCover(), Math.min(afterOrphans() - cushion, SHARING_COPIES * lost.rows()));
    }

    /**
     * The rows that this executor may fetch to help another. The loss of any executor must stay covered, including that
     * of the helper with what it is about to fetch.
     */
    long forHelpFrom(String executor) {
        long covered = Math.min(
                rows() - costOfLosing(accounting.largestExposure()),
                (rows() - costOfLosing(accounting.exposure(executor))) / 2);
        return groups.outgrowsMemory()
                ? Math.min(covered, MOST_LARGE_SHARES * accounting.plannedShare() - accounting.exposure(executor))
                : covered;
    }

    /**
     * Whether the executor may fetch a second copy of a group that one other holds. Neither holder's loss then costs those
     * rows, since the other keeps them, so this is affordable for a group that is too large for {@link #forHelpFrom}.
     */
    boolean affordsSecondCopy(String executor, FetchGroup group) {
        if (membership.distrusts(executor) || group.holders.size() != 1 || group.holders.contains(executor)) {
            return false;
        }
        long exposure = accounting.exposed().stream()
                .mapToLong(other -> accounting.exposure(other) - (group.holders.contains(other) ? group.rows() : 0))
                .max()
                .orElse(0);
        long arriving = groups.owedRows() + partitions.arrivingRows() + group.rows();
        return accounting.costOfLosing(exposure, arriving) <= afterOrphans() - group.rows();
    }

    /** Whether the executor could be lost without exhausting the budget, after it has fetched the group. */
    boolean covers(String executor, FetchGroup group) {
        return costOfLosing(accounting.exposure(executor) + group.rows()) <= rows();
    }

    /** The same, after it has fetched every group that waits. */
    boolean coversTheRest(String executor) {
        return costOfLosing(accounting.exposure(executor) + groups.owedRows()) <= afterOrphans();
    }

    boolean coversAnyLoss() {
        return beyondCover() >= 0;
    }

    boolean coversLossOf(String executor) {
        return costOfLosing(accounting.exposure(executor)) <= afterOrphans();
    }

    /** Whether any loss would still be covered once this executor's rows had been fetched again. */
    boolean coversAnotherLossAfter(String executor) {
        return beyondCover() >= 2 * accounting.exposure(executor);
    }

    private long costOfLosing(long exposure) {
        return accounting.costOfLosing(exposure, groups.owedRows() + partitions.arrivingRows());
    }
}
