package hypercube.core.round;

import hypercube.core.shuffle.Manifest;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Counts rows as their fetch is granted, since a dead executor reports nothing, and holds them against the estimate. */
final class Ledger {
    private static final double PROMISE = 1.5;

    private final long estimate;
    private final Map<String, Long> byExecutor = new HashMap<>();
    private long limit;
    private long rows;
    private long bytes;

    /**
     * The estimate is the planned rows, unless one executor must hold over half of them. Then it includes a reserve, so
     * that the promise also covers losing that executor.
     */
    Ledger(long plannedRows, long unavoidableExposure) {
        this.estimate = Math.max(plannedRows, (long) Math.ceil((plannedRows + unavoidableExposure) / PROMISE));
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

    /** What losing an executor would cost. */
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

    void charge(String executor, long moreRows, long moreBytes) {
        if (moreRows > left()) {
            throw new IllegalStateException("%d rows were granted with only %d left".formatted(moreRows, left()));
        }
        rows += moreRows;
        bytes += moreBytes;
        byExecutor.merge(executor, moreRows, Long::sum);
    }

    /** Running a finished join again is another query, and no part of this one's promise. */
    void allow(Manifest again) {
        limit += again.rows();
    }

    void forget(String executor) {
        byExecutor.remove(executor);
    }
}
