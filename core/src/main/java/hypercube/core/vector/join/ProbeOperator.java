package hypercube.core.vector.join;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import java.util.Arrays;

/**
 * Streams the probe input past a table, which it does not own. A task has its rows by a forecast that knows nothing of
 * pairs. So once testing them has proved long, the rest of the input goes to a {@link ParallelProbe}.
 */
final class ProbeOperator implements Operator {
    private static final long ALONE_NANOS = 500_000_000L;

    /** Rows that each take less are not worth handing to another thread and back. */
    private static final long LEAST_NANOS_PER_ROW = 500;

    private final JoinKind kind;
    private final Operator probe;
    private final JoinTable table;
    private final PairCondition condition;
    private final OperatorContext context;
    private final BatchProbe own;
    private final boolean mayShare;
    private ParallelProbe parallel;
    private long joiningNanos;
    private long rowsInAndOut;
    private boolean probeHasEnded;
    private int visitedBuildRows;

    ProbeOperator(JoinKind kind, Operator probe, JoinTable table, PairCondition condition, OperatorContext context) {
        this.kind = kind;
        this.probe = probe;
        this.table = table;
        this.condition = condition;
        this.context = context;
        this.own = new BatchProbe(kind, table, condition, context.checkCancelled());
        this.mayShare = condition.test() != null
                && condition.copies() != null
                && !table.hasUniqueKeys()
                && context.idleCores().cores() > 1;
    }

    @Override
    public RowBatch next() {
        while (!probeHasEnded) {
            RowBatch joined = mayShare && parallel == null ? timedStep() : own.next();
            if (joined == null) {
                joined = parallel == null ? startNextBatch() : nextOfOtherCores();
            }
            if (joined != null && joined.size() > 0) {
                return joined;
            }
        }
        return kind.keepsLoneBuildRows() ? nextLoneBuildRows() : null;
    }

    @Override
    public void close() {
        if (parallel != null) {
            parallel.close();
        }
        probe.close();
    }

    private RowBatch timedStep() {
        long start = System.nanoTime();
        RowBatch joined = own.next();
        joiningNanos += System.nanoTime() - start;
        rowsInAndOut += joined == null ? 0 : joined.size();
        if (joiningNanos > Math.max(ALONE_NANOS, LEAST_NANOS_PER_ROW * rowsInAndOut)) {
            parallel = new ParallelProbe(
                    own.takeRest(),
                    probe,
                    () -> new BatchProbe(kind, table, condition.copies().get(), context.checkCancelled()),
                    context);
        }
        return joined;
    }

    private RowBatch startNextBatch() {
        RowBatch batch = probe.next();
        probeHasEnded = batch == null;
        if (batch != null) {
            rowsInAndOut += batch.size();
            own.start(batch);
        }
        return null;
    }

    private RowBatch nextOfOtherCores() {
        RowBatch joined = parallel.next();
        probeHasEnded = joined == null;
        if (probeHasEnded && kind.keepsLoneBuildRows()) {
            parallel.addPairedBuildRows(own.pairedBuildRows());
        }
        return joined;
    }

    private RowBatch nextLoneBuildRows() {
        int[] lone = new int[RowBatch.MOST_ROWS];
        int count = 0;
        while (count < lone.length && visitedBuildRows < table.size()) {
            lone[count] = table.orderedRows()[visitedBuildRows++];
            count += own.pairedBuildRows().get(lone[count]) ? 0 : 1;
        }
        RowBatch padding = JoinTable.nulls(table.join().probeKinds().size(), count);
        return count == 0 ? null : padding.beside(table.rows().batch(Arrays.copyOf(lone, count)));
    }
}
