package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import java.util.List;

/** The functions that depend only on a row's place in its partition and among its peers. */
final class Rankings {
    private long denseRank;

    private Rankings() {}

    static FunctionEvaluator evaluator(WindowFunction.Ranking ranking) {
        var state = new Rankings();
        return batch -> column(
                switch (ranking) {
                    case ROW_NUMBER -> rowNumbers(batch);
                    case RANK -> ranks(batch);
                    case DENSE_RANK -> state.denseRanks(batch);
                    case PERCENT_RANK -> fractions(batch, batch.peers().starts(), 1);
                    case CUME_DIST -> fractions(batch, batch.peers().ends(), 0);
                });
    }

    static FunctionEvaluator evaluator(WindowFunction.Ntile ntile) {
        return batch -> column(buckets(batch, ntile.buckets()));
    }

    private static List<WordColumn> column(long[] words) {
        return List.of(new WordColumn(words, null, null));
    }

    private static long[] rowNumbers(WindowBatch batch) {
        long[] starts = batch.partitions().starts();
        long[] numbers = new long[batch.size()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = batch.firstRow() + i - starts[i] + 1;
        }
        return numbers;
    }

    private static long[] ranks(WindowBatch batch) {
        long[] starts = batch.partitions().starts();
        long[] peerStarts = batch.peers().starts();
        long[] ranks = new long[batch.size()];
        for (int i = 0; i < ranks.length; i++) {
            ranks[i] = peerStarts[i] - starts[i] + 1;
        }
        return ranks;
    }

    private long[] denseRanks(WindowBatch batch) {
        long[] beginsPartition = batch.partitions().marks();
        long[] beginsPeers = batch.peers().marks();
        long[] ranks = new long[batch.size()];
        for (int i = 0; i < ranks.length; i++) {
            denseRank = (denseRank & beginsPartition[i] - 1) + beginsPeers[i];
            ranks[i] = denseRank;
        }
        return ranks;
    }

    /** What share of its partition lies before each of these rows, when so many of its rows do not count. */
    private static long[] fractions(WindowBatch batch, long[] rows, int uncounted) {
        long[] starts = batch.partitions().starts();
        long[] ends = batch.partitions().ends();
        long[] fractions = new long[batch.size()];
        for (int i = 0; i < fractions.length; i++) {
            double whole = Math.max(1, ends[i] - starts[i] - uncounted);
            fractions[i] = Double.doubleToRawLongBits((rows[i] - starts[i]) / whole);
        }
        return fractions;
    }

    private static long[] buckets(WindowBatch batch, int bucketCount) {
        long[] starts = batch.partitions().starts();
        long[] ends = batch.partitions().ends();
        long[] buckets = new long[batch.size()];
        for (int i = 0; i < buckets.length; i++) {
            long place = batch.firstRow() + i - starts[i];
            long shortLength = (ends[i] - starts[i]) / bucketCount;
            long longBuckets = (ends[i] - starts[i]) % bucketCount;
            boolean inLongBucket = place < longBuckets * (shortLength + 1);
            buckets[i] = 1 + (inLongBucket ? place / (shortLength + 1) : (place - longBuckets) / shortLength);
        }
        return buckets;
    }
}
