package hypercube.core.schedule;

/** What may be fetched beyond the plan, and how much of that each purpose may have while a loss stays covered. */
record RetryBudget(
        ShuffleAccounting ledger, FetchGroupQueue lots, OutputPartitionTracker seats, ClusterMembership roster) {
    /** What speed alone may add to the estimate. */
    private static final double SPARE = 0.08;

    /** The same, together with what a loss has cost. The rest is left for further losses. */
    private static final double SPARE_AFTER_LOSS = 0.3;

    /** One machine that is cut off can cost this many executors' outputs: its own twice, and one that it accuses. */
    private static final int OUTPUTS_IN_DOUBT = 3;

    /** Cutting a cell for a handful of survivors fetches it about this many more times. */
    private static final int SHARING_COPIES = 3;

    /** What may be fetched beyond what is already owed. */
    long rows() {
        return ledger.left() - lots.owedRows();
    }

    /** What is left if each seat that was sealed on a lost executor fetches its lots for itself. */
    long afterOrphans() {
        return rows() - seats.orphanedRows();
    }

    /** What may yet be fetched for speed alone. */
    long spare() {
        double spare = roster.hasLost() ? SPARE_AFTER_LOSS : SPARE;
        return (long) ((1 + spare) * ledger.estimate()) - ledger.rows() - lots.owedRows();
    }

    /** What leaves the loss of any executor covered. */
    long beyondCover() {
        return afterOrphans() - costOfLosing(ledger.largestExposure());
    }

    /** After a loss, a small cluster gives up the cover for a second, since one survivor alone would take too long. */
    long forCutting(FetchGroup lost) {
        long cushion = Math.max(ledger.largestExposure() / 4, costOfLosing(0));
        return Math.max(beyondCover(), Math.min(afterOrphans() - cushion, SHARING_COPIES * lost.rows()));
    }

    /** Losing any executor must stay covered, and so must losing the helper with what it is about to fetch. */
    long forHelpFrom(String executor) {
        return Math.min(
                rows() - costOfLosing(ledger.largestExposure()),
                (rows() - costOfLosing(ledger.exposure(executor))) / 2);
    }

    /** Whether the executor could still be lost after fetching the lot. */
    boolean covers(String executor, FetchGroup lot) {
        return costOfLosing(ledger.exposure(executor) + lot.rows()) <= rows();
    }

    boolean coversAnyLoss() {
        return beyondCover() >= 0;
    }

    /**
     * Whether its executor should hold on to the lot until the query ends. The host may ask for a living executor's
     * output again, on the word of one that could not reach it, and that must then cost no row.
     */
    boolean isWorthKeeping(FetchGroup lot) {
        return JoinStageScheduler.MOST_KEPT_CELLS * lots.cellRows()[lot.cell] > ledger.estimate()
                && OUTPUTS_IN_DOUBT * ledger.mostAtStake() > rows();
    }

    private long costOfLosing(long exposure) {
        return ledger.costOfLosing(exposure, lots.owedRows() + seats.arrivingRows());
    }
}
