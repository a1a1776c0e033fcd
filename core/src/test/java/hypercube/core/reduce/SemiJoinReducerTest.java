package hypercube.core.reduce;

import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.query.InequalityBound;
import hypercube.core.reduce.InMemoryMembers.Reduced;
import hypercube.core.reduce.InMemoryNetwork.Loss;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The reducer never drops a row of any answer, and what it keeps depends only on the layout and the plan. */
class SemiJoinReducerTest {
    private static final int PLANS_PER_LAYOUT = 4;
    private static final String DROPPED = "rows of an answer that were dropped";

    /** @param removed the part of the rows in no answer, among those that pass their own filters, that did not survive */
    private record Effect(boolean hasAnswer, double removed) {}

    @Test
    void keepsEveryRowOfEveryAnswer() {
        keepsEveryRow(0, 40, RandomPlans::draw);
    }

    @Test
    void soItDoesThroughUnionsSideTablesAndChainsOfLookups() {
        keepsEveryRow(0, 6, LayeredPlans::draw);
    }

    @Test
    void soItDoesWithFurtherKeys() {
        keepsEveryRow(0, 40, plans -> plans.withFurtherKeys(plans.draw()));
        keepsEveryRow(0, 6, plans -> plans.withFurtherKeys(LayeredPlans.draw(plans)));
    }

    @Test
    void soItDoesWhenAtomsAreSoughtByTheirKeys() {
        keepsEveryRow(0, 40, drawing -> drawing.withSeeks(drawing.draw()));
        keepsEveryRow(0, 6, drawing -> drawing.withSeeks(LayeredPlans.draw(drawing)));
    }

    @Test
    void soDoTheCoveringQueriesThatAreChosenForABatch() {
        coversKeepEveryRow(0, 20, RandomPlans::draw);
        coversKeepEveryRow(0, 4, LayeredPlans::draw);
    }

    @Test
    void witnessesThatServeNoLookupAreOnlySampled() {
        for (long seed = 0; seed < 5; seed++) {
            var random = random(seed);
            var layout = RandomLayout.draw(random);
            var drawn = new RandomPlans(random, layout).draw();
            var witnesses = drawn.atoms().stream()
                    .map(atom -> new ReductionPlan.Relation(
                            atom.table(),
                            atom.tableRows(),
                            atom.ranges(),
                            atom.predicates(),
                            ReductionPlan.Relation.NEVER_READ))
                    .toList();
            var limits = new ReductionPlan.Limits(0, 0, Long.MAX_VALUE, false);
            var plan = new ReductionPlan(witnesses, drawn.links(), List.of(), drawn.bounds(), null, limits);
            try (var members = members(layout, random)) {
                assertEquals(1, members.reduce(plan).await().result().passes());
            }
        }
    }

    /** The batch has only looser queries, which lack some of the filters and bounds. */
    @Test
    void aQueryBorrowsTheCoverOfALooserFormAndNeverOfAStricterOne() {
        int borrowed = 0;
        for (long seed = 0; seed < 40; seed++) {
            var random = random(seed);
            var layout = RandomLayout.draw(random);
            var drawing = new RandomPlans(random, layout);
            var strict = drawing.draw();
            var loose = drawing.covering(strict);
            try (var members = members(layout, random)) {
                for (var pair : List.of(List.of(loose, strict), List.of(strict, loose))) {
                    var batch = List.of(pair.get(0), pair.get(0));
                    var query = pair.get(1);
                    var selector = new CoverSelector(batch, atom -> 1, loose.limits(), members.summaries(), true);
                    for (CoveringQuery cover : selector.coverFor(query).stream().toList()) {
                        var start = new ReductionPlan.Cover(
                                members.reduce(cover.plan()).id(),
                                cover.atomsFor(query).orElseThrow());
                        check(
                                new NeededRows(layout, query),
                                query,
                                members.reduce(query.startingFrom(start)).await());
                        borrowed += (int) pair.stream()
                                        .map(CoveringQuery::coreOf)
                                        .map(CoveringQuery::formOf)
                                        .distinct()
                                        .count()
                                - 1;
                    }
                }
            }
        }
        assertTrue(borrowed >= 5, borrowed + " queries had the cover of another form");
    }

    /** {@code -Dtrials=100000} for a long run. */
    @Test
    @Tag("slow")
    void soItDoesOverManyMoreLayouts() {
        int trials = Integer.getInteger("trials", 1500);
        keepsEveryRow(1000, trials, RandomPlans::draw);
        keepsEveryRow(1000, trials / 10, LayeredPlans::draw);
        keepsEveryRow(1000, trials / 5, plans -> plans.withFurtherKeys(plans.draw()));
        keepsEveryRow(1000, trials / 20, plans -> plans.withFurtherKeys(LayeredPlans.draw(plans)));
        keepsEveryRow(1000, trials / 5, drawing -> drawing.withSeeks(drawing.draw()));
        keepsEveryRow(
                1000, trials / 20, drawing -> drawing.withSeeks(drawing.withFurtherKeys(LayeredPlans.draw(drawing))));
        coversKeepEveryRow(1000, trials / 5, RandomPlans::draw);
        coversKeepEveryRow(1000, trials / 20, LayeredPlans::draw);
    }

    @Test
    void theCheckNoticesABoundThatIsOneUnitTooTight() {
        var caught = assertThrows(AssertionError.class, () -> {
            for (long seed = 0; seed < 20; seed++) {
                var random = random(seed);
                var layout = RandomLayout.draw(random);
                try (var members = members(layout, random)) {
                    var plan = new RandomPlans(random, layout).draw();
                    check(
                            new NeededRows(layout, plan),
                            plan,
                            members.reduce(tightened(plan)).await());
                }
            }
        });
        assertTrue(caught.getMessage().contains(DROPPED), caught::getMessage);
    }

    /** Every hop has a hop before and after it, so semi-joins alone remove nothing. */
    @Test
    void masksRemoveThePathsThatCloseNoRing() {
        int inTriangles = 30;
        int size = 3000;
        var rows = LongStream.range(0, size).mapToObj(id -> {
            long next = id < inTriangles ? id - id % 3 + (id + 1) % 3 : id + 1 < size ? id + 1 : inTriangles;
            return Arrays.<Object>asList(id, id, next, null, null, null, null);
        });
        var layout = RandomLayout.of(List.of(new TestTable(rows.toList(), 2, -1, 4, 500)), 6);
        var hop = new ReductionPlan.Relation(0, size, List.of(), List.of(), ReductionPlan.Relation.ANY_COPY);
        var links = IntStream.range(0, 3)
                .mapToObj(atom -> List.of(new AtomCopy(atom, 1), new AtomCopy((atom + 1) % 3, 0)))
                .map(ReductionPlan.Link::of)
                .toList();
        var atoms = List.of(hop, hop, hop);
        var masked = new ReductionPlan(atoms, links, List.of(), List.of(), null, RandomPlans.EAGER);
        var noMasks = new ReductionPlan.Limits(0, 0, 0, false);
        var unmasked = new ReductionPlan(atoms, links, List.of(), List.of(), null, noMasks);
        try (var members = new InMemoryMembers(layout, 3, random(0))) {
            assertEquals(3 * size, members.reduce(unmasked).await().result().rows());
            var reduced = members.reduce(masked).await();
            assertTrue(check(new NeededRows(layout, masked), masked, reduced).removed > 0.99);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLostMessageIsSentAgainOrFailsTheReduction(Loss loss) {
        var struck = trials(0, 12, seed -> {
            var random = random(seed);
            var layout = RandomLayout.draw(random);
            var plan = new RandomPlans(random, layout).draw();
            try (var members = new InMemoryMembers(layout, random.nextInt(2, 5), random)) {
                var whole = members.reduce(plan).await();
                // Each pass has a message in each direction, at least.
                members.network.lose(loss, random.nextInt(2 * whole.result().passes() - 1));
                var running = members.reduce(plan);
                if (loss == Loss.ONCE) {
                    var resent = running.await();
                    assertEquals(whole.rows(), resent.rows());
                    assertEquals(whole.result().atoms(), resent.result().atoms());
                    assertEquals(whole.result().passes(), resent.result().passes());
                    assertEquals(whole.result().filterBytes(), resent.result().filterBytes());
                } else {
                    var failure = assertThrows(CompletionException.class, running::await);
                    assertFalse(failure.getCause() instanceof TimeoutException, "it hangs");
                }
                return members.network.hasLost();
            }
        });
        assertFalse(struck.contains(false));
    }

    private static void keepsEveryRow(long firstSeed, int count, Function<RandomPlans, ReductionPlan> draw) {
        var effects = trials(firstSeed, count, seed -> trial(seed, draw)).stream()
                .flatMap(List::stream)
                .toList();
        var answered = effects.stream().filter(Effect::hasAnswer).toList();
        double removed =
                answered.stream().mapToDouble(Effect::removed).average().orElseThrow();
        System.out.printf(
                "%d reductions, %d with an answer. Those lost %.0f%% of their useless rows.%n",
                effects.size(), answered.size(), 100 * removed);
        assertTrue(answered.size() > effects.size() / 2, "most joins have no answer");
        assertTrue(removed > 0.6, "most useless rows survive");
    }

    private static void coversKeepEveryRow(long firstSeed, int count, Function<RandomPlans, ReductionPlan> draw) {
        int covered = trials(firstSeed, count, seed -> batchTrial(seed, draw)).stream()
                .reduce(0, Integer::sum);
        assertTrue(covered > count, "few queries had a cover");
    }

    /** Only half of the similar queries are of the batch. Returns how many had a cover. */
    private static int batchTrial(long seed, Function<RandomPlans, ReductionPlan> draw) {
        var random = random(seed);
        var layout = RandomLayout.draw(random);
        var drawing = new RandomPlans(random, layout);
        var first = draw.apply(drawing);
        var plans = Stream.generate(() -> drawing.relative(first)).limit(6).toList();
        var limits = new ReductionPlan.Limits(0, 0, Long.MAX_VALUE, true);
        int covered = 0;
        try (var members = members(layout, random)) {
            var selector = new CoverSelector(plans.subList(0, 3), atom -> 1, limits, members.summaries(), true);
            var ids = selector.covers().stream()
                    .collect(toMap(
                            cover -> cover,
                            cover -> members.reduce(cover.plan()).id()));
            for (ReductionPlan plan : plans) {
                for (CoveringQuery cover : selector.coverFor(plan).stream().toList()) {
                    var start = new ReductionPlan.Cover(
                            ids.get(cover), cover.atomsFor(plan).orElseThrow());
                    check(
                            new NeededRows(layout, plan),
                            plan,
                            members.reduce(plan.startingFrom(start)).await());
                    covered++;
                }
            }
        }
        return covered;
    }

    /** Runs several plans at once, alone and under a cover, and then again on other members. */
    private static List<Effect> trial(long seed, Function<RandomPlans, ReductionPlan> draw) {
        var random = random(seed);
        var layout = RandomLayout.draw(random);
        var drawing = new RandomPlans(random, layout);
        var plans = Stream.generate(() -> draw.apply(drawing))
                .limit(PLANS_PER_LAYOUT)
                .toList();
        var covers = plans.stream().map(drawing::covering).toList();
        var reduced = reduce(layout, plans, covers, random);
        var again = reduce(layout, plans, covers, random);
        List<Effect> effects = new ArrayList<>();
        for (int index = 0; index < plans.size(); index++) {
            var needed = new NeededRows(layout, plans.get(index));
            for (int run = 2 * index; run < 2 * index + 2; run++) {
                var ceilings =
                        ReductionCeilings.of(plans.get(index), layout.spec().shards());
                assertTrue(reduced.get(run).result().rows() <= ceilings.rows(), "more rows than the ceiling");
                assertTrue(
                        reduced.get(run).result().filterBytes() <= ceilings.filterBytes(),
                        "more bytes of filters than the ceiling");
                effects.add(check(needed, plans.get(index), reduced.get(run)));
                assertEquals(reduced.get(run).rows(), again.get(run).rows(), "the survivors on other members");
                assertEquals(
                        reduced.get(run).result().atoms(),
                        again.get(run).result().atoms());
            }
        }
        return effects;
    }

    /** Two results for each plan: without its cover, and with it. */
    private static List<Reduced> reduce(
            RandomLayout layout, List<ReductionPlan> plans, List<ReductionPlan> covers, Random random) {
        try (var members = members(layout, random)) {
            List<InMemoryMembers.Running> running = new ArrayList<>();
            for (int index = 0; index < plans.size(); index++) {
                var plan = plans.get(index);
                int[] atoms = IntStream.range(0, plan.atoms().size())
                        .map(atom -> atom % 5 == 4 ? -1 : atom)
                        .toArray();
                var cover = new ReductionPlan.Cover(
                        members.reduce(covers.get(index)).id(), atoms);
                running.add(members.reduce(plan));
                running.add(members.reduce(plan.startingFrom(cover)));
            }
            return running.stream().map(InMemoryMembers.Running::await).toList();
        }
    }

    private static Effect check(NeededRows needed, ReductionPlan plan, Reduced reduced) {
        assertTrue(reduced.result().passes() <= plan.mostPasses(), "more passes than the ceiling");
        assertEquals(plan.atoms().size(), reduced.rows().size());
        BitSet[] neededRows = needed.given(reduced.rows());
        long useless = 0;
        long removed = 0;
        for (int atom = 0; atom < reduced.rows().size(); atom++) {
            int readCopy = plan.atoms().get(atom).readCopy();
            var survivors = reduced.result().atoms().get(atom);
            if (readCopy == ReductionPlan.Relation.NEVER_READ) {
                assertTrue(survivors.rows() > 0 || neededRows[atom].isEmpty(), "a witness is said to be empty");
                continue;
            }
            assertTrue(readCopy < 0 || readCopy == survivors.copy(), "the survivors are in another copy");
            var kept = new BitSet();
            reduced.rows().get(atom).forEach(kept::set);
            assertEquals(new BitSet(), minus(neededRows[atom], kept), DROPPED + " by " + plan);
            assertEquals(new BitSet(), minus(kept, needed.filtered(atom)), "survivors that fail their own filters");
            assertEquals(kept.cardinality(), reduced.rows().get(atom).size(), "the survivors, each once");
            assertEquals(kept.cardinality(), survivors.rows(), "their number as reported");
            useless += needed.filtered(atom).cardinality() - neededRows[atom].cardinality();
            removed += needed.filtered(atom).cardinality() - kept.cardinality();
        }
        return new Effect(
                plan.leadingAtoms().anyMatch(atom -> !neededRows[atom].isEmpty()),
                useless == 0 ? 1 : (double) removed / useless);
    }

    private static ReductionPlan tightened(ReductionPlan plan) {
        var bounds = plan.bounds().stream()
                .map(bound -> new InequalityBound(
                        bound.low(), bound.high(), bound.factor(), bound.offset() - 1, bound.slack()));
        return new ReductionPlan(plan.atoms(), plan.links(), plan.lookups(), bounds.toList(), null, plan.limits());
    }

    private static InMemoryMembers members(RandomLayout layout, Random random) {
        return new InMemoryMembers(layout, Math.min(layout.spec().shards(), random.nextInt(1, 5)), random);
    }

    private static BitSet minus(BitSet rows, BitSet others) {
        var rest = (BitSet) rows.clone();
        rest.andNot(others);
        return rest;
    }

    /** Random's first draws from neighbouring seeds are alike. */
    private static Random random(long seed) {
        return new Random(new SplittableRandom(seed).nextLong());
    }

    private static <T> List<T> trials(long firstSeed, int count, LongFunction<T> trial) {
        return LongStream.range(firstSeed, firstSeed + count)
                .parallel()
                .mapToObj(seed -> assertDoesNotThrow(() -> trial.apply(seed), "Seed " + seed))
                .toList();
    }
}
