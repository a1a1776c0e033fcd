package hypercube.core.vector.join;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.shuffle.MemoryBudget;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.spill.RandomRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows have a key, two values and a payload. More seeds: {@code -Dseeds=2000}. */
@Tag("slow")
class HashJoinTest {
    private static final int WIDTH = 4;
    private static final List<Object> NULLS = Collections.nCopies(WIDTH, null);
    private static final List<ValueKind> WORDS = Collections.nCopies(WIDTH, ValueKind.EXACT);

    @TempDir
    Path scratch;

    private long reservedBytes;
    private int fileCount;
    private long testedPairs;
    private long checksLeft = Long.MAX_VALUE;

    /** The build row's value in this column, against the probe row's first value. */
    private record Inequality(int column, boolean isLower, boolean isStrict, boolean nullPasses) {
        @SuppressWarnings("unchecked")
        boolean holds(List<Object> probe, List<Object> build) {
            if (build.get(column) == null || probe.get(1) == null) {
                return nullPasses && build.get(column) == null;
            }
            int order = ((Comparable<Object>) build.get(column)).compareTo(probe.get(1));
            return order == 0 ? !isStrict : order > 0 == isLower;
        }

        BandBound bound(ValueKind kind) {
            return new BandBound(
                    batch -> batch.values(column), batch -> batch.values(1), kind, isLower, isStrict, nullPasses);
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 96));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithANestedLoopAndKeepsItsOrderWhenItSpills(int seed) {
        var random = new Random(WordHash.route(seed));
        JoinKind kind = JoinKind.values()[seed % JoinKind.values().length];
        boolean isNotIn = kind == JoinKind.NULL_AWARE_ANTI;
        ValueKind valueKind = ValueKind.values()[random.nextInt(4)];
        var kinds = List.of(ValueKind.values()[random.nextInt(4)], valueKind, valueKind, ValueKind.OPAQUE);
        int[] keys = isNotIn ? new int[] {0} : new int[][] {{}, {0}, {0}, {0, 2}}[random.nextInt(4)];
        int spread = new int[] {1, 4, 60, 3000}[random.nextInt(4)];
        int buildSize = new int[] {0, 3, 60, 11_000, 14_000}[random.nextInt(5)];
        boolean isDense = buildSize > 60 && (keys.length == 0 || spread < 3000);
        var build = RandomRows.of(random, kinds, buildSize, spread);
        var probe = RandomRows.of(random, kinds, random.nextInt(isDense ? 12 : 2000), spread + 2);
        List<Inequality> band = Stream.generate(() -> new Inequality(
                        1 + random.nextInt(2), random.nextBoolean(), random.nextBoolean(), random.nextInt(3) == 0))
                .limit(isNotIn ? 0 : random.nextInt(3))
                .toList();
        var join = new HashJoin(kind, kinds, keys, kinds, keys, band.isEmpty() ? HashJoin.NO_ORDER : 1);

        var inMemory = run(join, probe, build, condition(kinds, band), Long.MAX_VALUE);
        assertEquals(0, fileCount);
        assertTrue(counted(nestedLoop(join, probe, build, band)).equals(counted(inMemory)));
        assertIterableEquals(inMemory, run(join, probe, build, condition(kinds, band), 0));
        assertEquals(buildSize > 60, fileCount > 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL_OUTER", "ANTI"})
    void aLookupInRangesTestsOnePairForEachRow(JoinKind kind) {
        var band = List.of(new Inequality(1, false, false, false), new Inequality(2, true, true, true));
        var join = new HashJoin(kind, WORDS, new int[0], WORDS, new int[0], 1);
        var rows = run(join, ranges(3000), ranges(3000), condition(WORDS, band), Long.MAX_VALUE);
        assertEquals(kind == JoinKind.ANTI ? 0 : 3000, rows.size());
        assertEquals(3000, testedPairs);
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL_OUTER"})
    void oneWideRangeCostsEachRowFewPairs(JoinKind kind) {
        var band = List.of(new Inequality(1, false, false, false), new Inequality(2, true, true, false));
        var rows = new ArrayList<>(ranges(3000).rows());
        rows.add(List.of(0L, -1L, 5000L, 0L));
        var join = new HashJoin(kind, WORDS, new int[0], WORDS, new int[0], 1);
        var joined = run(join, ranges(3000), new RandomRows(WORDS, rows), condition(WORDS, band), Long.MAX_VALUE);
        assertEquals(6000, joined.size());
        assertTrue(testedPairs < 3 * 3000, testedPairs + " pairs");
    }

    /** The rows are ordered by their payload, which says nothing of the bounded values. */
    @ParameterizedTest
    @EnumSource(names = "NULL_AWARE_ANTI", mode = EnumSource.Mode.EXCLUDE)
    void boundsOnAnotherColumnThanTheOrdersAreUsedAndChangeNoOrder(JoinKind kind) {
        var band = List.of(new Inequality(1, false, false, false), new Inequality(2, true, true, false));
        var random = new Random(kind.ordinal());
        var build = new RandomRows(
                WORDS,
                Stream.generate(() -> (long) random.nextInt(9000))
                        .map(start -> List.<Object>of(start % 2, start, start + random.nextInt(4), random.nextLong()))
                        .limit(4000)
                        .toList());
        var probe = new RandomRows(
                WORDS,
                Stream.generate(() -> List.<Object>of((long) random.nextInt(2), (long) random.nextInt(9000), 0L, 0L))
                        .limit(200)
                        .toList());
        var join = new HashJoin(kind, WORDS, new int[] {0}, WORDS, new int[] {0}, 3);
        var everyPair = run(join, probe, build, new PairCondition(pairTest(WORDS, band), List.of()), Long.MAX_VALUE);
        testedPairs = 0;
        assertIterableEquals(everyPair, run(join, probe, build, condition(WORDS, band), Long.MAX_VALUE));
        assertTrue(testedPairs < 200 * 20, testedPairs + " pairs");
    }

    @Test
    void aSemiJoinSiftsOnUntilItFindsThePartner() {
        var band = List.of(new Inequality(1, true, false, false));
        var random = new Random(1);
        var build = new RandomRows(
                WORDS,
                LongStream.range(0, 9000)
                        .mapToObj(value -> List.<Object>of(0L, value, 0L, random.nextLong()))
                        .toList());
        var probe = new RandomRows(
                WORDS,
                LongStream.range(0, 300)
                        .mapToObj(row -> List.<Object>of(0L, 8000L, 7850 + row, 0L))
                        .toList());
        VectorExpression isTheOne = pairs -> {
            long[] verdicts = new long[pairs.size()];
            Arrays.setAll(
                    verdicts,
                    row -> areEqual(pairs, row, 2, 1) && pairs.values(2).words()[row] >= 8000 ? 1 : 0);
            return new WordColumn(verdicts, null, null);
        };
        var join = new HashJoin(JoinKind.SEMI, WORDS, new int[0], WORDS, new int[0], 3);
        var condition = new PairCondition(isTheOne, condition(WORDS, band).bounds());
        assertEquals(probe.rows().subList(150, 300), run(join, probe, build, condition, Long.MAX_VALUE));
    }

    @ParameterizedTest
    @EnumSource(names = "NULL_AWARE_ANTI", mode = EnumSource.Mode.EXCLUDE)
    void alternativeKeysTestOnlyTheirOwnPairsAndChangeNoOrder(JoinKind kind) {
        var random = new Random(kind.ordinal());
        var probe = RandomRows.of(random, WORDS, 300, 6000);
        var build = RandomRows.of(random, WORDS, 12_000, 3000);
        var either = new PairCondition(
                pairs -> {
                    testedPairs += pairs.size();
                    long[] verdicts = new long[pairs.size()];
                    Arrays.setAll(verdicts, row -> areEqual(pairs, row, 0, 0) || areEqual(pairs, row, 1, 2) ? 1 : 0);
                    return new WordColumn(verdicts, null, null);
                },
                List.of());
        var first = new AlternativeKey(new int[] {0}, new int[] {0});
        var keys = List.of(first, new AlternativeKey(new int[] {1}, new int[] {2}), first);
        var everyPair =
                run(new HashJoin(kind, WORDS, new int[0], WORDS, new int[0], 3), probe, build, either, 1L << 40);
        for (long memoryBytes : new long[] {0, Long.MAX_VALUE}) {
            testedPairs = 0;
            var join = new HashJoin(kind, WORDS, new int[0], WORDS, new int[0], 3, keys);
            assertIterableEquals(everyPair, run(join, probe, build, either, memoryBytes));
            assertTrue(testedPairs < 300 * 12_000 / 50, testedPairs + " pairs");
        }
    }

    private static boolean areEqual(RowBatch pairs, int row, int probeColumn, int buildColumn) {
        WordColumn own = pairs.values(probeColumn);
        WordColumn other = pairs.values(WIDTH + buildColumn);
        return !own.isNull(row) && !other.isNull(row) && own.words()[row] == other.words()[row];
    }

    @Test
    void aBoundThatFailsLeavesTheVerdictToTheCondition() {
        VectorExpression failing = batch -> {
            throw new ArithmeticException();
        };
        var test =
                condition(WORDS, List.of(new Inequality(1, true, true, false))).test();
        var bounds = List.of(
                new BandBound(failing, batch -> batch.values(1), ValueKind.EXACT, true, true, false),
                new BandBound(batch -> batch.values(1), failing, ValueKind.EXACT, true, true, false));
        assertEquals(
                45,
                run(onKey(JoinKind.INNER), ranges(10), ranges(10), new PairCondition(test, bounds), 0)
                        .size());
    }

    @Test
    void aSemiJoinStopsAtTheFirstPartner() {
        var always = new PairCondition(pairTest(WORDS, List.of()), List.of());
        assertEquals(
                4000,
                run(onKey(JoinKind.SEMI), ranges(4000), ranges(4000), always, 0).size());
        assertTrue(testedPairs < 40_000, testedPairs + " pairs");
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL_OUTER", "ANTI"})
    void aLongProbeCanBeCancelledAndLeavesNothingBehind(JoinKind kind) {
        var never = new PairCondition(pairs -> new WordColumn(new long[pairs.size()], null, null), List.of());
        for (long memoryBytes : new long[] {300_000, Long.MAX_VALUE}) {
            for (int checks = 1; checks < 3000; checks *= 3) {
                checksLeft = checks;
                assertThrows(
                        CancellationException.class,
                        () -> run(onKey(kind), ranges(900), ranges(16_000), never, memoryBytes));
            }
        }
    }

    private static HashJoin onKey(JoinKind kind) {
        return new HashJoin(kind, WORDS, new int[] {0}, WORDS, new int[] {0}, 1);
    }

    /** Ranges that touch, all with one key, in no order. */
    private static RandomRows ranges(int count) {
        var rows = new ArrayList<List<Object>>();
        LongStream.range(0, count).forEach(start -> rows.add(List.of(0L, start, start + 1, 0L)));
        Collections.shuffle(rows, new Random(count));
        return new RandomRows(WORDS, rows);
    }

    private PairCondition condition(List<ValueKind> kinds, List<Inequality> band) {
        var bounds =
                band.stream().map(inequality -> inequality.bound(kinds.get(1))).toList();
        return band.isEmpty() ? PairCondition.NONE : new PairCondition(pairTest(kinds, band), bounds);
    }

    private VectorExpression pairTest(List<ValueKind> kinds, List<Inequality> band) {
        var pairKinds = Stream.concat(kinds.stream(), kinds.stream()).toList();
        return pairs -> {
            testedPairs += pairs.size();
            long[] verdicts = RandomRows.drain(only(pairs), pairKinds).stream()
                    .map(RandomRows::canonical)
                    .mapToLong(pair -> allHold(band, pair, pair.subList(WIDTH, 2 * WIDTH)) ? 1 : 0)
                    .toArray();
            return new WordColumn(verdicts, null, null);
        };
    }

    private static Operator only(RowBatch batch) {
        var batches = List.of(batch).iterator();
        return new Operator() {
            @Override
            public RowBatch next() {
                return batches.hasNext() ? batches.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    private static boolean allHold(List<Inequality> band, List<Object> probe, List<Object> build) {
        return band.stream().allMatch(inequality -> inequality.holds(probe, build));
    }

    private List<List<Object>> run(
            HashJoin join, RandomRows probe, RandomRows build, PairCondition condition, long memoryBytes) {
        var memory = new MemoryBudget() {
            @Override
            public boolean tryReserve(long bytes) {
                reservedBytes += bytes;
                return true;
            }

            @Override
            public void release(long bytes) {
                reservedBytes -= bytes;
            }
        };
        var context =
                new OperatorContext(memory.capped(memoryBytes), () -> scratch.resolve("spill" + fileCount++), () -> {
                    if (checksLeft-- <= 0) {
                        throw new CancellationException();
                    }
                });
        var random = new Random(memoryBytes);
        try {
            return RandomRows.drain(
                    join.open(probe.open(random), build.open(random), condition, context), join.resultKinds());
        } finally {
            assertEquals(0, reservedBytes);
            assertEquals(0, scratch.toFile().list().length);
        }
    }

    private static List<List<Object>> nestedLoop(
            HashJoin join, RandomRows probe, RandomRows build, List<Inequality> band) {
        JoinKind kind = join.kind();
        var comparable = build.rows().stream().map(RandomRows::canonical).toList();
        var result = new ArrayList<List<Object>>();
        var paired = new BitSet();
        for (List<Object> row : probe.rows()) {
            List<Object> own = RandomRows.canonical(row);
            int[] partners = IntStream.range(0, comparable.size())
                    .filter(at -> keysMatch(join, own, comparable.get(at)) && allHold(band, own, comparable.get(at)))
                    .toArray();
            Arrays.stream(partners).forEach(paired::set);
            if (kind == JoinKind.EXISTENCE) {
                result.add(beside(row, List.of(partners.length > 0 ? 1L : 0L)));
            } else if (partners.length == 0 && kind.keepsLoneProbeRows()) {
                result.add(beside(row, NULLS));
            } else if (kind.givesPairs()) {
                Arrays.stream(partners)
                        .forEach(at -> result.add(beside(row, build.rows().get(at))));
            } else if (partners.length > 0 == (kind == JoinKind.SEMI)) {
                result.add(row);
            }
        }
        IntStream.range(0, comparable.size())
                .filter(at -> kind.keepsLoneBuildRows() && !paired.get(at))
                .forEach(at -> result.add(beside(NULLS, build.rows().get(at))));
        return result;
    }

    private static boolean keysMatch(HashJoin join, List<Object> probe, List<Object> build) {
        boolean match = true;
        for (int key : join.probeKeys()) {
            boolean hasNull = probe.get(key) == null || build.get(key) == null;
            match &= hasNull
                    ? join.kind() == JoinKind.NULL_AWARE_ANTI
                    : probe.get(key).equals(build.get(key));
        }
        return match;
    }

    private static List<Object> beside(List<Object> left, List<Object> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }

    private static Map<List<Object>, Long> counted(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }
}
