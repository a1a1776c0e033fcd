package hypercube.core.join;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the random trials are too small for: many segments and threads, long runs, and a partition that is mostly a hub. */
class TrieIndexTest {
    private static final int ROWS = 450_000;
    private static final int ATOM = 1;
    private static final IndexSchema SHAPE = new IndexSchema(
            List.of(
                    IndexSchema.IndexColumn.key(0),
                    IndexSchema.IndexColumn.key(1),
                    new IndexSchema.IndexColumn(2, IndexSchema.Kind.INTEGER)),
            2,
            true,
            3,
            List.of(),
            null);

    /** With three keys, nearly all of the work is the sorting of three partitions. */
    @Test
    void canBeCancelledWhileItSortsOneLargePartition() {
        var checks = new AtomicInteger();
        var cores = new ParallelLoop(() -> {
            if (checks.incrementAndGet() > 1000) throw new CancellationException();
        });
        assertThrows(CancellationException.class, () -> new TrieIndex(draw(3), ATOM, SHAPE, cores));
    }

    @Test
    void refusesMoreKeysThanItsHashTableCanAddress() {
        var refusal = assertThrows(
                IllegalArgumentException.class,
                () -> new KeyHashTable(new long[0], new int[] {0, 0}, 1 << 29, ParallelLoop.UNCANCELLABLE));
        assertTrue(refusal.getMessage().contains("536,870,912 distinct keys"), refusal::getMessage);
    }

    @Test
    void anIndexOfUniqueKeysTakesNoMoreThanIsReservedForIt() throws IllegalAccessException, NoSuchFieldException {
        var keys = new WordColumn(LongStream.range(0, ROWS).toArray(), null, null);
        var shape = new IndexSchema(List.of(IndexSchema.IndexColumn.key(0)), 1, true, 1, List.of(), null);
        var index =
                new TrieIndex(new ColumnarRows(ROWS, new WordColumn[] {keys}), 0, shape, ParallelLoop.UNCANCELLABLE);
        var table = KeyHashTable.class.getDeclaredField("table");
        table.setAccessible(true);
        long words = index.indexColumns[0].length + ((long[]) table.get(index.firstKeys)).length;

        var atom = new Atom("t", 0, List.of(new Atom.Key(0, 0)), List.of(0), true);
        var query = new JoinQuery(List.of(atom, atom), List.of("key"), List.of(), List.of());
        assertTrue(Long.BYTES * words + Integer.BYTES * index.rows.length <= ROWS * TrieIndex.rowBytes(query, 1));
    }

    @Test
    void findsEachKeysRowsInOrder() {
        for (int keys : new int[] {3, 20_000, 2_000_000}) {
            ColumnarRows rows = draw(keys);
            var index = new TrieIndex(rows, ATOM, SHAPE, ParallelLoop.UNCANCELLABLE);
            int[] served = IntStream.range(0, ROWS)
                    .filter(row -> rows.masks()[row] >> ATOM != 0)
                    .toArray();
            assertArrayEquals(served, IntStream.of(index.rows).sorted().toArray());

            int[] counts = new int[keys + 100];
            IntStream.of(served).forEach(row -> counts[(int) rows.words(0)[row]]++);
            long[] ranges = new long[counts.length];
            long[] wanted =
                    IntStream.range(0, counts.length).mapToLong(WordHash::index).toArray();
            index.firstKeys.lookUp(wanted, wanted.length, ranges, new int[wanted.length]);
            for (int key = 0; key < counts.length; key++) {
                assertEquals(counts[key], TrieIndex.length(ranges[key]));
                checkRun(rows, index, key, TrieIndex.from(ranges[key]), TrieIndex.to(ranges[key]));
            }
        }
    }

    /** A table that these keys crowd into one stretch would need about 10^12 steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void keysThatWereMadeToCollideAreFoundAllTheSame() {
        checkLookUps(LongStream.range(0, 2_000_000).toArray());
    }

    /** Here each key has a slot of its own, but a search for an absent one finds no free slot for a long way. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void keysThatFillHalfTheTableWithoutAGapDoNotHoldOtherSearchesUp() {
        long step = Long.MAX_VALUE / 1_000_150;
        checkLookUps(LongStream.range(0, 2_000_000)
                .map(i -> i % 1_000_000 * step + step / 2 + i / 1_000_000)
                .toArray());
    }

    /** Indexes two rows for each of the first half of the hashes, and looks for all. */
    private static void checkLookUps(long[] wanted) {
        int count = wanted.length / 2;
        long[] keys = IntStream.range(0, 2 * count)
                .mapToLong(row -> scrambledTo(wanted[row * 7 % count]))
                .toArray();
        var column = new WordColumn(keys, null, null);
        var index = new TrieIndex(
                new ColumnarRows(keys.length, new WordColumn[] {column, column, column}),
                ATOM,
                SHAPE,
                ParallelLoop.UNCANCELLABLE);
        long[] ranges = new long[wanted.length];
        index.firstKeys.lookUp(wanted, wanted.length, ranges, new int[wanted.length]);
        for (int key = 0; key < wanted.length; key++) {
            assertEquals(key < count ? 2 : 0, TrieIndex.length(ranges[key]));
        }
    }

    /** The inverse of {@link WordHash#index}. */
    private static long scrambledTo(long hash) {
        long word = hash * 0x9CB4B2F8129337DBL;
        word = (word ^ word >>> 33) * 0x4F74430C22A54005L;
        return word ^ word >>> 33;
    }

    private static void checkRun(ColumnarRows rows, TrieIndex index, long key, int from, int to) {
        for (int start = from, end = from; start < to; start = end) {
            while (end < to && index.indexColumns[1][end] == index.indexColumns[1][start]) {
                end++;
            }
            assertTrue(end == to || index.indexColumns[1][start] < index.indexColumns[1][end]);
            for (int at = start; at < end; at++) {
                int row = index.rows[at];
                assertEquals(key, rows.words(0)[row]);
                assertEquals(WordHash.index(rows.words(1)[row]), index.indexColumns[1][at]);
                assertEquals(rows.words(2)[row], TrieIndex.value(index.indexColumns[2][at]));
                assertTrue(at == start
                        || end - start <= TrieIndex.SHORT_RUN
                        || index.indexColumns[2][at - 1] <= index.indexColumns[2][at]);
            }
        }
    }

    private static ColumnarRows draw(int keys) {
        var random = new SplittableRandom(keys);
        long[] first =
                random.longs(ROWS, -keys / 3, keys).map(key -> Math.max(0, key)).toArray();
        WordColumn[] columns = {
            new WordColumn(first, null, null),
            new WordColumn(random.longs(ROWS, -5, 25).toArray(), null, null),
            new WordColumn(random.longs(ROWS, -1000, 1000).toArray(), null, null)
        };
        return new ColumnarRows(ROWS, columns, random.longs(ROWS, 1, 4).toArray(), null);
    }
}
