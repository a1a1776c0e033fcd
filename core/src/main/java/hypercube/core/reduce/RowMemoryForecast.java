package hypercube.core.reduce;

import hypercube.core.layout.LayoutSpec;
import hypercube.core.reduce.PassCounts.Figure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a reduction's live rows take on all members together, now and after its next pass. It goes only by the summed
 * counts, so every member has the same figures.
 */
final class RowMemoryForecast {
    /** A generous guess, until the first pass has counted a seek's rows. */
    private static final long ROWS_OF_A_KEY = 4096;

    private final ReductionPlan plan;
    private final List<AtomCopy> usedCopies;
    private final long[] filteredRows;
    private final Map<AtomCopy, Long> tableKeys = new HashMap<>();
    private final Map<AtomCopy, Long> liveRows = new HashMap<>();

    RowMemoryForecast(ReductionPlan plan) {
        this.plan = plan;
        this.usedCopies = plan.usedCopies().toList();
        this.filteredRows = plan.atoms().stream()
                .mapToLong(atom -> atom.seek() == null
                        ? atom.tableRows()
                        : Math.min(
                                atom.tableRows(),
                                ROWS_OF_A_KEY * atom.seek().keys().size()))
                .toArray();
    }

    /** The most that they may yet take. An atom that a pass has met only shrinks, and any other may have all its rows. */
    long mostBytes() {
        Map<Integer, Long> byAtom = new HashMap<>();
        liveRows.forEach((copy, rows) -> byAtom.merge(copy.atom(), rows, Math::max));
        Map<AtomCopy, Long> most = new HashMap<>(liveRows);
        usedCopies.forEach(copy -> most.putIfAbsent(copy, byAtom.getOrDefault(copy.atom(), tableRows(copy))));
        return bytesOf(most);
    }

    long bytes() {
        return bytesOf(liveRows);
    }

    /** A copy that a revision meets for the first time is taken to have its share of rows at the leading end's keys. */
    long bytesAfter(List<ShardOperation> pass) {
        Map<AtomCopy, Long> expected = new HashMap<>(liveRows);
        for (ShardOperation operation : pass) {
            double share = operation instanceof ShardOperation.Revise revise
                    ? shareOfKeys(revise.ends().get(0), expected)
                    : 1;
            operation.changes().forEach(rows -> expected.putIfAbsent(rows, (long) (share * filteredRows[rows.atom()])));
            carryOver(operation, expected);
        }
        return bytesOf(expected);
    }

    void update(List<ShardOperation> done, PassCounts counts) {
        for (ShardOperation operation : done) {
            if (operation instanceof ShardOperation.Sample sample) {
                sample.alike().forEach(atom -> readSample(atom, sample.alike().get(0), counts));
            } else if (operation instanceof ShardOperation.Settle settle) {
                liveRows.keySet().removeIf(settle::forgets);
            }
            operation.changes().forEach(rows -> liveRows.put(rows, counts.get(rows, Figure.ROWS)));
            carryOver(operation, liveRows);
        }
    }

    private void readSample(int atom, int sampled, PassCounts counts) {
        filteredRows[atom] = counts.get(new AtomCopy(sampled, 0), Figure.FILTERED_ROWS);
        for (int copy = 0; copy < LayoutSpec.MOST_COPIES; copy++) {
            tableKeys.put(new AtomCopy(atom, copy), counts.get(new AtomCopy(sampled, copy), Figure.TABLE_KEYS));
        }
    }

    private double shareOfKeys(List<AtomCopy> end, Map<AtomCopy, Long> rows) {
        double share = 0;
        for (AtomCopy copy : end) {
            share += rows.getOrDefault(copy, 0L) / (1.0 + tableKeys.getOrDefault(copy, 0L));
        }
        return Math.min(1, share);
    }

    /** A list takes four bytes for a row, and the thinnest bitmap eight. */
    private long bytesOf(Map<AtomCopy, Long> rows) {
        return rows.entrySet().stream()
                .mapToLong(copy -> Math.min(Long.BYTES * copy.getValue(), bitmapBytes(tableRows(copy.getKey()))))
                .sum();
    }

    private long tableRows(AtomCopy copy) {
        return plan.atoms().get(copy.atom()).tableRows();
    }

    private static void carryOver(ShardOperation operation, Map<AtomCopy, Long> rows) {
        if (operation instanceof ShardOperation.Transfer transfer) {
            rows.merge(transfer.to(), rows.getOrDefault(transfer.from(), 0L), Math::min);
        }
    }

    /** A bit for each row, and a third more for what a pass makes. */
    private static long bitmapBytes(long tableRows) {
        return tableRows / 6;
    }
}
