package hypercube.core.schedule;

import hypercube.core.shuffle.FetchManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the rows that a round shuffles, and enforces the limit of 1.5 times the estimate. Rows are counted when their
 * fetch is granted, since a dead executor reports nothing.
 */
final class ShuffleAccounting {
    private static final double PROMISE = 1.5;

    private final long plannedRows;
    private final long plannedShare;
    private final double breakableShare;
    private final long estimate;
    private final long rereadReserve;
    private final long leastEstimate;
    private final Map<String, Long> byExecutor = new HashMap<>();
    private long limit;
    private long lendable;

    /** What renewals have added. It is no part of the first query's estimate, so it is not lent to that query. */
    private long renewed;

    private long rows;
    private long bytes;

    /**
     * The estimate is the planned rows, unless losing one executor may cost over half of them. Then it includes a
     * reserve, so that the promise also covers that loss. A full reserve covers fetching every row twice.
     *
     * @param rereadRows are fetched by mappers after a loss. They raise the estimate and not the limit, and are
     *     granted through {@link #lend}
     */
    ShuffleAccounting(
            long plannedRows,
            long unavoidableExposure,
            double breakableShare,
            boolean hasFullReserve,
            long rereadRows) {
        this.plannedRows = plannedRows;
        this.plannedShare = unavoidableExposure;
        this.breakableShare = breakableShare;
        long withLoss = plannedRows + costOfLosing(unavoidableExposure, plannedRows);
        this.leastEstimate = Math.max(plannedRows, (long) Math.ceil(withLoss / PROMISE));
        long withFullReserve = Math.max(leastEstimate, (long) Math.ceil(2 * plannedRows / PROMISE));
        this.estimate = hasFullReserve ? withFullReserve : leastEstimate;
        this.rereadReserve = (long) Math.ceil(rereadRows / PROMISE);
        renew();
        renewed = 0;
    }

    /** The most rows that the plan gives one executor. */
    long plannedShare() {
        return plannedShare;
    }

    long estimate() {
        return estimate + rereadReserve;
    }

    /** The estimate without what a full reserve has added. */
    long leastEstimate() {
        return leastEstimate;
    }

    /** What a full reserve has added to the limit. */
    long extraRows() {
        return (long) (PROMISE * estimate) - (long) (PROMISE * leastEstimate);
    }

    long rows() {
        return rows;
    }

    long bytes() {
        return bytes;
    }

    /** The rows that may still be granted. */
    long left() {
        return limit - rows;
    }

    /** The rows that an executor has fetched. */
    long exposure(String executor) {
        return byExecutor.getOrDefault(executor, 0L);
    }

    /** The executors that have fetched anything. */
    Set<String> exposed() {
        return byExecutor.keySet();
    }

    long largestExposure() {
        return byExecutor.values().stream().mapToLong(some -> some).max().orElse(0);
    }

    /**
     * The rows that losing an executor would cost: its own, and its part of the others' fetches among those
     * {@code yetToArrive}.
     */
    long costOfLosing(long exposure, long yetToArrive) {
        return exposure + (long) (breakableShare * Math.max(0, Math.min(plannedRows - exposure, yetToArrive)));
    }

    void charge(String executor, long moreRows, long moreBytes) {
        if (moreRows > left()) {
            throw new IllegalStateException("%d rows were granted with only %d left".formatted(moreRows, left()));
        }
        rows += moreRows;
        bytes += moreBytes;
        byExecutor.merge(executor, moreRows, Long::sum);
    }

    /**
     * Raises the limit for a repeat of a finished join. That belongs to another query, and is no part of this one's
     * promise.
     */
    void allow(FetchManifest again) {
        limit += again.rows();
    }

    /** Restores the whole retry budget, for a run that follows one which failed or was cancelled. */
    void renew() {
        long before = limit + lendable;
        limit = rows + (long) (PROMISE * estimate);
        lendable = (long) (PROMISE * estimate()) - (long) (PROMISE * estimate);
        renewed += limit + lendable - before;
    }

    long takeRenewed() {
        long taken = renewed;
        renewed = 0;
        return taken;
    }

    /**
     * Gives up to so many rows to fetches outside the round, and returns how many. The reserve for reading inputs again
     * goes first, and then the limit is lowered by {@code spare} rows at most.
     */
    long lend(long wanted, long spare) {
        long lent = Math.min(wanted, Math.max(0, lendable + Math.max(0, spare) - renewed));
        long reserved = Math.min(lent, lendable);
        long more = lent - reserved;
        lendable -= reserved;
        limit -= more;
        return reserved + more;
    }

    /** Forgets what the executors that are no longer alive had fetched, and returns those executors. */
    List<String> retain(Set<String> living) {
        List<String> lost = exposed().stream()
                .filter(executor -> !living.contains(executor))
                .toList();
        lost.forEach(byExecutor::remove);
        return lost;
    }
}
