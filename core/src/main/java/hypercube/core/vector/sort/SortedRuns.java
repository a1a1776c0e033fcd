package hypercube.core.vector.sort;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.SpilledRows;
import java.util.ArrayList;
import java.util.List;

/** Sorted runs of rows in scratch files, and their merge. Of equal rows, those of the earlier run come first. */
public final class SortedRuns implements AutoCloseable {
    /** Each run that is being merged has one batch in memory and one open file. */
    private static final int MOST_MERGED_RUNS = 16;

    private final List<ValueKind> kinds;
    private final List<SortKey> keys;
    private final OperatorContext context;
    private final List<SpilledRows> runs = new ArrayList<>();

    public SortedRuns(List<ValueKind> kinds, List<SortKey> keys, OperatorContext context) {
        this.kinds = kinds;
        this.keys = keys;
        this.context = context;
    }

    /** Writes all of the operator's rows as one run, and closes it. */
    public void add(Operator sortedRows) {
        insert(runs.size(), sortedRows);
    }

    public boolean isEmpty() {
        return runs.isEmpty();
    }

    /** All the rows in order. It can be called once, and closing the result deletes the files. */
    public Operator merge() {
        int first = 0;
        while (runs.size() > MOST_MERGED_RUNS) {
            int count = Math.min(MOST_MERGED_RUNS, runs.size() - MOST_MERGED_RUNS + 1);
            first = first + count > runs.size() ? 0 : first;
            List<SpilledRows> neighbours = runs.subList(first, first + count);
            Operator merged = merge(neighbours);
            neighbours.clear();
            insert(first++, merged);
        }
        return merge(runs);
    }

    /** Deletes the files that are left. */
    @Override
    public void close() {
        runs.forEach(SpilledRows::close);
    }

    private Operator merge(List<SpilledRows> someRuns) {
        return new MergeOperator(
                someRuns.stream().map(SpilledRows::readAndDelete).toList(), kinds, keys);
    }

    private void insert(int place, Operator sortedRows) {
        var run = new SpilledRows(kinds, context);
        runs.add(place, run);
        run.drain(sortedRows);
    }
}
