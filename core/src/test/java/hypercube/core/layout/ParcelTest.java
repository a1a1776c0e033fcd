package hypercube.core.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.CorruptBlockException;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ParcelTest {
    /** Chunks with few strings, with many and with only nulls meet in one shard, straight from a scan or from another shard. */
    @Test
    void aShardGetsTheValuesThatWereSent() {
        for (int seed = 0; seed < 400; seed++) {
            var random = new Random(seed);
            var writer = new ParcelWriter(0);
            var parcels = new ArrayList<Parcel>();
            List<List<Object>> sent = List.of(new ArrayList<>(), new ArrayList<>());
            for (int chunk = random.nextInt(5); chunk > 0; chunk--) {
                int rows = 1 + random.nextInt(seed % 40 == 0 ? 60_000 : random.nextInt(8) == 0 ? 9000 : 70);
                var values = List.of(values(random, rows, strings(random)), values(random, rows, words(random)));
                var sources = values.stream()
                        .map(ParcelTest::columnOf)
                        .map(column -> random.nextBoolean()
                                ? ParcelSource.of(column)
                                : PackedColumn.of(column).asSource())
                        .toList();
                for (int parcel = 0; parcel < 2; parcel++) {
                    int[] picks = random.ints(2 + random.nextInt(rows), 0, rows).toArray();
                    var halves = List.of(
                            new ParcelWriter.Picks(0, picks, 1, picks.length / 2),
                            new ParcelWriter.Picks(0, picks, 1 + picks.length / 2, (picks.length - 1) / 2));
                    writer.write(sources, halves, (bytes, shard) -> parcels.add(Parcel.open(bytes)));
                    IntStream.range(0, 2)
                            .forEach(column -> Arrays.stream(picks, 1, picks.length)
                                    .forEach(row -> sent.get(column)
                                            .add(values.get(column).get(row))));
                }
            }
            var reader = new ParcelReader(parcels, 2);
            int[] all = IntStream.range(0, reader.size()).toArray();
            var shuffled = new ArrayList<>(IntStream.of(all).boxed().toList());
            Collections.shuffle(shuffled, random);
            var order = new BlockedOrder(shuffled.stream().mapToInt(row -> row).toArray());
            for (int column = 1; column >= 0; column--) {
                List<Object> expected = sent.get(column);
                assertEquals(expected, valuesOf(reader.values(column)), "seed " + seed);
                var packed =
                        new ColumnEncoder(order.merge()).encode(reader.staged(column, order, new long[all.length]));
                assertEquals(
                        shuffled.stream().map(expected::get).toList(),
                        valuesOf(packed.gather(all, 0, all.length)),
                        "packed, seed " + seed);
            }
        }
    }

    @Test
    void chunksAreMergedForManyShardsAndKeepTheirRows() {
        var random = new Random(1);
        var chunks = Stream.generate(() -> values(random, 500, strings(random)))
                .limit(41)
                .toList();
        var merged = new ArrayList<List<Object>>();
        var merger = new ChunkMerger(4, rows -> merged.add(valuesOf(rows.columns()[0])));
        chunks.forEach(chunk -> merger.accept(new ColumnarRows(chunk.size(), new WordColumn[] {columnOf(chunk)})));
        merger.flush();
        assertEquals(
                chunks.stream().flatMap(List::stream).toList(),
                merged.stream().flatMap(List::stream).toList());
        assertTrue(merged.size() > 1 && merged.size() < 20, merged.size() + " chunks");
    }

    @Test
    void aFrameHasTheLargestCommonStep() {
        for (int seed = 0; seed < 5000; seed++) {
            var random = new Random(seed);
            long[] words = Stream.generate(words(random))
                    .limit(1 + random.nextInt(20))
                    .mapToLong(Long.class::cast)
                    .toArray();
            var frame = WordFrame.of(words, words.length);
            long step = Arrays.stream(words)
                    .mapToObj(word -> BigInteger.valueOf(word - frame.least()))
                    .reduce(BigInteger.ZERO, BigInteger::gcd)
                    .longValue();
            assertEquals(frame.most() - frame.least() > 0 ? step : 1, frame.step(), "seed " + seed);
            int cut = random.nextInt(words.length);
            var rest = WordFrame.of(Arrays.copyOfRange(words, cut, words.length), words.length - cut);
            assertEquals(frame, WordFrame.of(words, Math.max(1, cut)).and(rest), "in parts, seed " + seed);
        }
    }

    @Test
    void wholeSecondsAndFewStringsTakeFewBitsAndDamageShows() {
        var random = new Random(1);
        var sources = Stream.<Supplier<Object>>of(
                        () -> 1_700_000_000_000_000L + 1_000_000L * random.nextInt(1 << 20),
                        () -> "a long name " + random.nextInt(4))
                .map(value -> ParcelSource.of(
                        columnOf(Stream.generate(value).limit(1000).toList())))
                .toList();
        var parcels = new ArrayList<byte[]>();
        var all = new ParcelWriter.Picks(0, IntStream.range(0, 1000).toArray(), 0, 1000);
        new ParcelWriter(0).write(sources, List.of(all), (parcel, shard) -> parcels.add(parcel));
        byte[] bytes = parcels.get(0);
        assertTrue(bytes.length < 3000, bytes.length + " bytes");
        bytes[500] ^= 1;
        assertThrows(CorruptBlockException.class, () -> Parcel.open(bytes));
    }

    private static Supplier<Object> strings(Random random) {
        int distinct = 1 + random.nextInt(random.nextBoolean() ? 9 : 100_000);
        return () -> {
            int number = random.nextInt(distinct);
            return String.valueOf(number).repeat(number % 7);
        };
    }

    private static Supplier<Object> words(Random random) {
        long least = random.nextLong() >> random.nextInt(64);
        long step = 1 + (random.nextLong() >>> 1 + random.nextInt(63));
        int shift = random.nextInt(64);
        return random.nextInt(9) == 0
                ? () -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE
                : () -> least + step * (random.nextLong() >>> shift);
    }

    private static List<Object> values(Random random, int rows, Supplier<Object> value) {
        double nulls = random.nextInt(4) / 3.0;
        return Stream.generate(() -> random.nextDouble() < nulls ? null : value.get())
                .limit(rows)
                .toList();
    }

    private static WordColumn columnOf(List<Object> values) {
        var builder = new WordColumnBuilder(values.size());
        for (Object value : values) {
            if (value instanceof String text) {
                builder.add(text.getBytes(UTF_8), 0, text.length());
            } else if (value instanceof Long word) {
                builder.add(word);
            } else {
                builder.addNull();
            }
        }
        return builder.build();
    }

    private static List<Object> valuesOf(WordColumn column) {
        return IntStream.range(0, column.words().length)
                .<Object>mapToObj(row -> {
                    if (column.isNull(row)) {
                        return column.words()[row] == 0 ? null : "a null whose word is not 0";
                    }
                    return column.heap() == null
                            ? (Object) column.words()[row]
                            : new String(column.heap(), column.offset(row), column.length(row), UTF_8);
                })
                .toList();
    }
}
