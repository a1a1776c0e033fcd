package hypercube.core.round;

/** What may be fetched beyond the plan, and how much of that each purpose may have while a loss stays covered. */
record Slack(Ledger ledger, Lots lots, Seats seats) {
    /** What speed alone may add to the estimate. */
    private static final double SPARE = 0.08;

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
        return (long) ((1 + SPARE) * ledger.estimate()) - ledger.rows();
    }

    long forCuttingLastWave() {
        return Math.min(spare() - lots.owedRows(), afterOrphans() - ledger.largestExposure());
    }

    long forCuttingLostLot() {
        return afterOrphans() - ledger.largestExposure() / 2;
    }

    /** Losing any executor must stay covered, and so must losing the helper with what it is about to fetch. */
    long forHelpFrom(String executor) {
        return Math.min(rows() - ledger.largestExposure(), (rows() - ledger.exposure(executor)) / 2);
    }

    /** Whether the executor could still be lost after fetching the lot. */
    boolean covers(String executor, Lot lot) {
        return ledger.exposure(executor) + lot.rows() <= rows();
    }

    boolean coversAnyLoss() {
        return ledger.largestExposure() <= rows();
    }
}
