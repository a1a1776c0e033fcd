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

    /** One for each of the table's indexes. */
    private final JoinIndex.Stretches[] stretches;

    private final int[] probeRows = new int[RowBatch.MOST_ROWS];
    private final int[] buildRows = new int[RowBatch.MOST_ROWS];
    private final int[] passing = new int[RowBatch.MOST_ROWS];
    private RowBatch probe = RowBatch.of(0);
    private long[] hasPartner;
    private int finishedRows;
    private int pairCount;

    /** A pair whose test raises an error. The pairs before it are given first, since a LIMIT may want no more. */
    private RowBatch failingPair;

    Candidates(JoinTable table, PairCondition condition, Runnable checkCancelled) {
        this.table = table;
        this.probeKey = table.join().probeKey();
        this.stretches =
                table.indexes().stream().map(index -> index.new Stretches()).toArray(JoinIndex.Stretches[]::new);
        this.condition = condition;
        this.checkCancelled = checkCancelled;
    }

    JoinTable table() {
        return table;
    }

    void start(RowBatch batch) {
        checkCancelled.run();
        for (JoinIndex.Stretches own : stretches) {
            own.find(batch, condition.bounds(), checkCancelled);
        }
        probe = batch;
        finishedRows = 0;
        hasPartner = new long[batch.size()];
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
        if (failingPair != null) {
            condition.test().select(failingPair, passing);
            throw new IllegalStateException("A join's condition failed on a pair of rows, and then did not");
        }
        int firstRow = finishedRows;
        int room = RowBatch.MOST_ROWS;
        pairCount = 0;
        if (table.hasUniqueKeys()) {
            pairEveryRow();
        }
        while (room > 0 && finishedRows < probe.size()) {
            room -= Math.max(1, pair(finishedRows, room));
            finishedRows += hasCandidates(finishedRows) ? 0 : 1;
        }
        checkCancelled.run();
        try {
            keepPassingPairs();
        } catch (Exception ofSomePair) {
            keepPairsBeforeFailure();
        }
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
            hasPartner[row] = hasCandidates(row) ? 1 : 0;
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
            checkCancelled.run();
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
            kept += hasPartner[row] == 0 && hasCandidates(row) ? 1 : 0;
        }
        return kept;
    }

    private boolean hasCandidates(int row) {
        boolean any = false;
        for (JoinIndex.Stretches own : stretches) {
            any |= own.from[row] < own.to[row];
        }
        return any;
    }

    /** Pairs the row with at most so many more of its candidates, and returns how many they were. */
    private int pair(int row, int most) {
        if (stretches.length > 1) {
            return pairByMerging(row, most);
        }
        int[] rowsByKey = stretches[0].rows;
        int[] from = stretches[0].from;
        int first = from[row];
        int count = Math.min(most, stretches[0].to[row] - first);
        for (int i = 0; i < count; i++) {
            probeRows[pairCount + i] = row;
            buildRows[pairCount + i] = rowsByKey[first + i];
        }
        from[row] += count;
        pairCount += count;
        return count;
    }

    /** Every stretch is in the table's order, so merging them gives each candidate once, and in that order. */
    private int pairByMerging(int row, int most) {
        int count = 0;
        for (; count < most && hasCandidates(row); count++) {
            int place = Integer.MAX_VALUE;
            for (JoinIndex.Stretches own : stretches) {
                if (own.from[row] < own.to[row]) {
                    place = Math.min(place, table.placeOf(own.rows[own.from[row]]));
                }
            }
            int candidate = table.orderedRows()[place];
            for (JoinIndex.Stretches own : stretches) {
                own.from[row] += own.from[row] < own.to[row] && own.rows[own.from[row]] == candidate ? 1 : 0;
            }
            probeRows[pairCount] = row;
            buildRows[pairCount++] = candidate;
        }
        return count;
    }

    /** Where no row has more than one candidate. It takes no branch, since the rows without one come at random. */
    private void pairEveryRow() {
        int[] rowsByKey = stretches[0].rows;
        int[] from = stretches[0].from;
        int[] to = stretches[0].to;
        int count = 0;
        for (int row = 0; rowsByKey.length > 0 && row < probe.size(); row++) {
            probeRows[count] = row;
            buildRows[count] = rowsByKey[Math.min(from[row], rowsByKey.length - 1)];
            count += to[row] - from[row];
        }
        pairCount = count;
        finishedRows = probe.size();
    }

    private void keepPassingPairs() {
        if (condition.test() == null || pairCount == 0) {
            return;
        }
        pairCount = condition.test().select(pairs(), passing);
        for (int pair = 0; pair < pairCount; pair++) {
            probeRows[pair] = probeRows[passing[pair]];
            buildRows[pair] = buildRows[passing[pair]];
        }
    }

    private void keepPairsBeforeFailure() {
        RowBatch all = pairs();
        pairCount = 0;
        for (int pair = 0; pair < all.size() && failingPair == null; pair++) {
            try {
                if (condition.test().select(all.slice(pair, pair + 1), passing) > 0) {
                    probeRows[pairCount] = probeRows[pair];
                    buildRows[pairCount++] = buildRows[pair];
                }
            } catch (Exception ofThisPair) {
                failingPair = all.slice(pair, pair + 1);
                finishedRows = probeRows[pair];
            }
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
        RowBatch own = hasEachRowOnce() ? probe : probe.take(probeRows, pairCount);
        return own.beside(table.rows().batch(Arrays.copyOf(buildRows, pairCount)));
    }

    /** The probe's batch can then be handed on, with the values that have been read of it. */
    private boolean hasEachRowOnce() {
        int differences = pairCount ^ probe.size();
        for (int pair = 0; differences == 0 && pair < pairCount; pair++) {
            differences = probeRows[pair] ^ pair;
        }
        return differences == 0;
    }
}
