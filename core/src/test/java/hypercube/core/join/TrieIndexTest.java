package hypercube.core.join;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.RowExtents;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.TileRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the random trials are too small for: many segments and threads, long runs, and a partition that is mostly a hub. */
class TrieIndexTest {
    private static final int ROWS = 450_000;
    private static final int BLOCK_ROWS = 65_536;
    private static final int ATOM = 1;
    private static final RowOrder TWO_KEYS_AND_A_MEASURE = new RowOrder(0, List.of(0, 1, 2), 2, false, List.of(), null);
    private static final RowOrder ONE_KEY = new RowOrder(0, List.of(0), 1, false, List.of(), null);

    /** With three keys, nearly all of the work is the sorting of three partitions. */
    @Test
    void canBeCancelledWhileItSortsOneLargePartition() {
        var checks = new AtomicInteger();
        var cores = new ParallelLoop(() -> {
            if (checks.incrementAndGet() > 1000) throw new CancellationException();
        });
        assertThrows(
                CancellationException.class,
                () -> new TrieIndex(schema(draw(3), TWO_KEYS_AND_A_MEASURE), null, bytes -> true, cores));
    }

    @Test
    void saysWhenItsRecordsWouldNotFitAnArray() {
        TileRows some = schema(rowsOf(new SplittableRandom(1).longs(4000).toArray()), ONE_KEY)
                .rows();
        IntPredicate fits = copies -> {
            var rows = new TileRows(
                    () -> Collections.nCopies(copies, some.blocks().get(0)), new int[] {0}, 0, some.extents());
            return new IndexSchema(rows, new IndexSchema.Contents(ATOM, ONE_KEY, List.of(0), List.of())).fitsArrays();
        };
        assertTrue(fits.test(59_000));
        assertFalse(fits.test(60_000));
        assertFalse(fits.test(1_100_000), "more rows than an int can count");
    }

    @Test
    void anIndexOfUniqueKeysTakesNoMoreThanIsReservedForIt() {
        IndexSchema schema = schema(rowsOf(LongStream.range(0, ROWS).toArray()), ONE_KEY);
        TrieIndex index = build(schema);
        assertTrue(index.records.length + Integer.BYTES * index.firstKeys.slots() <= schema.bytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 7, 8})
    void aRowTakesTheBytesThatItsValuesNeedAndThreeMore(int width) {
        var random = new SplittableRandom(width);
        int size = 600_000;
        long[][] columns = new long[2][];
        Arrays.setAll(
                columns,
                column -> random.longs(size)
                        .map(word -> (word >> 64 - 8 * width) - 1_000_000_007)
                        .toArray());
        IndexSchema schema = schema(rowsOf(columns), ONE_KEY);
        assertEquals(2 * width + 3, (double) schema.bytes() / size, 0.01);
        assertEquals(digest(size, 2, (column, row) -> columns[column][row]), digest(build(schema), 2));
    }

    @Test
    void findsEachKeysRowsInOrder() {
        for (int keys : new int[] {1, 3, 1500, 20_000, 2_000_000}) {
            ColumnarRows rows = draw(keys);
            TrieIndex index = build(schema(rows, TWO_KEYS_AND_A_MEASURE));
            int[] served = IntStream.range(0, ROWS)
                    .filter(row -> rows.masks()[row] >> ATOM != 0)
                    .toArray();
            assertEquals(digest(served.length, 4, (column, at) -> rows.words(column)[served[at]]), digest(index, 4));

            int[] counts = new int[keys + 100];
            long[] weights = new long[counts.length];
            for (int row : served) {
                counts[(int) rows.words(0)[row]]++;
                weights[(int) rows.words(0)[row]] += rows.weight(row);
            }
            long[] ranges = lookUp(index, LongStream.range(0, counts.length).toArray());
            for (int key = 0; key < counts.length; key++) {
                assertEquals(counts[key], TrieIndex.length(ranges[key]));
                assertEquals(weights[key], index.weight(ranges[key]));
                checkRun(index, key, TrieIndex.from(ranges[key]), TrieIndex.to(ranges[key]));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sortsDoublesOfEitherSign(int keys) {
        var random = new SplittableRandom(keys);
        long[] measures = random.doubles(ROWS, -1e3, 1e3)
                .mapToLong(Double::doubleToLongBits)
                .toArray();
        var order = new RowOrder(keys - 1, List.of(0, 1).subList(1 - keys, 2), keys, true, List.of(), null);
        TrieIndex index = build(schema(rowsOf(random.longs(ROWS, 0, 7000).toArray(), measures), order));
        for (int at = 1; at < ROWS; at++) {
            boolean beginsRun = keys == 1 && word(index, 0, at) != word(index, 0, at - 1);
            assertTrue(beginsRun
                    || Double.longBitsToDouble(word(index, 1, at - 1)) <= Double.longBitsToDouble(word(index, 1, at)));
        }
    }

    /** After a loss, the parts that a cell has left are joined from smaller tiles, whose extents differ. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRowsPartDoesNotDependOnTheOtherRows(int sortedKeys) {
        var partitioner = new SlicePartitioner(sortedKeys == 1, new BitSet(), 1, false);
        var first = new RowOrder(0, List.of(0).subList(0, sortedKeys), sortedKeys, false, List.of(0), partitioner);
        TrieIndex few = build(schema(rowsOf(LongStream.range(0, 200).toArray()), first));
        TrieIndex borrowed = build(schema(rowsOf(LongStream.range(-ROWS, 200).toArray()), ONE_KEY));
        for (PartRange parts : PartRange.ALL.divide(7)) {
            assertArrayEquals(
                    keysIn(few, parts).toArray(),
                    keysIn(borrowed, parts).filter(key -> key >= 0).toArray());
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
        TrieIndex index = build(schema(rowsOf(keys, keys, keys), TWO_KEYS_AND_A_MEASURE));
        long[] ranges = lookUp(
                index, LongStream.of(wanted).map(TrieIndexTest::scrambledTo).toArray());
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

    private static void checkRun(TrieIndex index, long key, int from, int to) {
        long[] previous = {Long.MIN_VALUE};
        for (int at = from; at < to; at++) {
            assertEquals(key, word(index, 0, at));
            long[] own = {word(index, 1, at), word(index, 2, at)};
            assertTrue(Arrays.compare(previous, own) <= 0);
            previous = own;
        }
    }

    /** Probes the index with one batch, whose tuples are the rows of an atom that has these keys in this order. */
    private static long[] lookUp(TrieIndex index, long[] wanted) {
        var outer = new AtomTrie(0, new RowOrder(RowOrder.NO_COLUMN, List.of(), 0, false, List.of(), null));
        outer.index = build(schema(rowsOf(wanted), outer.order));
        var inner = new AtomTrie(1, ONE_KEY);
        inner.index = index;
        var batch = new TupleBatch(null, 2, wanted.length);
        Arrays.setAll(batch.blank(0), TrieIndex::single);
        batch.size = wanted.length;
        new IndexProbe(new TupleValue(outer, 0, TupleValue.Kind.KEY), inner, 0, wanted.length).apply(batch);
        long[] ranges = new long[wanted.length];
        for (int i = 0; i < batch.size; i++) {
            ranges[TrieIndex.from(batch.ranges(0)[i])] = batch.ranges(1)[i];
        }
        return ranges;
    }

    private static LongStream keysIn(TrieIndex index, PartRange parts) {
        long range = index.of(parts);
        return IntStream.range(TrieIndex.from(range), TrieIndex.to(range))
                .mapToLong(at -> word(index, 0, at))
                .sorted();
    }

    private static long word(TrieIndex index, int column, int position) {
        return index.layout.column(column).words().get(index.records, position);
    }

    private static long digest(TrieIndex index, int columns) {
        return digest(index.size, columns, (column, at) -> word(index, column, at));
    }

    /** The same for the same rows in any order. */
    private static long digest(int rows, int columns, ToLongBiFunction<Integer, Integer> word) {
        return IntStream.range(0, rows)
                .mapToLong(row -> IntStream.range(0, columns)
                        .mapToLong(column -> word.applyAsLong(column, row))
                        .reduce(0, (hash, next) -> WordHash.route(hash + next)))
                .sum();
    }

    private static TrieIndex build(IndexSchema schema) {
        return new TrieIndex(schema, null, bytes -> true, ParallelLoop.UNCANCELLABLE);
    }

    private static IndexSchema schema(ColumnarRows rows, RowOrder order) {
        int[] columns = IntStream.range(0, rows.columns().length).toArray();
        int[] all = IntStream.range(0, rows.size()).toArray();
        List<TileBlock> blocks = IntStream.iterate(0, from -> from < all.length, from -> from + BLOCK_ROWS)
                .mapToObj(from -> new TileBlockWriter()
                        .write(0, rows, columns, all, rows.masks(), from, Math.min(all.length, from + BLOCK_ROWS)))
                .map(bytes -> TileBlock.of(bytes, 0))
                .toList();
        return new IndexSchema(
                new TileRows(() -> blocks, columns, 1L << ATOM, RowExtents.of(blocks, columns)),
                new IndexSchema.Contents(
                        ATOM, order, IntStream.of(columns).boxed().toList(), List.of()));
    }

    private static ColumnarRows rowsOf(long[]... columns) {
        int size = columns[0].length;
        return new ColumnarRows(
                size,
                Arrays.stream(columns)
                        .map(words -> new WordColumn(words, null, null))
                        .toArray(WordColumn[]::new),
                LongStream.generate(() -> 1L << ATOM).limit(size).toArray(),
                null);
    }

    private static ColumnarRows draw(int keys) {
        var random = new SplittableRandom(keys);
        long[] first =
                random.longs(ROWS, -keys / 3, keys).map(key -> Math.max(0, key)).toArray();
        WordColumn[] columns = {
            new WordColumn(first, null, null),
            new WordColumn(random.longs(ROWS, -5, 25).toArray(), null, null),
            new WordColumn(random.longs(ROWS, -1000, 1000).toArray(), null, null),
            new WordColumn(random.longs(ROWS).toArray(), null, null)
        };
        return new ColumnarRows(
                ROWS,
                columns,
                random.longs(ROWS, 1, 4).toArray(),
                random.longs(ROWS, 1, 300).toArray());
    }
}
