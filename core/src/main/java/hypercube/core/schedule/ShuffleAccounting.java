package hypercube.core.schedule;

import hypercube.core.shuffle.FetchManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts rows as their fetch is granted, since a dead executor reports nothing, and holds them against the estimate. */
final class ShuffleAccounting {
    private static final double PROMISE = 1.5;

    private final long plannedRows;
    private final long unavoidableExposure;
    private final double breakableShare;
    private final long estimate;
    private final Map<String, Long> byExecutor = new HashMap<>();
    private long limit;
    private long rows;
    private long bytes;

    /**
     * The estimate is the planned rows, unless losing one executor may cost over half of them. Then it includes a
     * reserve, so that the promise also covers that loss.
     */
    ShuffleAccounting(long plannedRows, long unavoidableExposure, double breakableShare) {
        this.plannedRows = plannedRows;
        this.unavoidableExposure = unavoidableExposure;
        this.breakableShare = breakableShare;
        long withLoss = plannedRows + costOfLosing(unavoidableExposure, plannedRows);
        this.estimate = Math.max(plannedRows, (long) Math.ceil(withLoss / PROMISE));
        this.limit = (long) (PROMISE * estimate);
    }

    long estimate() {
        return estimate;
    }

    long rows() {
        return rows;
    }

    long bytes() {
        return bytes;
    }

    /** What may yet be granted. */
    long left() {
        return limit - rows;
    }

    /** What an executor has fetched. */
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

    /** What one executor has, or may come to have. */
    long mostAtStake() {
        return Math.max(unavoidableExposure, largestExposure());
    }

    /** An executor's own lots, and its part of the others' fetches among those {@code yetToArrive}. */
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

    /** Running a finished join again is another query, and no part of this one's promise. */
    void allow(FetchManifest again) {
        limit += again.rows();
    }

    /** Likewise for a run that follows one which failed or was cancelled. It has the whole of the slack again. */
    void renew() {
        limit = rows + (long) (PROMISE * estimate);
    }

    /** Forgets what the others have fetched, and returns them. */
    List<String> retain(Set<String> living) {
        List<String> lost = exposed().stream()
                .filter(executor -> !living.contains(executor))
                .toList();
        lost.forEach(byExecutor::remove);
        return lost;
    }
}
