package hypercube.core.reduce;

import static hypercube.core.reduce.RandomLayout.pick;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import hypercube.core.reduce.ReductionPlan.Link;
import hypercube.core.reduce.ReductionPlan.Relation;
import hypercube.core.tile.RangeFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds on computed measures that may be null, over payments that arrive nearly in the order in which they were sent. */
@Tag("slow")
class BandSemiJoinTest {
    private static final double SLACK = 1e-15;
    private static final Formula SENT = new Formula.Read(TestTable.TIME, false);
    private static final Formula ARRIVED = new Formula.Read(TestTable.FIRST_KEY + 2, false);
    private static final Formula AMOUNT = new Formula.Read(TestTable.AMOUNT, true);
    private static final Formula FEE_OR_NOTHING =
            choice(Formula.Pick.FIRST, sum(0, 0.25, AMOUNT), new Formula.Sum(List.of(), 0));

    private static final Formula[] TIMES = {
        SENT,
        ARRIVED,
        choice(Formula.Pick.FIRST, ARRIVED, SENT),
        choice(Formula.Pick.LEAST, ARRIVED, SENT),
        choice(Formula.Pick.GREATEST, ARRIVED, sum(3, 1, SENT))
    };
    private static final Formula[] AMOUNTS = {
        AMOUNT,
        FEE_OR_NOTHING,
        new Formula.Sum(List.of(new Formula.Multiple(1, AMOUNT), new Formula.Multiple(-1, FEE_OR_NOTHING)), 1)
    };

    /** {@code -Dtrials=10000} for a long run. */
    @Test
    void keepsEveryRowOfEveryAnswerWithTheBoundsThatLagsImply() {
        int withMoreBounds = 0;
        int trials = Integer.getInteger("trials", 150);
        for (long seed = 0; seed < trials; seed++) {
            var random = new Random(new SplittableRandom(seed).nextLong());
            int keys = pick(random, 2, 6, 20);
            var tables = Stream.generate(() -> payments(
                    random,
                    random.nextInt(20, 80),
                    keys,
                    200,
                    random.nextInt(10) == 0 ? TestTable.ID : TestTable.TIME));
            var layout = RandomLayout.of(
                    tables.limit(2).toList(),
                    3,
                    LongStream.range(0, random.nextInt(2)).toArray());
            ReductionPlan stated = path(random, layout, random.nextInt(2, 5), random.nextBoolean());
            try (var members = new InMemoryMembers(layout, 2, random)) {
                var summaries =
                        stated.atoms().stream().map(atom -> members.summaries().get(atom.table()));
                var implied = OrderDistances.implied(stated.links(), stated.bounds(), summaries.toList());
                var all = Stream.concat(stated.bounds().stream(), implied.stream());
                var survivors = members.reduce(plan(stated.atoms(), stated.links(), all.toList()))
                        .await()
                        .rows();
                BitSet[] dropped = new NeededRows(layout, stated).given(survivors);
                for (int atom = 0; atom < dropped.length; atom++) {
                    survivors.get(atom).forEach(dropped[atom]::clear);
                    assertEquals(new BitSet(), dropped[atom], "rows of an answer that were dropped, seed " + seed);
                }
                withMoreBounds += implied.isEmpty() ? 0 : 1;
            }
        }
        assertTrue(withMoreBounds > trials / 5, "lags implied hardly anything");
    }

    /** The second hop leaves 3 or more after the first has arrived, and the third within 100 of that arrival. */
    @Test
    void aWindowFromTheFirstHopGivesOneBetweenNeighbours() {
        var rows = LongStream.range(0, 2)
                .mapToObj(id -> Arrays.<Object>asList(id, 0L, 0L, 1003 * id + 5, 1000 * id, 0.0, ""));
        var layout = RandomLayout.of(List.of(new TestTable(rows.toList(), 2, TestTable.TIME, 1, 64)), 1);
        var links = Stream.of(0, 1).map(hop -> Link.of(List.of(new AtomCopy(hop, 1), new AtomCopy(hop + 1, 0))));
        var bounds = List.of(bound(0, ARRIVED, 1, SENT, -3), bound(2, SENT, 0, ARRIVED, 100));
        try (var members = new InMemoryMembers(layout, 1, new Random(0))) {
            var table = members.summaries().get(0);
            var implied = OrderDistances.implied(links.toList(), bounds, List.of(table, table, table));
            assertEquals(
                    List.of(List.of(2, 1)),
                    implied.stream()
                            .map(one -> List.of(one.low().atom(), one.high().atom()))
                            .toList());
            assertEquals(100 + 8 - 5 - 3, implied.get(0).offset(), 1e-6);
        }
    }

    /** Without a window, most searches would give up among the hub's rows. */
    @Test
    void keepsOnlyThePartneredRowsOfAHub() {
        var random = new Random(0);
        var layout = RandomLayout.of(List.of(payments(random, 800, 1, 4000, TestTable.TIME)), 1);
        var hop = new Relation(0, layout.rows(), List.of(), List.of(), Relation.ANY_COPY);
        var bounds = List.of(
                bound(0, AMOUNT, 1, AMOUNT, 0),
                bound(1, AMOUNT, 0, AMOUNT, 1),
                bound(0, ARRIVED, 1, TIMES[2], -1),
                bound(1, TIMES[2], 0, ARRIVED, 20));
        var plan = plan(List.of(hop, hop), List.of(Link.of(List.of(new AtomCopy(0, 1), new AtomCopy(1, 0)))), bounds);
        try (var members = new InMemoryMembers(layout, 1, random)) {
            assertLeavesOnlyNeededRows(members, layout, plan);
        }
    }

    /** Any later row is in the window, so a plain search would give up on most rows that have no partner. */
    @Test
    void decidesLongWindowsByANarrowBandOfAnotherMeasure() {
        for (int seed = 0; seed < 8; seed++) {
            var random = new Random(seed);
            boolean isRing = seed % 2 == 1;
            var rows = LongStream.range(0, 900)
                    .mapToObj(id -> Arrays.<Object>asList(
                            id,
                            random.nextLong(isRing ? 3 : 1),
                            random.nextLong(isRing ? 3 : 1),
                            0L,
                            random.nextLong(4000),
                            random.nextInt(10) == 0 ? null : random.nextInt(-200, 2000) / 2.0,
                            ""));
            var layout = RandomLayout.of(List.of(new TestTable(rows.toList(), 2, TestTable.TIME, 2, 64)), 1);
            var hop = new Relation(0, layout.rows(), List.of(), List.of(), Relation.ANY_COPY);
            var links = IntStream.range(0, isRing ? 2 : 1)
                    .mapToObj(from -> Link.of(List.of(new AtomCopy(from, 1), new AtomCopy(1 - from, 0))));
            var bounds = List.of(
                    bound(0, SENT, 1, SENT, -1), bound(0, AMOUNT, 1, AMOUNT, 0), bound(1, AMOUNT, 0, AMOUNT, seed / 2));
            var plan = plan(List.of(hop, hop), links.toList(), bounds);
            try (var members = new InMemoryMembers(layout, 1, random)) {
                var survivors = members.reduce(plan).await().rows();
                BitSet[] needed = new NeededRows(layout, plan).given(survivors);
                for (int atom = 0; atom < needed.length; atom++) {
                    assertTrue(
                            survivors
                                    .get(atom)
                                    .containsAll(needed[atom].stream().boxed().toList()),
                            "seed " + seed);
                    assertTrue(isRing || survivors.get(atom).size() == needed[atom].cardinality(), "seed " + seed);
                }
            }
        }
    }

    /** Several batches of keys, with leaders that are lists and bitmaps, and windows that are short and long. */
    @ParameterizedTest
    @CsvSource({"3000, 9999, 4000", "3000, 60, 4000", "700, 9999, 300", "700, 600, 300", "12, 9999, 2000", "12, 60, 50"
    })
    void leavesExactlyThePartneredRowsOfManyKeys(int keys, int lastLeadingId, int window) {
        var random = new Random(keys + lastLeadingId);
        var layout = RandomLayout.of(List.of(payments(random, 4000, keys, 4000, TestTable.TIME)), 1);
        var leading = List.of(new RangeFilter(TestTable.ID, 0, lastLeadingId));
        var hops = Stream.of(leading, List.<RangeFilter>of())
                .map(ranges -> new Relation(0, layout.rows(), ranges, List.of(), Relation.ANY_COPY))
                .toList();
        var bounds = List.of(
                bound(0, SENT, 1, SENT, -1),
                bound(1, SENT, 0, SENT, window),
                bound(0, AMOUNT, 1, AMOUNT, 0),
                bound(1, AMOUNT, 0, AMOUNT, 0));
        try (var members = new InMemoryMembers(layout, 1, random)) {
            for (int count : new int[] {2, 4}) {
                var plan = plan(
                        hops,
                        List.of(Link.of(List.of(new AtomCopy(0, 1), new AtomCopy(1, 0)))),
                        bounds.subList(0, count));
                assertLeavesOnlyNeededRows(members, layout, plan);
            }
        }
    }

    /** A mask takes a byte or more for each row that it is sent with, and a bitmap an eighth. */
    @ParameterizedTest
    @CsvSource({"100, false", "800, true"})
    void aRingWithoutBoundsGetsMasksOnlyIfItsPathsAreFew(int keys, boolean getsMasks) {
        var random = new Random(0);
        var layout = RandomLayout.of(List.of(payments(random, 3000, keys, 4000, TestTable.TIME)), 1);
        var hop = new Relation(0, layout.rows(), List.of(), List.of(), Relation.ANY_COPY);
        var links = IntStream.range(0, 3)
                .mapToObj(from -> Link.of(List.of(new AtomCopy(from, 1), new AtomCopy((from + 1) % 3, 0))));
        try (var members = new InMemoryMembers(layout, 1, random)) {
            var result = members.reduce(plan(List.of(hop, hop, hop), links.toList(), List.of()))
                    .await()
                    .result();
            assertEquals(getsMasks, result.filterBytes() > layout.rows(), result::toString);
            assertEquals(getsMasks, result.rows() < layout.rows(), result::toString);
        }
    }

    private static void assertLeavesOnlyNeededRows(InMemoryMembers members, RandomLayout layout, ReductionPlan plan) {
        var survivors = members.reduce(plan).await().rows();
        BitSet[] needed = new NeededRows(layout, plan).given(survivors);
        for (int atom = 0; atom < needed.length; atom++) {
            assertEquals(
                    needed[atom].stream().boxed().toList(),
                    survivors.get(atom).stream().sorted().toList());
        }
    }

    private static TestTable payments(Random random, int size, int keys, int period, int orderColumn) {
        long delay = pick(random, 1, 5, 30);
        double unsent = random.nextInt(10) == 0 ? 0.05 : 0;
        var rows = LongStream.range(0, size).mapToObj(id -> {
            long sent = random.nextInt(period);
            return Arrays.<Object>asList(
                    id,
                    random.nextLong(keys),
                    random.nextLong(keys),
                    random.nextInt(10) == 0 ? null : sent + random.nextLong(-1, delay),
                    random.nextDouble() < unsent ? null : sent,
                    random.nextInt(10) == 0 ? null : random.nextInt(-4, 40) / 2.0,
                    "");
        });
        return new TestTable(rows.toList(), 2, orderColumn, 2, 64);
    }

    /** Some hops are unions of both tables. Each follows the one before, and comes soon after that or after the first. */
    private static ReductionPlan path(Random random, RandomLayout layout, int length, boolean isRing) {
        List<Relation> atoms = new ArrayList<>();
        List<List<Integer>> hops = new ArrayList<>();
        for (int hop = 0; hop < length; hop++) {
            int first = atoms.size();
            IntStream.range(0, random.nextInt(4) == 0 ? 2 : 1)
                    .forEach(table -> atoms.add(new Relation(
                            table, layout.tables().get(table).rows().size(), List.of(), List.of(), Relation.ANY_COPY)));
            hops.add(IntStream.range(first, atoms.size()).boxed().toList());
        }
        var links = IntStream.range(isRing ? 0 : 1, length)
                .mapToObj(hop ->
                        new Link(List.of(end(hops.get((hop + length - 1) % length), 1), end(hops.get(hop), 0))));
        List<InequalityBound> bounds = new ArrayList<>();
        for (int hop = 1; hop < length; hop++) {
            int anchor = random.nextBoolean() ? 0 : hop - 1;
            between(random, hops.get(hop - 1), hops.get(hop), TIMES, -1, bounds);
            between(random, hops.get(hop), hops.get(anchor), TIMES, random.nextInt(60), bounds);
            if (random.nextBoolean()) between(random, hops.get(hop), hops.get(hop - 1), AMOUNTS, 1, bounds);
        }
        return plan(atoms, links.toList(), bounds);
    }

    /** A branch of a union now and then has no such bound. */
    private static void between(
            Random random,
            List<Integer> lows,
            List<Integer> highs,
            Formula[] measures,
            int offset,
            List<InequalityBound> bounds) {
        for (int low : lows) {
            for (int high : highs) {
                if (random.nextInt(10) > 0)
                    bounds.add(bound(low, pick(random, measures), high, pick(random, measures), offset));
            }
        }
    }

    private static List<AtomCopy> end(List<Integer> atoms, int copy) {
        return atoms.stream().map(atom -> new AtomCopy(atom, copy)).toList();
    }

    private static ReductionPlan plan(List<Relation> atoms, List<Link> links, List<InequalityBound> bounds) {
        return new ReductionPlan(atoms, links, List.of(), bounds, null, RandomPlans.EAGER);
    }

    private static InequalityBound bound(int lowAtom, Formula low, int highAtom, Formula high, double offset) {
        return new InequalityBound(
                new Measure("", lowAtom, low, false), new Measure("", highAtom, high, false), 1, offset, SLACK);
    }

    private static Formula sum(double constant, double coefficient, Formula term) {
        return new Formula.Sum(List.of(new Formula.Multiple(coefficient, term)), constant);
    }

    private static Formula choice(Formula.Pick pick, Formula... options) {
        return new Formula.Choice(pick, List.of(options));
    }
}
