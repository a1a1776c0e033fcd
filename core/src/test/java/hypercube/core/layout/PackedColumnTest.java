package hypercube.core.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
    private static final int ROWS = 10_000;

    @Test
    void givesBackWhatItWasGivenInEveryFormOnTheHeapAndInAFile() {
        var host = new ScratchFolder(0);
        for (int seed = 0; seed < 1500; seed++) {
            var random = new Random(seed * 7919L);
            List<Object> values = draw(random);
            int[] order = IntStream.range(0, values.size()).toArray();
            var reversed = new ArrayList<>(values);
            Collections.reverse(reversed);
            Arrays.setAll(order, row -> order.length - 1 - row);
            PackedColumn column = new ColumnEncoder(order).encode(columnOf(reversed));
            try (var storage = new LayoutStorage(host)) {
                if (seed % 4 == 0) storage.keep(column.arrays().toList());
                int[] rows = IntStream.range(0, values.size())
                        .filter(row -> random.nextInt(1 + row / 64 % 4) == 0)
                        .toArray();
                var expected = Arrays.stream(rows).mapToObj(values::get).toList();
                assertEquals(expected, valuesOf(column.gather(rows, 0, rows.length)), "seed " + seed);
                if (column.entries() < Integer.MAX_VALUE) {
                    int[] entries = new int[rows.length];
                    column.appendEntries(rows, rows.length, entries);
                    assertTrue(Arrays.stream(entries).allMatch(entry -> entry < column.entries()), "seed " + seed);
                    assertEquals(expected, valuesOf(column.entryValues(entries)), "seed " + seed);
                    if (column.entries() < 1 << 16) assertKeepsEntries(column, values.size(), rows, entries, random);
                }
                assertKeeps(RangeFilter.notNull(0), column, values, rows);
                for (int turn = 0; turn < 8 && values.stream().anyMatch(Long.class::isInstance); turn++) {
                    assertKeeps(new RangeFilter(0, near(values, random), near(values, random)), column, values, rows);
                }
            }
        }
    }

    @Test
    void takesFewBitsForWhatRecursOrIsRound() {
        assertBitsPerRow(2.1, row -> List.of("settled", "pending", "failed").get(row % 3));
        assertBitsPerRow(14.1, row -> 1_800_000_000_000_000L + row * 7919 % ROWS * 1_000_000L);
        assertBitsPerRow(2.1 + 64 / 20.0, row -> row / 20 * 0x9E3779B97F4A7C15L);
        assertBitsPerRow(2.1 + (18 * 8 + 9) / 20.0, row -> "%018d".formatted(row / 20));
        assertBitsPerRow(18 * 8 + 1.1, row -> row % 100 == 0 ? null : "%018d".formatted(row));
    }

    private static void assertBitsPerRow(double most, IntFunction<Object> value) {
        var column = new ColumnEncoder(ROWS)
                .encode(columnOf(IntStream.range(0, ROWS).mapToObj(value).toList()));
        double bits = column.arrays().mapToLong(StoredBytes::length).sum() * 8.0 / ROWS;
        assertTrue(bits <= most, bits + " bits for a row");
    }

    private static void assertKeeps(RangeFilter range, PackedColumn column, List<Object> values, int[] rows) {
        int[] expected = Arrays.stream(rows)
                .filter(row -> values.get(row) instanceof Long word
                        ? range.low() <= word && word <= range.high()
                        : values.get(row) != null)
                .toArray();
        int[] kept = rows.clone();
        assertArrayEquals(expected, Arrays.copyOf(kept, column.keep(range, kept, kept.length)), range::toString);
        long[] bits = RowSets.none(values.size());
        Arrays.stream(rows).forEach(row -> RowSets.add(bits, row));
        column.keep(range, bits);
        assertArrayEquals(expected, RowSets.rows(bits), range::toString);
    }

    private static void assertKeepsEntries(PackedColumn column, int size, int[] rows, int[] entries, Random random) {
        long[] wanted = random.longs(RowSets.none(column.entries()).length).toArray();
        long[] bits = RowSets.none(size);
        Arrays.stream(rows).forEach(row -> RowSets.add(bits, row));
        column.keepEntries(wanted, bits);
        var expected = IntStream.range(0, rows.length).filter(i -> RowSets.has(wanted, entries[i]));
        assertArrayEquals(expected.map(i -> rows[i]).toArray(), RowSets.rows(bits));
    }

    private static long near(List<Object> values, Random random) {
        return values.get(random.nextInt(values.size())) instanceof Long word && random.nextInt(5) > 0
                ? word + random.nextInt(-1, 2)
                : pick(random, Long.MIN_VALUE, Long.MAX_VALUE, 0L);
    }

    private static List<Object> draw(Random random) {
        int size = pick(random, 0, 1, 63, 64, 65, random.nextInt(1000));
        int shift = random.nextInt(64);
        long origin = pick(random, 0L, -1000L, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong());
        long step = pick(random, 1L, 1L, 3L, 1_000_000L, 1L << 40);
        IntFunction<Object> kind = pick(
                random,
                any -> origin + (random.nextLong() >>> shift) * step,
                any -> origin + (random.nextLong() >> shift),
                any -> "%020x".formatted(random.nextLong() >>> shift),
                any -> "é\0".repeat(random.nextInt(4)) + Long.toString(random.nextLong() >>> shift, 36),
                any -> "\0".repeat(random.nextInt(20)));
        double nulls = pick(random, 0.0, 0.0, 0.01, 0.5, 1.0);
        double repeats = pick(random, 0.0, 0.5, 0.95);
        var values = new ArrayList<>();
        for (int row = 0; row < size; row++) {
            boolean isRepeat = row > 0 && random.nextDouble() < repeats;
            values.add(isRepeat ? values.get(row - 1) : random.nextDouble() < nulls ? null : kind.apply(row));
        }
        return values;
    }

    @SafeVarargs
    private static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static WordColumn columnOf(List<Object> values) {
        var column = new WordColumnBuilder(values.size());
        for (Object value : values) {
            if (value instanceof String text) column.add(text.getBytes(UTF_8), 0, text.getBytes(UTF_8).length);
            else if (value instanceof Long word) column.add(word);
            else column.addNull();
        }
        return column.build();
    }

    private static List<Object> valuesOf(WordColumn column) {
        return IntStream.range(0, column.words().length)
                .<Object>mapToObj(row -> {
                    if (column.isNull(row)) return column.words()[row] == 0 ? null : "a null whose word is not 0";
                    if (column.heap() == null) return column.words()[row];
                    return new String(column.heap(), column.offset(row), column.length(row), UTF_8);
                })
                .toList();
    }
}
