package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.SchedulerDecision.AllowanceChanged;
import hypercube.core.schedule.SchedulerDecision.CountTiles;
import hypercube.core.schedule.SchedulerDecision.NameRunaway;
import hypercube.core.schedule.SchedulerDecision.RefuseQuery;
import hypercube.core.schedule.SchedulerDecision.RefuseRound;
import hypercube.core.schedule.SchedulerDecision.Stalled;
import hypercube.core.schedule.SchedulerDecision.StartQuery;
import hypercube.core.schedule.SchedulerDecision.StartRound;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each rule of the scheduler by itself, on four executors of eight cores, each with 100 bytes for cells and 100 on disk. */
class SchedulerStateMachineTest {
    private static final List<String> EXECUTORS = List.of("a", "b", "c", "d");
    private static final UserLimits OPERATOR = UserLimits.none("operator");
    private static final double LONG = 1e12;

    private Instant now = Instant.EPOCH;
    private final SchedulerStateMachine machine = new SchedulerStateMachine(() -> now);
    private final List<SchedulerDecision> decisions = new ArrayList<>();
    private final Map<String, Long> freeBytes = new HashMap<>();
    private final Map<String, String> disks = new HashMap<>();
    private double load = 0.95;
    private long finishedTasks;

    @BeforeEach
    void join() {
        EXECUTORS.forEach(id -> tell(new SchedulerEvent.MembershipChanged(new MembershipEvent.Joined(id, id, 8))));
    }

    @Test
    void aNewcomerGetsTheNextPlaceAheadOfABacklog() {
        tell(new SchedulerEvent.QueriesLimited(2));
        IntStream.range(0, 10).forEach(i -> interactive("greedy " + i, OPERATOR, "greedy"));
        interactive("modest", OPERATOR, "modest");
        end("greedy 0");
        assertEquals(List.of("greedy 0", "greedy 1", "modest"), started());
        assertNotEquals(poolOf("greedy 1"), poolOf("modest"));
    }

    @Test
    void anAnalystRunsSoManyAndQueuesSoManyMore() {
        var ann = new UserLimits("ann", 1, 1);
        Stream.of("1", "2", "3").forEach(name -> interactive(name, ann, "ann"));
        assertEquals(List.of("1"), started());
        assertEquals("3", all(RefuseQuery.class).get(0).query());
        end("1");
        assertEquals(List.of("1", "2"), started());
    }

    @Test
    void poolsAreReused() {
        for (int analyst = 0; analyst < 400; analyst++) {
            interactive("of " + analyst, OPERATOR, "analyst " + analyst);
            assertEquals("ad-hoc-0", poolOf("of " + analyst));
            end("of " + analyst);
        }
    }

    @Test
    void aBatchLeavesPlacesForInteractiveQueriesWhosePoolsComeFirst() {
        tell(new SchedulerEvent.QueriesLimited(8));
        batch(terms(100), many(20));
        assertEquals(6, started().size());
        interactive("watchlist", OPERATOR, "x");
        assertTrue(poolOf("watchlist").compareTo(poolOf(started().get(0))) < 0);
    }

    @Test
    void aBatchRunsMoreQueriesWhileCoresIdleAndFewerWhileTheyAreSaturated() {
        batch(new BatchTerms("night", Optional.empty(), OptionalInt.empty()), many(500));
        assertEquals(32, started().size());
        load = 0.5;
        pass(30);
        assertEquals(80, started().size());
        load = 1;
        pass(100);
        started().subList(0, 70).forEach(this::end);
        assertEquals(16, machine.status().runningQueries());
    }

    @Test
    void anAnalystWithManyQueriesWaitsForTheOthersTurns() {
        batch(terms(1), "greedy/a 1", "greedy/a 2", "greedy/a 3", "modest/a 4", "shy/a 5");
        assertEquals(List.of("greedy/a 1", "modest/a 4", "shy/a 5", "greedy/a 2", "greedy/a 3"), runFor(1, 1, 1, 1));
    }

    @Test
    void eachShapeIsTriedOnceAndThenTheLongestGoesFirst() {
        batch(terms(1), "x/quick 1", "x/quick 2", "x/slow 1", "x/slow 2");
        assertEquals(List.of("x/quick 1", "x/slow 1", "x/slow 2", "x/quick 2"), runFor(1, 50, 50));
    }

    @Test
    void aShapeThatIsStillRunningCountsAsAtLeastThatLong() {
        batch(
                terms(2),
                "x/slow 1",
                "x/quick 1",
                "x/quick 2",
                "x/slow 2",
                "x/quick 3",
                "x/quick 4",
                "x/quick 5",
                "x/quick 6");
        end("x/quick 1");
        pass(10);
        end(started().get(2));
        assertTrue(started().contains("x/slow 2"), started()::toString);
    }

    @Test
    void onePlaceInThreeIsKeptForQuickQueries() {
        batch(
                terms(3),
                "x/slow 1",
                "x/quick 1",
                "x/slow 2",
                "x/slow 3",
                "x/slow 4",
                "x/slow 5",
                "x/quick 2",
                "x/quick 3");
        pass(1);
        end("x/quick 1");
        pass(49);
        int before = started().size();
        tell(started().stream().map(SchedulerEvent.QueryEnded::new).toArray(SchedulerEvent[]::new));
        assertEquals(
                1,
                started().stream()
                        .skip(before)
                        .filter(name -> name.contains("quick"))
                        .count());
        assertEquals(before + 3, started().size());
    }

    @Test
    void aQueryThatWouldOutlastTheBatchDoesNotWaitForItsTurn() {
        batch(terms(2), "x/slow 1", "x/slow 2", "y/quick 1", "z/quick 2", "w/quick 3");
        pass(1);
        end("y/quick 1");
        pass(49);
        end("x/slow 1");
        assertEquals(List.of("x/slow 1", "y/quick 1", "z/quick 2", "x/slow 2"), started());
    }

    @Test
    void theFirstOfAShapeThatIsLikelyLongStartsAtOnce() {
        batch(terms(2), "x/a 1", "x/whole 1", "x/whole 2", "y/b 1");
        assertEquals(List.of("x/whole 1", "y/b 1"), started());
    }

    @Test
    void aBatchThatWillMissItsDeadlineTakesTheShortestFirst() {
        var terms = new BatchTerms("night", Optional.of(now.plusSeconds(60)), OptionalInt.of(1));
        batch(terms, "x/quick 1", "x/quick 2", "x/slow 1", "x/slow 2");
        assertEquals(List.of("x/quick 1", "x/slow 1", "x/quick 2", "x/slow 2"), runFor(1, 50, 1));
    }

    @Test
    void aLateBatchGoesBeforeOneThatHasTime() {
        batch(new BatchTerms("easy", Optional.of(now.plusSeconds(9999)), OptionalInt.empty()), many(100));
        String[] urgent = IntStream.range(0, 100).mapToObj(i -> "y/late " + i).toArray(String[]::new);
        batch(new BatchTerms("late", Optional.of(now), OptionalInt.empty()), urgent);
        pass(1);
        started().subList(0, 30).forEach(this::end);
        assertTrue(started().subList(32, 62).stream().allMatch(name -> name.contains("late")));
    }

    @Test
    void progressWeighsQueriesByTheirTime() {
        batch(terms(1), "x/slow 1", "x/quick 1", "x/slow 2");
        assertTrue(machine.fractionDone("night").isEmpty());
        runFor(9, 10);
        assertEquals(19 / 28.0, machine.fractionDone("night").orElseThrow(), 0.04);
    }

    @Test
    void aLoneRoundGetsEverySlotAndOneBesideOthersLeavesAQuarter() {
        assertEquals(new StartRound(1, 32), round(1, "alone", LONG, 0, Map.of()));
        tell(new SchedulerEvent.RoundClosed(1));
        batch(terms(2), many(2));
        assertEquals(new StartRound(2, 24), round(2, "x/a 0", LONG, 0, Map.of()));
    }

    @Test
    void aBatchsLongRoundsTakeTurnsWhileBriefAndInteractiveOnesPass() {
        batch(terms(4), many(4));
        round(1, "x/a 0", LONG, 0, Map.of());
        assertNull(round(2, "x/a 1", LONG, 0, Map.of()));
        assertNull(round(3, "x/a 2", 2 * LONG, 0, Map.of()));
        assertInstanceOf(StartRound.class, round(4, "x/a 3", 1e6, 0, Map.of()));
        assertInstanceOf(StartRound.class, round(5, "interactive", LONG, 0, Map.of()));
        tell(new SchedulerEvent.RoundClosed(5), new SchedulerEvent.RoundAdvanced(1, 10));
        assertEquals(new StartRound(3, 14), answerTo(3));
        assertNull(answerTo(2));
    }

    @Test
    void aRoundWaitsUntilItsCellsFit() {
        round(1, "first", 1, 60, Map.of());
        assertNull(round(2, "second", 1, 60, Map.of()));
        tell(new SchedulerEvent.RoundAdvanced(1, 2));
        assertInstanceOf(StartRound.class, answerTo(2));
    }

    @Test
    void aQueryNeverWaitsForItself() {
        batch(terms(2), many(2));
        round(1, "x/a 0", LONG, 100, Map.of());
        assertNull(round(2, "x/a 1", 2 * LONG, 100, Map.of()));
        assertInstanceOf(StartRound.class, round(3, "x/a 0", LONG, 100, Map.of()));
    }

    @Test
    void noRoundWaitsWhileTheClusterIdles() {
        round(1, "read slowly", 1, 100, Map.of());
        assertNull(round(2, "second", 1, 100, Map.of()));
        load = 0;
        pass(3);
        assertInstanceOf(StartRound.class, answerTo(2));
    }

    @Test
    void aRoundWaitsForOneCrowdedDiskThoughTheOthersHaveRoom() {
        round(1, "first", 1, 0, Map.of("a", 60L));
        assertNull(round(2, "second", 1, 0, Map.of("a", 60L, "b", 10L)));
        tell(new SchedulerEvent.RoundClosed(1));
        pass(1);
        assertInstanceOf(StartRound.class, answerTo(2));
    }

    /** Tiles that are written while the disks are measured are counted twice, as promised and as found. */
    @Test
    void aMeasurementThatSeesPromisedTilesRefusesNoRoundThatCanWait() {
        var account = new ScratchAccount();
        account.reserve(1, "first", Map.of("a", 80L));
        account.measurementBegins();
        account.mapped(1, Map.of("a", 80L), Map.of());
        account.measured(List.of(new ClusterReading.OfExecutor("a", load, load, 100, "a", 20)));
        assertEquals(ScratchAccount.Verdict.FITS_LATER, account.judge(Map.of("a", 30L), Set.of()));
    }

    @Test
    void oneFullDiskRefusesNoQuery() {
        freeBytes.put("a", 0L);
        assertInstanceOf(StartRound.class, round(1, "query", 1, 0, Map.of("a", 30L, "b", 30L, "c", 30L)));
    }

    @Test
    void executorsOnOneDiskShareItAndOnlyAnExactSizeIsRefused() {
        EXECUTORS.forEach(id -> disks.put(id, "the only one"));
        var needed = Map.of("a", 60L, "b", 60L);
        tell(
                new SchedulerEvent.RoundOpened(1, "query"),
                new SchedulerEvent.RoundRequested(1, new RoundDemand(1, 1, 1, 0, needed, true)));
        assertEquals(new CountTiles(1), answerTo(1));
        assertInstanceOf(RefuseRound.class, round(2, "query", 1, 0, needed));
    }

    @Test
    void ofTwoQueriesThatWaitForEachOthersFilesOneIsRefused() {
        EXECUTORS.forEach(id -> disks.put(id, "the only one"));
        round(1, "first", 1, 0, Map.of("a", 40L));
        round(2, "second", 1, 0, Map.of("a", 40L));
        assertNull(round(3, "first", 1, 0, Map.of("a", 40L)));
        round(4, "second", 1, 0, Map.of("a", 40L));
        assertEquals(1, all(RefuseRound.class).size());
    }

    @Test
    void aRunawayIsNamedAndHeldToItsShareUntilItIsAlone() {
        batch(terms(5), "x/a 0", "y/a 1", "z/a 2", "w/a 3", "v/a 4");
        round(1, "x/a 0", LONG, 0, Map.of());
        pass(1);
        end("v/a 4");
        List.of("y/a 1", "z/a 2", "w/a 3").forEach(query -> round(query.charAt(0), query, LONG, 0, Map.of()));
        pass(61);
        assertEquals(List.of(new NameRunaway("x/a 0")), all(NameRunaway.class), "the others only waited");
        assertEquals(new SlotAllowance(false, 6), allowanceOf(1));
        Stream.of('y', 'z', 'w').forEach(round -> tell(new SchedulerEvent.RoundClosed(round)));
        List.of("y/a 1", "z/a 2", "w/a 3").forEach(this::end);
        assertEquals(SlotAllowance.ALONE, allowanceOf(1));
    }

    @Test
    void aLivelockIsAStallThoughTheCoresAreBusy() {
        interactive("spinning", OPERATOR, "x");
        for (int minute = 0; minute < 5; minute++) {
            finishedTasks++;
            pass(60);
        }
        assertFalse(machine.status().isStalled());
        pass(600);
        assertTrue(machine.status().isStalled());
        assertEquals(1, all(Stalled.class).size());
        assertTrue(all(Stalled.class).get(0).state().contains("spinning"));
    }

    private static BatchTerms terms(int parallel) {
        return new BatchTerms("night", Optional.empty(), OptionalInt.of(parallel));
    }

    private static String[] many(int count) {
        return IntStream.range(0, count).mapToObj(i -> "x/a " + i).toArray(String[]::new);
    }

    /** Each name is "analyst/shape constant". */
    private void batch(BatchTerms terms, String... names) {
        tell(Stream.of(names)
                .map(name -> new SchedulerEvent.QuerySubmitted(
                        name,
                        new QueryDemand(
                                name,
                                OPERATOR,
                                name.split("/")[0],
                                Optional.of(terms),
                                name.split("[/ ]")[1],
                                name.contains("whole"))))
                .toArray(SchedulerEvent[]::new));
    }

    private void interactive(String name, UserLimits user, String analyst) {
        tell(new SchedulerEvent.QuerySubmitted(name, QueryDemand.interactive(name, user, analyst)));
    }

    private void end(String query) {
        tell(new SchedulerEvent.QueryEnded(query));
    }

    /** Ends the latest query after each of these times, and returns all that have started. */
    private List<String> runFor(int... seconds) {
        for (int each : seconds) {
            pass(each);
            end(started().get(started().size() - 1));
        }
        return started();
    }

    /** Asks for 32 tasks and four cells. Returns the answer, or null if the round waits. */
    private SchedulerDecision round(
            long id, String query, double workNanos, long cellBytes, Map<String, Long> scratch) {
        tell(
                new SchedulerEvent.RoundOpened(id, query),
                new SchedulerEvent.RoundRequested(id, new RoundDemand(32, workNanos, 4, cellBytes, scratch, false)));
        return answerTo(id);
    }

    private SchedulerDecision answerTo(long round) {
        return decisions.stream()
                .filter(decision -> decision instanceof StartRound start && start.round() == round
                        || decision instanceof RefuseRound refusal && refusal.round() == round
                        || decision instanceof CountTiles count && count.round() == round)
                .findFirst()
                .orElse(null);
    }

    private SlotAllowance allowanceOf(long round) {
        return all(AllowanceChanged.class).stream()
                .filter(changed -> changed.round() == round)
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .allowance();
    }

    private List<String> started() {
        return all(StartQuery.class).stream().map(StartQuery::query).toList();
    }

    private String poolOf(String query) {
        return all(StartQuery.class).get(started().indexOf(query)).pool();
    }

    private <T> List<T> all(Class<T> kind) {
        return decisions.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            now = now.plusSeconds(1);
            tell();
        }
    }

    /** A measurement is answered at once. */
    private void tell(SchedulerEvent... events) {
        List<SchedulerDecision> decided = machine.step(List.of(events));
        decisions.addAll(decided);
        if (decided.contains(new SchedulerDecision.Measure())) {
            var executors = EXECUTORS.stream()
                    .map(id -> new ClusterReading.OfExecutor(
                            id, load, load, 100, disks.getOrDefault(id, id), freeBytes.getOrDefault(id, 100L)))
                    .toList();
            tell(new SchedulerEvent.Measured(new ClusterReading(executors, 0, (int) (32 * load), finishedTasks)));
        }
    }
}
