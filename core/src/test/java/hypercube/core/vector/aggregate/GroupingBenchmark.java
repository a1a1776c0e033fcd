package hypercube.core.vector.aggregate;

import static hypercube.core.vector.ValueKind.BYTES;
import static hypercube.core.vector.ValueKind.EXACT;
import static hypercube.core.vector.ValueKind.WIDE_DECIMAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.SegmentedOperator;
import hypercube.core.vector.sort.SortKey;
import hypercube.core.vector.sort.SortOperator;
import hypercube.core.vector.spill.ColumnBuffer;
import hypercube.core.vector.spill.CountingMemory;
import hypercube.core.vector.window.FrameBound;
import hypercube.core.vector.window.WindowFunction;
import hypercube.core.vector.window.WindowOperator;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Times the grouping operators in a thread's CPU time, beside loops that do only what the hardware must. Its arguments
 * are a scratch folder and a pattern for the cases' names. The rows are orders, which lie buyer by buyer.
 */
final class GroupingBenchmark {
    private static final int ROWS = Integer.getInteger("rows", 1 << 21);
    private static final int ROUNDS = 7;
    private static final List<ValueKind> KINDS = List.of(EXACT, EXACT, EXACT);
    private static final int[] NONE = {};
    private static final int[] FIRST = {0};
    private static final List<Aggregate> TOTALS = List.of(
            new Aggregate.ExactSum(2, new SumRange.Digits(22, WIDE_DECIMAL, false), true),
            new Aggregate.Count(Aggregate.Count.ROWS));
    private static final Aggregation BY_FIRST = new Aggregation(KINDS, FIRST, TOTALS);
    private static final Aggregation BY_PAIR = new Aggregation(KINDS, new int[] {0, 1}, TOTALS);

    private final SplittableRandom random = new SplittableRandom(1);
    private long buyer;
    private final WordColumn buyers = words(() -> buyer += random.nextInt(8) == 0 ? 1 : 0);
    private final WordColumn sellers = words(() -> (long) (Math.pow(random.nextDouble(), 3) * ROWS / 8));
    private final WordColumn amounts = words(() -> random.nextInt(1_000_000));
    private final WordColumn categories = words(() -> random.nextInt(100));
    private final WordColumn names = names();
    private final OperatorContext roomy;
    private final OperatorContext cramped;

    private GroupingBenchmark(Path scratch) {
        var memory = new CountingMemory();
        roomy = new OperatorContext(
                memory, () -> scratch.resolve(UUID.randomUUID().toString()), () -> {});
        cramped = new OperatorContext(memory.capped(16 << 20), roomy.scratchFiles(), () -> {});
    }

    public static void main(String[] arguments) {
        Map<String, LongSupplier> cases = new GroupingBenchmark(Path.of(arguments[0])).cases();
        cases.keySet().removeIf(name -> !name.matches(arguments[1]));
        Map<String, List<Double>> timings = new LinkedHashMap<>();
        for (int round = 0; round < ROUNDS; round++) {
            cases.forEach((name, work) -> {
                long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                String label = "%-40s %9d".formatted(name, work.getAsLong());
                double nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
                timings.computeIfAbsent(label, key -> new ArrayList<>()).add(nanos / ROWS);
            });
        }
        timings.forEach((label, nanos) -> {
            Collections.sort(nanos);
            System.out.printf(
                    "%s rows: %6.1f ns a row at best, %6.1f at the median%n",
                    label, nanos.get(0), nanos.get(ROUNDS / 2));
        });
    }

    private Map<String, LongSupplier> cases() {
        var byAmount = List.of(new SortKey(2, EXACT, true, false));
        var byName = new Aggregation(List.of(BYTES, EXACT, EXACT), FIRST, TOTALS);
        var cases = new LinkedHashMap<String, LongSupplier>();
        cases.put("floor: read three columns", () -> drain(scan(buyers)));
        cases.put("floor: touch a random slot", this::touchSlots);
        cases.put(
                "group by nothing", () -> drain(new Aggregation(KINDS, NONE, TOTALS).open(scan(buyers), NONE, roomy)));
        cases.put("group by category", () -> drain(BY_FIRST.open(scan(categories), NONE, roomy)));
        cases.put("group by seller", () -> drain(BY_FIRST.open(scan(sellers), NONE, roomy)));
        cases.put("group by seller's name", () -> drain(byName.open(scan(names), NONE, roomy)));
        cases.put("group by buyer, clustered", () -> drain(BY_FIRST.open(scan(buyers), FIRST, roomy)));
        cases.put("group by pair", () -> drain(BY_PAIR.open(scan(buyers), NONE, roomy)));
        cases.put("group by pair, clustered", () -> drain(BY_PAIR.open(scan(buyers), FIRST, roomy)));
        cases.put("group by pair, in 16 MiB", () -> drain(BY_PAIR.open(scan(buyers), NONE, cramped)));
        cases.put("group, then rank", () -> drain(groupThenRank(NONE)));
        cases.put("group, then rank, clustered", () -> drain(groupThenRank(FIRST)));
        cases.put("sort", () -> drain(new SortOperator(scan(buyers), KINDS, byAmount, SortOperator.NO_LIMIT, roomy)));
        cases.put(
                "sort, in 16 MiB",
                () -> drain(new SortOperator(scan(buyers), KINDS, byAmount, SortOperator.NO_LIMIT, cramped)));
        cases.put("sort, first 100", () -> drain(new SortOperator(scan(buyers), KINDS, byAmount, 100, roomy)));
        cases.put("window: lag", () -> drain(overEarlierRows(new Aggregate.NthValue(2, 1, true, false))));
        cases.put("window: sum", () -> drain(overEarlierRows(TOTALS.get(0))));
        cases.put("window: max", () -> drain(overEarlierRows(new Aggregate.Extreme(2, true))));
        return cases;
    }

    private Operator groupThenRank(int[] clustered) {
        List<ValueKind> kinds = BY_PAIR.resultKinds();
        var byTotal = new SortKey(2, WIDE_DECIMAL, true, false);
        UnaryOperator<Operator> sort = rows -> new SortOperator(
                rows, kinds, List.of(SortKey.ascending(0, EXACT), byTotal), SortOperator.NO_LIMIT, roomy);
        Operator groups = BY_PAIR.open(scan(buyers), clustered, roomy);
        Operator sorted = clustered.length == 0
                ? sort.apply(groups)
                : new SegmentedOperator(groups, KeyColumns.of(kinds, 0), sort);
        return new WindowOperator(sorted, kinds, FIRST, List.of(byTotal), List.of(WindowFunction.Ranking.RANK), roomy);
    }

    private Operator overEarlierRows(Aggregate aggregate) {
        var function = new WindowFunction.Framed(aggregate, new FrameBound.Rows(-5), new FrameBound.Rows(-1));
        return new WindowOperator(scan(buyers), KINDS, FIRST, List.of(), List.of(function), roomy);
    }

    private long touchSlots() {
        long[] slots = new long[2 * ROWS];
        for (int row = 0; row < ROWS; row++) {
            slots[WordHash.slot(row, slots.length)]++;
        }
        return Arrays.stream(slots).sum();
    }

    private Operator scan(WordColumn first) {
        RowBatch all = RowBatch.of(ROWS, first, sellers, amounts);
        int[] rows = new int[RowBatch.MOST_ROWS];
        return new Operator() {
            private int position;

            @Override
            public RowBatch next() {
                for (int i = 0; i < rows.length; i++) {
                    rows[i] = position + i;
                }
                position += rows.length;
                return position > ROWS ? null : all.take(rows, rows.length);
            }

            @Override
            public void close() {}
        };
    }

    private static long drain(Operator operator) {
        long rows = 0;
        try (operator) {
            for (RowBatch batch = operator.next(); batch != null; batch = operator.next()) {
                batch.columns().forEach(BatchColumn::values);
                rows += batch.size();
            }
        }
        return rows;
    }

    private static WordColumn words(LongSupplier next) {
        return new WordColumn(LongStream.generate(next).limit(ROWS).toArray(), null, null);
    }

    private WordColumn names() {
        var column = new ColumnBuffer(BYTES);
        for (long seller : sellers.words()) {
            byte[] name = ("seller-" + seller).getBytes(UTF_8);
            column.addBytes(name, 0, name.length);
        }
        return column.toColumn();
    }
}
