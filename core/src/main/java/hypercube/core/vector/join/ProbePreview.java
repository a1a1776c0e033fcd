package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyMemo;
import hypercube.core.vector.keys.KeyTable;
import hypercube.core.vector.spill.MemoryReservation;
import hypercube.core.vector.spill.RowBuffer;
import hypercube.core.vector.stream.FilterOperator;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A join's probe input, whose first rows are read before the table is built. If those are all its rows, the table needs only
 * the build rows that have their keys. So a few suspects are screened against a large table at the cost of scanning it,
 * whatever the planner expected.
 */
final class ProbePreview implements Operator {
    private static final int MOST_ROWS = 32 * RowBatch.MOST_ROWS;
    private static final int MOST_BYTES = 8 << 20;

    private final HashJoin join;
    private final Operator probe;
    private final MemoryReservation memory;
    private RowBuffer firstRows;
    private int givenRows;
    private boolean hasEnded;

    /** What came after the first rows, and waits until it is asked for: a batch with a column that fails, or an error. */
    private RowBatch uncopied;

    private Exception failure;

    ProbePreview(HashJoin join, Operator probe, OperatorContext context) {
        this.join = join;
        this.probe = probe;
        this.memory = new MemoryReservation(context.memory());
        this.firstRows = new RowBuffer(join.probeKinds());
    }

    /** At least those rows of the build input that the join needs. Call it before {@link #next}. */
    Operator thin(Operator build) {
        JoinKind kind = join.kind();
        if (join.probeKeys().length == 0 || kind.keepsLoneBuildRows() || kind == JoinKind.NULL_AWARE_ANTI) {
            return build;
        }
        readAhead();
        if (!hasEnded) {
            return build;
        }
        var keys = new KeyTable(join.probeKey().kinds());
        int[] numbers = new int[RowBatch.MOST_ROWS];
        for (int first = 0; first < firstRows.size(); first += RowBatch.MOST_ROWS) {
            RowBatch batch = firstRows.batchFrom(first);
            keys.insert(join.probeKey().values(batch), batch.size(), numbers);
        }
        var memo = new KeyMemo(join.buildKey(), keys::find);
        return new FilterOperator(build, batch -> {
            memo.number(batch, numbers);
            long[] isWanted = new long[batch.size()];
            Arrays.setAll(isWanted, row -> numbers[row] == KeyTable.ABSENT ? 0 : 1);
            return new WordColumn(isWanted, null, null);
        });
    }

    @Override
    public RowBatch next() {
        if (givenRows < firstRows.size()) {
            RowBatch batch = firstRows.batchFrom(givenRows);
            givenRows += batch.size();
            return batch;
        }
        dropFirstRows();
        if (failure != null) {
            throw ProbePreview.<RuntimeException>unchanged(failure);
        }
        RowBatch waiting = uncopied;
        uncopied = null;
        return waiting != null || hasEnded ? waiting : probe.next();
    }

    @Override
    public void close() {
        dropFirstRows();
        probe.close();
    }

    /** Twice the rows' bytes are reserved, to cover the table of their keys. */
    private void readAhead() {
        while (firstRows.size() < MOST_ROWS
                && firstRows.bytes() < MOST_BYTES
                && memory.tryGrowTo(2 * firstRows.bytesAfter(RowBatch.MOST_ROWS))) {
            try {
                uncopied = probe.next();
                hasEnded = uncopied == null;
                if (hasEnded) {
                    return;
                }
                var columns = IntStream.range(0, join.probeKinds().size()).mapToObj(uncopied::values);
                firstRows.add(RowBatch.of(uncopied.size(), columns.toArray(WordColumn[]::new)));
                uncopied = null;
            } catch (Exception perhapsNeverReached) {
                failure = uncopied == null ? perhapsNeverReached : null;
                return;
            }
        }
    }

    private void dropFirstRows() {
        if (firstRows.size() > 0) {
            firstRows = new RowBuffer(join.probeKinds());
        }
        memory.close();
    }

    /** Spark's errors may be checked exceptions, and it tells them apart by their classes. */
    @SuppressWarnings("unchecked")
    static <E extends Exception> E unchanged(Throwable failure) throws E {
        throw (E) failure;
    }
}
