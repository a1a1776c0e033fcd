package hypercube.core.reduce;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import hypercube.core.layout.LayoutSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Some tables whose keys are of one kind, and the way that they are laid out. */
record RandomLayout(List<TestTable> tables, LayoutSpec spec) {
    private static final long[] EXTREMES = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 53, Long.MIN_VALUE + 1};

    /** The first two have one word, and the next has that of a null. */
    private static final List<String> STRINGS = List.of("Aa", "BB", "", "é😀", "x".repeat(300));

    static RandomLayout of(List<TestTable> tables, int shards, long... heavyKeys) {
        var specs = tables.stream()
                .map(table -> new LayoutSpec.Table(TestTable.COLUMNS, table.copies(), table.orderColumn()));
        return new RandomLayout(tables, new LayoutSpec(shards, specs.toList(), heavyKeys));
    }

    /** A few layouts have more keys than a revision takes at once, or more rows at a key than it searches. */
    static RandomLayout draw(Random random) {
        boolean isLarge = random.nextInt(16) == 0;
        int rows = isLarge ? random.nextInt(1000, 6000) : random.nextInt(4, 200);
        int keyCount = Math.max(2, rows / (isLarge ? pick(random, 1, 2, 400) : random.nextInt(1, 6)));
        IntFunction<Object> keys = pick(
                random,
                index -> (long) index,
                index -> (long) index - keyCount / 2 << 32,
                index -> index < EXTREMES.length ? EXTREMES[index] : index * 0x9E3779B97F4A7C15L,
                index -> index < STRINGS.size() ? STRINGS.get(index) : "account " + index);
        long origin = pick(random, 0L, 0L, -20L, 1_800_000_000_000L, (1L << 53) - 20, Long.MAX_VALUE - 40);
        double extremes = pick(random, 0.0, 0.0, 0.05);
        LongSupplier times = () -> random.nextDouble() < extremes
                ? EXTREMES[random.nextInt(EXTREMES.length)]
                : origin + random.nextInt(40);
        var tables = IntStream.range(0, random.nextInt(1, 4))
                .map(table -> table == 0 ? rows : random.nextInt(20) == 0 ? 0 : random.nextInt(1, rows))
                .mapToObj(size -> table(random, size, keyCount, keys, times))
                .toList();
        long[] heavyKeys = LongStream.range(0, pick(random, 0, 0, 1, 2, 5, LayoutSpec.MOST_HEAVY_KEYS))
                .map(index -> TestTable.keyWord(keys.apply((int) index)))
                .distinct()
                .sorted()
                .toArray();
        return of(tables, pick(random, 1, 2, 3, 4, 7, 12, 40), heavyKeys);
    }

    @SafeVarargs
    static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    long rows() {
        return tables.stream().mapToLong(table -> table.rows().size()).sum();
    }

    /** The most rows of one copy that have the same key. */
    long fanOut() {
        return tables.stream()
                .flatMap(table -> IntStream.range(0, table.copies())
                        .mapToObj(copy -> IntStream.range(0, table.rows().size())
                                .mapToObj(row -> "" + table.key(row, copy))
                                .collect(groupingBy(key -> key, counting()))))
                .flatMap(counts -> counts.values().stream())
                .reduce(2L, Math::max);
    }

    private static TestTable table(
            Random random, int size, int keyCount, IntFunction<Object> keys, LongSupplier times) {
        double nulls = pick(random, 0.0, 0.0, 0.03, 0.15);
        double duplicates = pick(random, 0.0, 0.2);
        double hub = pick(random, 0.0, 0.0, 0.1, 0.3);
        var rows = new ArrayList<List<Object>>();
        while (rows.size() < size) {
            var row = new Object[TestTable.COLUMNS];
            for (int copy = 0; copy < LayoutSpec.MOST_COPIES; copy++) {
                row[TestTable.FIRST_KEY + copy] = keys.apply(random.nextDouble() < hub ? 0 : random.nextInt(keyCount));
            }
            row[TestTable.TIME] = times.getAsLong();
            row[TestTable.AMOUNT] =
                    random.nextInt(30) == 0 ? pick(random, -0.0, 9e18, -9e18, 4.9e-324) : random.nextInt(-20, 60) / 4.0;
            row[TestTable.MEMO] = "m".repeat(random.nextInt(12));
            Arrays.setAll(row, column -> random.nextDouble() < nulls ? null : row[column]);
            boolean isDuplicate = !rows.isEmpty() && random.nextDouble() < duplicates;
            var values = Arrays.asList(
                    isDuplicate ? rows.get(random.nextInt(rows.size())).toArray() : row);
            values.set(TestTable.ID, (long) rows.size());
            rows.add(values);
        }
        return new TestTable(
                rows,
                pick(random, 1, 2, 2, 2, 3, 3),
                pick(random, -1, TestTable.TIME, TestTable.TIME, TestTable.ID),
                random.nextInt(1, 7),
                pick(random, 1 + size / 20, 64, 4096));
    }
}
