package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.SchedulerDecision.CountTiles;
import hypercube.core.schedule.SchedulerDecision.HoldToShares;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    private double driverLoad;
    private final Map<String, Integer> tasks = new HashMap<>(Map.of("", 32));
    private int cores = 32;
    private long finishedTasks;

    @Test
    void aNewcomerGetsTheNextPlaceAheadOfABacklog() {
        tell(new SchedulerEvent.QueriesLimited(2, 2));
        IntStream.range(0, 10).forEach(i -> interactive("greedy " + i, OPERATOR, "greedy"));
        interactive("modest", OPERATOR, "modest");
        end("greedy 0");
        assertEquals(List.of("greedy 0", "greedy 1", "modest"), started());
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
    void aPauseLetsRunningQueriesEndAndHoldsTheRest() {
        interactive("running", OPERATOR, "a");
        tell(new SchedulerEvent.Paused(true));
        interactive("held", OPERATOR, "b");
        end("running");
        assertEquals(new SchedulerStatus(0, 1, 0, false), machine.status());
        tell(new SchedulerEvent.Paused(false));
        assertEquals(List.of("running", "held"), started());
    }

    @Test
    void aBatchLeavesPlacesForInteractiveQueries() {
        tell(new SchedulerEvent.QueriesLimited(8, 8));
        batch(terms(100), many(20));
        assertEquals(6, started().size());
        interactive("watchlist", OPERATOR, "x");
        assertEquals("watchlist", started().get(6));
    }

    @Test
    void aCrowdThatNeverEndsLeavesPlacesForABatch() {
        tell(new SchedulerEvent.QueriesLimited(8, 8));
        crowd(20);
        assertEquals(6, started().size());
        batch(terms(100), many(20));
        assertEquals(List.of("x/a 0", "x/a 1"), started().subList(6, started().size()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 8, 64})
    void aCrowdAndABatchShareThePlacesEqually(int places) {
        tell(new SchedulerEvent.QueriesLimited(places, places));
        crowd(400);
        batch(terms(100), many(400));
        IntStream.range(0, 100 + 2 * places).forEach(oldest -> end(started().get(oldest)));
        List<String> latest =
                started().subList(started().size() - 100, started().size());
        assertEquals(50, latest.stream().filter(name -> name.startsWith("x/")).count(), 4);
    }

    @Test
    void largeInteractiveRoundsAndABatchsTakeTurnsAtTheMemory() {
        batch(terms(2), many(2));
        round(1, "first", 1, 60, Map.of());
        round(3, "x/a 1", 1, 60, Map.of());
        for (int id = 4; id < 10; id++) {
            assertNull(round(id, "crowd " + id, 1, 30, Map.of()), "it would take what the batch waits for");
        }
        tell(new SchedulerEvent.RoundFinished(1));
        assertInstanceOf(StartRound.class, answerTo(3));
    }

    @Test
    void aBatchRunsMoreQueriesWhileCoresIdleAndFewerWhileTheyAreSaturated() {
        batch(new BatchTerms("night", Optional.empty(), OptionalInt.empty()), many(500));
        assertEquals(34, started().size());
        load = 0.5;
        pass(30);
        assertEquals(72, started().size());
        load = 1;
        pass(100);
        started().subList(0, 60).forEach(this::end);
        assertEquals(34, machine.status().runningQueries());
    }

    @Test
    void theQueriesInFlightFollowTheClustersSize() {
        cores = 2000;
        load = 0.3;
        tell(new SchedulerEvent.QueriesLimited(64, 1000));
        batch(new BatchTerms("night", Optional.empty(), OptionalInt.empty()), many(2000));
        assertEquals(157, started().size());
        pass(10);
        assertEquals(294, started().size());
    }

    @Test
    void aBatchRunsNoMoreQueriesWhileTheDriverIsSaturatedAlthoughCoresIdle() {
        cores = 2000;
        load = 0.05;
        driverLoad = 0.95;
        tell(new SchedulerEvent.QueriesLimited(64, 1000));
        batch(new BatchTerms("night", Optional.empty(), OptionalInt.empty()), many(2000));
        pass(10);
        assertEquals(157, started().size());
        driverLoad = 0.5;
        pass(10);
        assertEquals(294, started().size());
    }

    @Test
    void aFewQueriesThatArePastTheirReductionsLeaveTheirPlacesToOthers() {
        batch(new BatchTerms("night", Optional.empty(), OptionalInt.empty()), many(500));
        List<String> window = List.copyOf(started());
        tell(new SchedulerEvent.QueryReduced(window.get(0), true));
        assertEquals(window.size() + 1, started().size());
        tell(new SchedulerEvent.QueryReduced(window.get(0), false));
        end(window.get(1));
        assertEquals(window.size() + 1, started().size());
        window.forEach(query -> tell(new SchedulerEvent.QueryReduced(query, true)));
        assertEquals(window.size() + cores / 10, machine.status().runningQueries());
    }

    @Test
    void anOutsizedQueryWaitsNeitherForAPlaceNorForItsAnalystsTurn() {
        var terms = new BatchTerms("night", Optional.empty(), OptionalInt.empty());
        batch(terms, many(100));
        int window = started().size();
        batch(terms, "y/heavy 1");
        for (int number = 0; number < 5; number++) {
            var demand = new QueryDemand("ring", OPERATOR, "x", Optional.of(terms), "ring", 1e6 + number);
            tell(new SchedulerEvent.QuerySubmitted("ring " + number, demand));
        }
        assertEquals(
                List.of("ring 0", "ring 1", "ring 2"),
                started().subList(window, started().size()));
        end("x/a 0");
        assertEquals(List.of("ring 4"), started().subList(window + 3, started().size()));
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
    void aQueryThatWouldOutlastTheBatchDoesNotWaitForItsTurn() {
        batch(terms(2), "x/slow 1", "x/slow 2", "y/quick 1", "z/quick 2", "w/quick 3");
        pass(1);
        end("y/quick 1");
        pass(49);
        end("x/slow 1");
        assertEquals(List.of("x/slow 1", "y/quick 1", "z/quick 2", "x/slow 2"), started());
    }

    @Test
    void untilShapesHaveRunTheHeaviestGoesFirstAndTheLightestTakesTheExpressLine() {
        batch(terms(3), "v/a 1", "w/b 1", "x/c 1", "y/heavy 1", "z/light 1");
        assertEquals(List.of("z/light 1", "y/heavy 1", "v/a 1"), started());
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
        int before = started().size();
        started().subList(0, 30).forEach(this::end);
        assertTrue(started().subList(before, before + 25).stream().allMatch(name -> name.contains("late")));
    }

    @Test
    void aBatchsLongRoundsTakeTurnsWhileBriefAndInteractiveOnesPass() {
        batch(terms(5), many(5));
        round(1, "x/a 0", LONG, 0, Map.of());
        assertInstanceOf(StartRound.class, round(6, "x/a 4", LONG, 0, Map.of()), "it maps while the first joins");
        assertNull(round(2, "x/a 1", LONG, 0, Map.of()));
        assertNull(round(3, "x/a 2", 2 * LONG, 0, Map.of()));
        assertInstanceOf(StartRound.class, round(4, "x/a 3", 1e6, 0, Map.of()));
        assertInstanceOf(StartRound.class, round(5, "interactive", LONG, 0, Map.of()));
        tell(new SchedulerEvent.RoundFinished(1));
        assertEquals(new StartRound(3), answerTo(3));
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
        tasks.clear();
        pass(6);
        assertInstanceOf(StartRound.class, answerTo(2));
    }

    @Test
    void noRoundWaitsForAJoinThatNobodyReads() {
        round(1, "unread", 1, 100, Map.of());
        tell(new SchedulerEvent.RoundMapped(1, Map.of(), Map.of()));
        assertNull(round(2, "second", 1, 100, Map.of()));
        pass(6);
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
        account.measured(List.of(new ClusterReading.OfExecutor("a", load, 100, "a", 20)));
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
                new SchedulerEvent.RoundRequested(1, new RoundDemand(1, 1, 1, 0, needed, true, false)));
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
    void aRunawayIsHeldToItsShareUntilItIsAloneAndThenNamed() {
        batch(terms(4), "x/a 0", "y/a 1", "z/a 2", "w/a 3");
        round(1, "x/a 0", LONG, 100, Map.of());
        assertNull(round(2, "y/a 1", LONG, 100, Map.of()));
        tasks.clear();
        tasks.put("x/a 0", 32);
        pass(2);
        assertEquals(List.of(), all(HoldToShares.class), "it has some credit");
        pass(2);
        assertEquals(Map.of("x/a 0", 8.0), shares());
        assertInstanceOf(StartRound.class, answerTo(2), "nobody waits for its memory");
        assertEquals(List.of(), all(NameRunaway.class));
        pass(30);
        assertEquals(List.of(new NameRunaway("x/a 0")), all(NameRunaway.class));
        List.of("y/a 1", "z/a 2", "w/a 3").forEach(this::end);
        pass(1);
        assertEquals(Map.of(), shares());
    }

    @Test
    void runawaysTakeNoPlacesAndLittleOfTheClusterFromFourHundredAnalysts() {
        batch(
                new BatchTerms("night", Optional.empty(), OptionalInt.empty()),
                IntStream.range(0, 400).mapToObj(i -> i + "/a 1").toArray(String[]::new));
        int places = started().size();
        tasks.clear();
        started().subList(0, 5).forEach(query -> tasks.put(query, 6));
        pass(15);
        assertEquals(List.of(1.0, 1.0, 1.0, 1.0, 1.0), List.copyOf(shares().values()), "a long query keeps a core");
        assertEquals(places + 5, started().size());
        pass(31);
        assertEquals(2, shares().values().stream().mapToDouble(share -> share).sum(), 1e-9);
    }

    @Test
    void noQueryIsHeldForTakingWhatTheOthersOfItsBatchTake() {
        batch(terms(1), "x/a 0", "y/a 1", "z/a 2");
        tasks.putAll(Map.of("x/a 0", 32, "y/a 1", 32));
        runFor(20);
        pass(25);
        assertEquals(Map.of(), shares());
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
                                name.contains("heavy") ? 100 : name.contains("light") ? 1 : 50)))
                .toArray(SchedulerEvent[]::new));
    }

    private void interactive(String name, UserLimits user, String analyst) {
        tell(new SchedulerEvent.QuerySubmitted(name, QueryDemand.interactive(name, user, analyst)));
    }

    private void crowd(int analysts) {
        IntStream.range(0, analysts).forEach(i -> interactive("crowd " + i, OPERATOR, "analyst " + i));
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
                new SchedulerEvent.RoundRequested(
                        id, new RoundDemand(32, workNanos, 4, cellBytes, scratch, false, query.contains("/"))));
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

    private Map<String, Double> shares() {
        return all(HoldToShares.class).stream()
                .reduce((earlier, later) -> later)
                .map(HoldToShares::coresByQuery)
                .orElse(Map.of());
    }

    private List<String> started() {
        return all(StartQuery.class).stream().map(StartQuery::query).toList();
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
                            id, load, 100, disks.getOrDefault(id, id), freeBytes.getOrDefault(id, 100L)))
                    .toList();
            tell(new SchedulerEvent.Measured(
                    new ClusterReading(executors, 4, cores, driverLoad, Map.copyOf(tasks), finishedTasks)));
        }
    }
}
