package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyColumns;
import java.util.Arrays;
import java.util.BitSet;

/** Finds the partners of one batch of probe rows after another, testing a batch of pairs at a time. */
final class Candidates {
    private final JoinTable table;
    private final KeyColumns probeKey;
    private final PairCondition condition;
    private final Runnable checkCancelled;

    /** For each probe row, the stretch of the table that it has yet to be paired with. */
    private final int[] from = new int[RowBatch.MOST_ROWS];

    private final int[] to = new int[RowBatch.MOST_ROWS];
    private final int[] probeRows = new int[RowBatch.MOST_ROWS];
    private final int[] buildRows = new int[RowBatch.MOST_ROWS];
    private final int[] passing = new int[RowBatch.MOST_ROWS];
    private RowBatch probe = RowBatch.of(0);
    private long[] hasPartner;
    private int finishedRows;
    private int pairCount;

    Candidates(JoinTable table, PairCondition condition, Runnable checkCancelled) {
        this.table = table;
        this.probeKey = table.join().probeKey();
        this.condition = condition;
        this.checkCancelled = checkCancelled;
    }

    JoinTable table() {
        return table;
    }

    void start(RowBatch batch) {
        checkCancelled.run();
        probe = batch;
        finishedRows = 0;
        hasPartner = new long[batch.size()];
        table.find(probeKey.values(batch), batch.size(), from, to);
        for (int bound = 0; bound < condition.bounds().size(); bound++) {
            table.band(bound).narrow(condition.bounds().get(bound), batch, from, to, checkCancelled);
        }
    }

    boolean isFinished() {
        return finishedRows == probe.size();
    }

    /**
     * Some more of the batch's pairs, perhaps none.
     *
     * @param pads whether a probe row without a partner is paired with nulls
     * @param pairedBuildRows gains the rows that are paired, unless it is null
     */
    RowBatch nextPairs(boolean pads, BitSet pairedBuildRows) {
        int firstRow = finishedRows;
        int room = RowBatch.MOST_ROWS;
        pairCount = 0;
        while (room > 0 && finishedRows < probe.size()) {
            room -= Math.max(1, pair(finishedRows, room));
            finishedRows += from[finishedRows] == to[finishedRows] ? 1 : 0;
        }
        keepPassingPairs();
        for (int pair = 0; pairedBuildRows != null && pair < pairCount; pair++) {
            pairedBuildRows.set(buildRows[pair]);
        }
        if (pads) {
            padLoneRows(firstRow);
        }
        return pairs();
    }

    /** Finishes the batch. Gives 1 for each row that has a partner, and 0 for the others. */
    long[] whichHavePartners() {
        finishedRows = probe.size();
        if (condition.test() != null) {
            searchForFirstPartners();
            return hasPartner;
        }
        for (int row = 0; row < probe.size(); row++) {
            hasPartner[row] = from[row] < to[row] ? 1 : 0;
        }
        if (table.join().kind() == JoinKind.NULL_AWARE_ANTI && table.size() > 0) {
            WordColumn key = probeKey.values(probe)[0];
            for (int row = 0; row < probe.size(); row++) {
                hasPartner[row] |= table.hasNullKey() || key.isNull(row) ? 1 : 0;
            }
        }
        return hasPartner;
    }

    /** The rows that are still searching share each batch of pairs, so that a row stops soon after its first partner. */
    private void searchForFirstPartners() {
        int[] searching = new int[probe.size()];
        Arrays.setAll(searching, row -> row);
        int count = keepSearching(searching, searching.length);
        while (count > 0) {
            int share = RowBatch.MOST_ROWS / count;
            pairCount = 0;
            for (int i = 0; i < count; i++) {
                pair(searching[i], share);
            }
            keepPassingPairs();
            markPartners();
            count = keepSearching(searching, count);
        }
    }

    private int keepSearching(int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += hasPartner[row] == 0 && from[row] < to[row] ? 1 : 0;
        }
        return kept;
    }

    /** Pairs the row with at most so many more of its candidates, and returns how many they were. */
    private int pair(int row, int most) {
        int[] rowsByKey = table.rowsByKey();
        int first = from[row];
        int count = Math.min(most, to[row] - first);
        for (int i = 0; i < count; i++) {
            probeRows[pairCount + i] = row;
            buildRows[pairCount + i] = rowsByKey[first + i];
        }
        from[row] += count;
        pairCount += count;
        return count;
    }

    private void keepPassingPairs() {
        checkCancelled.run();
        if (condition.test() == null || pairCount == 0) {
            return;
        }
        pairCount = condition.test().select(pairs(), passing);
        for (int pair = 0; pair < pairCount; pair++) {
            probeRows[pair] = probeRows[passing[pair]];
            buildRows[pair] = buildRows[passing[pair]];
        }
    }

    private void markPartners() {
        for (int pair = 0; pair < pairCount; pair++) {
            hasPartner[probeRows[pair]] = 1;
        }
    }

    /** Merges the lone rows that have just been finished into the pairs, from the back, which keeps the probe's order. */
    private void padLoneRows(int firstRow) {
        markPartners();
        int unmoved = pairCount;
        for (int row = firstRow; row < finishedRows; row++) {
            pairCount += 1 - (int) hasPartner[row];
        }
        int free = pairCount;
        for (int row = finishedRows - 1; free > unmoved; row--) {
            while (unmoved > 0 && probeRows[unmoved - 1] > row) {
                probeRows[--free] = probeRows[--unmoved];
                buildRows[free] = buildRows[unmoved];
            }
            if (hasPartner[row] == 0) {
                probeRows[--free] = row;
                buildRows[free] = table.paddingRow();
            }
        }
    }

    private RowBatch pairs() {
        return probe.take(probeRows, pairCount).beside(table.rows().batch(Arrays.copyOf(buildRows, pairCount)));
    }
}
