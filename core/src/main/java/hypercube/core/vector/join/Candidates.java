package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyColumns;
import java.util.Arrays;
import java.util.BitSet;

/** Finds the partners of one batch of probe rows after another, testing a batch of pairs at a time. */
final class Candidates {
    /** A row that has found no partner among so many candidates has the rest of them sifted. */
    private static final int TESTS_BEFORE_SIFTING = 8;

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
    private int wantedRows;
    private int pairCount;

    /** The rows before this place have been sifted: in the batch if pairs are wanted, and otherwise among the searching. */
    private int siftedRows;

    /** The rows that still search for a first partner, or null before that search. Each has had so many tests. */
    private int[] searching;

    private int searchingCount;
    private int testsOfEach;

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

    void start(RowBatch batch) {
        checkCancelled.run();
        for (JoinIndex.Stretches own : stretches) {
            own.find(batch, condition.bounds(), checkCancelled);
        }
        probe = batch;
        finishedRows = 0;
        wantedRows = batch.size();
        siftedRows = 0;
        searching = null;
        hasPartner = new long[batch.size()];
    }

    boolean isFinished() {
        return finishedRows == wantedRows;
    }

    /** Gives no pairs for the batch's rows after the one in hand, and returns how many they are. */
    int dropLaterRows() {
        int dropped = Math.max(0, wantedRows - finishedRows - 1);
        wantedRows -= dropped;
        return dropped;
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
        while (room > 0 && finishedRows < wantedRows) {
            if (siftedRows == finishedRows) {
                sift(siftedRows++, Integer.MAX_VALUE);
            }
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

    /** Searches on. At the batch's end, gives 1 for each row that has a partner and 0 for the others, and until then null. */
    long[] whichHavePartners() {
        finishedRows = wantedRows;
        if (condition.test() != null) {
            searchForFirstPartners();
            return searchingCount == 0 ? hasPartner : null;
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
        if (searching == null) {
            searching = new int[probe.size()];
            Arrays.setAll(searching, row -> row);
            searchingCount = searching.length;
            testsOfEach = 0;
        } else if (testsOfEach >= TESTS_BEFORE_SIFTING && siftedRows < searchingCount) {
            searchAmongSifted(searching[siftedRows++]);
            if (siftedRows < searchingCount) {
                return;
            }
        } else {
            int share = RowBatch.MOST_ROWS / searchingCount;
            pairCount = 0;
            for (int i = 0; i < searchingCount; i++) {
                pair(searching[i], share);
            }
            markPassingPairs();
            testsOfEach = Math.min(TESTS_BEFORE_SIFTING, testsOfEach + share);
        }
        searchingCount = keepSearching(searching, searchingCount);
    }

    /** Sifts for a few candidates first, since one partner is enough. A row that is not worth sifting is left as it was. */
    private void searchAmongSifted(int row) {
        for (long most = 32; hasPartner[row] == 0 && sift(row, (int) Math.min(most, Integer.MAX_VALUE)); most *= 8) {
            while (hasPartner[row] == 0 && hasCandidates(row)) {
                pairCount = 0;
                pair(row, RowBatch.MOST_ROWS);
                markPassingPairs();
            }
            for (JoinIndex.Stretches own : stretches) {
                own.undoPartialSift(row);
            }
        }
    }

    private boolean sift(int row, int most) {
        boolean any = false;
        for (JoinIndex.Stretches own : stretches) {
            any |= own.sift(row, most, checkCancelled);
        }
        return any;
    }

    private void markPassingPairs() {
        checkCancelled.run();
        keepPassingPairs();
        markPartners();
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
        int[] rowsByKey = stretches[0].rowsOf(row);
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
                    place = Math.min(place, table.placeOf(own.rowsOf(row)[own.from[row]]));
                }
            }
            int candidate = table.orderedRows()[place];
            for (JoinIndex.Stretches own : stretches) {
                own.from[row] += own.from[row] < own.to[row] && own.rowsOf(row)[own.from[row]] == candidate ? 1 : 0;
            }
            probeRows[pairCount] = row;
            buildRows[pairCount++] = candidate;
        }
        return count;
    }

    /** Where no row has more than one candidate. It takes no branch, since the rows without one come at random. */
    private void pairEveryRow() {
        int[] rowsByKey = stretches[0].rowsOf(0);
        int[] from = stretches[0].from;
        int[] to = stretches[0].to;
        int count = 0;
        for (int row = 0; rowsByKey.length > 0 && row < wantedRows; row++) {
            probeRows[count] = row;
            buildRows[count] = rowsByKey[Math.min(from[row], rowsByKey.length - 1)];
            count += to[row] - from[row];
        }
        pairCount = count;
        finishedRows = wantedRows;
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
