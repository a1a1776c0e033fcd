package hypercube.core.reduce;

import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.PackedColumn;
import hypercube.core.query.Formula;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Computes a {@link Formula.Digest} for a batch of rows. A string counts by 16 bits of its hash. Once queries have hashed a
 * good part of a shard's strings, those bits are kept for all its rows as one of the {@link ShardFacts}.
 */
final class KeyDigests {
    private static final long NULL_WORD = 0xD6E8FEB86659FD93L;
    private static final long ODD_FACTOR = 0x9E3779B97F4A7C15L;
    private static final int BATCH_ROWS = 4096;

    private record StringsOf(int column) {}

    private long[] words = new long[0];
    private long[] digests = words;

    /** The result is valid until the next call. Its high bits are the better mixed. */
    long[] of(Formula.Digest digest, CandidateRows rows) {
        words = BatchArrays.atLeast(words, rows.count);
        digests = BatchArrays.atLeast(digests, rows.count);
        Arrays.fill(digests, 0, rows.count, 0);
        for (int column : digest.wordColumns()) {
            readWords(rows.shard.column(column), rows.rows, rows.count);
            mixIn(rows.count);
        }
        for (int column : digest.stringColumns()) {
            rows.facts
                    .of(rows.shard, new StringsOf(column), charge -> new StringHashes(rows.shard, column, charge))
                    .read(rows, words);
            mixIn(rows.count);
        }
        return digests;
    }

    private void readWords(PackedColumn column, int[] rows, int count) {
        column.words(rows, count, words);
        for (int i = 0; column.hasNulls() && i < count; i++) {
            words[i] = column.isNull(rows[i]) ? NULL_WORD : words[i];
        }
    }

    private void mixIn(int count) {
        for (int i = 0; i < count; i++) {
            long sum = digests[i] + words[i];
            digests[i] = (sum ^ sum >>> Integer.SIZE) * ODD_FACTOR;
        }
    }

    private static final class StringHashes {
        private final PackedColumn strings;
        private final int size;
        private final LongConsumer charge;
        private final AtomicLong hashedRows = new AtomicLong();
        private volatile char[] byRow;

        StringHashes(KeyedShard shard, int column, LongConsumer charge) {
            this.strings = shard.column(column);
            this.size = shard.size();
            this.charge = charge;
        }

        void read(CandidateRows rows, long[] hashes) {
            long before = hashedRows.getAndAdd(rows.count);
            long enough = size / ShardFacts.WORTH_EVALUATING_ALL;
            if (before <= enough && before + rows.count > enough && rows.facts.admits((long) Character.BYTES * size)) {
                byRow = hashAll();
                charge.accept((long) Character.BYTES * size);
            }
            char[] known = byRow;
            if (known == null) {
                hash(rows.rows, rows.count, hashes);
                return;
            }
            for (int i = 0; i < rows.count; i++) {
                hashes[i] = known[rows.rows[i]];
            }
        }

        private char[] hashAll() {
            char[] all = new char[size];
            int[] rows = new int[BATCH_ROWS];
            long[] hashes = new long[BATCH_ROWS];
            for (int from = 0; from < size; from += BATCH_ROWS) {
                int first = from;
                int count = Math.min(BATCH_ROWS, size - from);
                Arrays.setAll(rows, i -> first + i);
                hash(rows, count, hashes);
                for (int i = 0; i < count; i++) {
                    all[from + i] = (char) hashes[i];
                }
            }
            return all;
        }

        /** In batches, since strings that lie in a file are copied. */
        private void hash(int[] rows, int count, long[] hashes) {
            for (int from = 0; from < count; from += BATCH_ROWS) {
                int batch = Math.min(BATCH_ROWS, count - from);
                WordColumn values = strings.gather(rows, from, batch);
                for (int i = 0; i < batch; i++) {
                    hashes[from + i] = WordHash.index(values.digest(i)) >>> Long.SIZE - Character.SIZE;
                }
            }
        }
    }
}
