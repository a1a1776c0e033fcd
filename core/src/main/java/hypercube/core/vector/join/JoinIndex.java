package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.KeyMemo;
import hypercube.core.vector.keys.KeyTable;
import hypercube.core.vector.spill.RowBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Finds a {@link JoinTable}'s rows by one key, and among those by the join's bounds. */
final class JoinIndex {
    private final KeyColumns probeKey;
    private final KeyColumns buildKey;
    private final KeyTable keys;
    private int size;
    private int[] keyOfRow = {};
    private boolean hasNullKey;

    /** The rows that may have a partner, with each key's together. */
    private int[] rowsByKey;

    private int[] keyStarts;
    private List<BandIndex> bands;

    /** Null if there is no bound, or no key has so many rows that it would be used. */
    private BandSieve sieve;

    private int mostRowsOfAKey;

    JoinIndex(HashJoin join, AlternativeKey key) {
        this.probeKey = KeyColumns.of(join.probeKinds(), key.probe());
        this.buildKey = KeyColumns.of(join.buildKinds(), key.build());
        this.keys = new KeyTable(buildKey.kinds());
    }

    void add(RowBatch batch) {
        int count = batch.size();
        WordColumn[] values = buildKey.values(batch);
        int[] numbers = new int[count];
        keys.insert(values, count, numbers);
        for (WordColumn column : values) {
            for (int row = 0; column.nulls() != null && row < count; row++) {
                if (column.isNull(row)) {
                    numbers[row] = KeyTable.ABSENT;
                    hasNullKey = true;
                }
            }
        }
        if (size + count > keyOfRow.length) {
            keyOfRow = Arrays.copyOf(keyOfRow, Math.addExact(size + count, size / 2));
        }
        System.arraycopy(numbers, 0, keyOfRow, size, count);
        size += count;
    }

    /** @param orderedRows all the rows, in the order that each key's are to have */
    void finish(RowBuffer rows, int[] orderedRows, List<BandBound> bounds, Runnable checkCancelled) {
        List<long[]> scores = bounds.stream()
                .map(bound -> BandIndex.scores(bound, rows, keyOfRow, checkCancelled))
                .toList();
        groupByKey(orderedRows);
        keys.seal();
        bands = IntStream.range(0, bounds.size())
                .mapToObj(at -> new BandIndex(bounds.get(at).isLower(), scores.get(at), rowsByKey, keyStarts))
                .toList();
        if (!bounds.isEmpty() && mostRowsOfAKey >= BandSieve.FEWEST_ROWS) {
            sieve = new BandSieve(scores.toArray(long[][]::new), rowsByKey, keyStarts);
        }
    }

    /** How many rows have a row's key, on average over the rows. Ask before {@link #finish}. */
    double meanCompany() {
        int[] counts = new int[keys.size()];
        double pairs = 0;
        for (int row = 0; row < size; row++) {
            pairs += keyOfRow[row] == KeyTable.ABSENT ? 0 : 2.0 * counts[keyOfRow[row]]++ + 1;
        }
        return pairs / Math.max(1, size);
    }

    KeyTable keys() {
        return keys;
    }

    boolean hasNullKey() {
        return hasNullKey;
    }

    boolean hasUniqueKeys() {
        return mostRowsOfAKey <= 1;
    }

    /** A counting sort, which keeps the order within each key. */
    private void groupByKey(int[] orderedRows) {
        keyStarts = new int[keys.size() + 1];
        for (int row = 0; row < size; row++) {
            keyStarts[keyOfRow[row] + 1]++;
        }
        keyStarts[0] = 0;
        for (int key = 0; key < keys.size(); key++) {
            mostRowsOfAKey = Math.max(mostRowsOfAKey, keyStarts[key + 1]);
            keyStarts[key + 1] += keyStarts[key];
        }
        rowsByKey = new int[keyStarts[keys.size()]];
        int[] ends = keyStarts.clone();
        for (int row : orderedRows) {
            if (keyOfRow[row] != KeyTable.ABSENT) {
                rowsByKey[ends[keyOfRow[row]]++] = row;
            }
        }
        keyOfRow = null;
    }

    /** For each row of one thread's batch, the stretch of {@link #rowsOf} that it has yet to be paired with. */
    final class Stretches {
        private static final int NO_ROW = -1;

        final int[] from = new int[RowBatch.MOST_ROWS];
        final int[] to = new int[RowBatch.MOST_ROWS];
        private final KeyMemo keyNumbers = new KeyMemo(probeKey, keys::find);
        private final long[][] leastScores = new long[bands.size()][RowBatch.MOST_ROWS];
        private final BandSieve.Search search = sieve == null ? null : sieve.new Search();

        /** The one row whose stretch lies in the search's list, and the stretch that it had before. */
        private int siftedRow = NO_ROW;

        private int unsiftedFrom;
        private int unsiftedTo;

        void find(RowBatch batch, List<BandBound> bounds, Runnable checkCancelled) {
            siftedRow = NO_ROW;
            keyNumbers.number(batch, from);
            for (int row = 0; row < batch.size(); row++) {
                int key = from[row];
                from[row] = keyStarts[Math.max(key, 0)];
                to[row] = keyStarts[key + 1];
            }
            for (int bound = 0; bound < bounds.size(); bound++) {
                bands.get(bound).narrow(bounds.get(bound), batch, from, to, leastScores[bound], checkCancelled);
            }
        }

        int[] rowsOf(int row) {
            return row == siftedRow ? search.rows() : rowsByKey;
        }

        /**
         * If most of the row's stretch fails some bound, replaces it by at most so many of the rows that pass them all,
         * and returns true. The row that was sifted before must be finished.
         */
        boolean sift(int row, int most, Runnable checkCancelled) {
            if (search == null || !search.sift(from[row], to[row], leastScores, row, most, checkCancelled)) {
                return false;
            }
            siftedRow = row;
            unsiftedFrom = from[row];
            unsiftedTo = to[row];
            from[row] = 0;
            to[row] = search.count();
            return true;
        }

        /** Gives the row its whole stretch again, if sifting it stopped at the most that were wanted. */
        void undoPartialSift(int row) {
            if (row == siftedRow && search.isPartial()) {
                siftedRow = NO_ROW;
                from[row] = unsiftedFrom;
                to[row] = unsiftedTo;
            }
        }
    }
}
