package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.SimulatedQuery.Outcome;
import hypercube.core.schedule.SimulatedQuery.Round;
import hypercube.core.tile.WordHash;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * A whole night under the real {@link SchedulerStateMachine}, on a simulated clock: a batch, analysts beside it, and
 * faults. All of it follows from the seed.
 */
final class SimulatedNight {
    /** Time counts at the cluster's pace. So a straggler excuses the work that it cannot do, and no waiting for it. */
    private static final long HANG_MILLIS = 24 * 3_600_000;

    /** Slow readers, full disks and retries account for some minutes without a task. */
    private static final long LONGEST_IDLE_MILLIS = 15 * 60_000;

    private static final int TICK_MILLIS = 500;
    private static final int MOST_RUNS = 6;

    final int machines;
    final Random random;
    final SimulatedClock clock = new SimulatedClock();
    final SimulatedCluster cluster;

    /** Whether no machine fails and no other program fills a disk. */
    final boolean isCalm;

    /** The kinds of things that have happened, so that a test can show that it has met them. */
    final Set<String> seen = new TreeSet<>();

    /** A defect may be planted between the scheduler and its host. It returns null for an event that is to be lost. */
    UnaryOperator<SchedulerEvent> defect = UnaryOperator.identity();

    private final int size;
    private final SchedulerStateMachine machine = new SchedulerStateMachine(clock);
    private final SchedulerBounds bounds;
    private final List<SchedulerEvent> inbox = new ArrayList<>();
    private final Map<String, SimulatedQuery> queries = new LinkedHashMap<>();
    private final Map<Long, Round> rounds = new LinkedHashMap<>();
    private long roundSerials;
    private int unanswered;
    private long countedMillis;
    private long busyMillis;

    SimulatedNight(long seed, int machines, int cores, int size) {
        this.machines = machines;
        this.size = size;
        this.random = new Random(WordHash.route(seed));
        this.cluster = new SimulatedCluster(cores, clock, random);
        this.isCalm = random.nextInt(4) == 0;
        this.bounds = new SchedulerBounds(
                List.of(2, 16, 64, 256, 1000).get(random.nextInt(5)), cluster, rounds.values(), clock);
    }

    /** Returns when the last query ended. */
    long run() {
        tell(new SchedulerEvent.QueriesLimited(bounds.mostQueries, bounds.mostQueries));
        for (int count = 0; count < machines; count++) {
            cluster.join();
        }
        long expectedMillis = 20_000 + 200L * size;
        submitBatch("night", size, expectedMillis);
        if (random.nextInt(4) == 0) {
            submitBatch("other", 1 + size / 10, expectedMillis);
        }
        for (int count = random.nextInt(30); count > 0; count--) {
            var user = new UserLimits("analyst " + random.nextInt(3), 2, 2);
            var demand = QueryDemand.interactive("ad hoc " + count, user, user.name());
            unanswered++;
            clock.after(random.nextLong(expectedMillis), () -> submit(new SimulatedQuery(this, demand, drawWork(), 1)));
        }
        for (int count = random.nextInt(8); count > 0; count--) {
            clock.after(random.nextLong(expectedMillis), isCalm ? this::cancel : this::strike);
        }
        tick();
        while (unanswered > 0 || !rounds.isEmpty() || !inbox.isEmpty()) {
            clock.runNext();
        }
        assertEquals(new SchedulerStatus(0, 0, 0, false), machine.status(), "what the scheduler still holds");
        assertTrue(cluster.isEmpty(), "a slot or a file is left");
        return clock.millis();
    }

    void tell(SchedulerEvent event) {
        if (inbox.isEmpty()) {
            clock.after(0, this::step);
        }
        inbox.add(event);
    }

    long nextRound(Round round) {
        rounds.put(++roundSerials, round);
        return roundSerials;
    }

    void closed(Round round) {
        rounds.remove(round.id);
        tell(new SchedulerEvent.RoundClosed(round.id));
    }

    /** As in a real night, a query that a fault has failed runs again, a few times. */
    void ended(SimulatedQuery query, Outcome outcome) {
        seen.add(outcome.name());
        queries.remove(query.id);
        bounds.ended(query);
        cluster.forget(query.id);
        tell(new SchedulerEvent.QueryEnded(query.id));
        assertTrue(!isCalm || outcome != Outcome.EXHAUSTED, "the retry budget is spent without a fault");
        if ((outcome == Outcome.EXHAUSTED || outcome == Outcome.REFUSED) && query.run < MOST_RUNS) {
            clock.after(5000, () -> submit(new SimulatedQuery(this, query.demand, query.work, query.run + 1)));
        } else {
            unanswered--;
        }
    }

    private void submitBatch(String name, int count, long expectedMillis) {
        var terms = new BatchTerms(
                name,
                Optional.of(clock.instant().plusMillis(random.nextLong(10 * expectedMillis))),
                random.nextInt(8) == 0 ? OptionalInt.of(4 + random.nextInt(30)) : OptionalInt.empty());
        var user = random.nextInt(8) == 0 ? new UserLimits(name, 8, 0) : UserLimits.none(name);
        var shapes = new ArrayList<SimulatedQuery.Work>();
        while (shapes.size() <= count / 4) {
            shapes.add(drawWork());
        }
        for (int number = 0; number < count; number++) {
            int shape = random.nextInt(shapes.size());
            var demand = new QueryDemand(
                    name + number,
                    user,
                    "analyst " + random.nextInt(1 + count / 5),
                    Optional.of(terms),
                    "" + shape,
                    shapes.get(shape).taskMillis());
            unanswered++;
            submit(new SimulatedQuery(this, demand, shapes.get(shape), 1));
        }
    }

    /** Most queries end in one task. In a night of any size a few dozen have rounds, of which some misbehave. */
    private SimulatedQuery.Work drawWork() {
        long passMillis = 50 + random.nextInt(2000);
        if (random.nextInt(size + 60) >= 25) {
            return new SimulatedQuery.Work(passMillis, 10 + random.nextInt(1500), 0, 1, 0, 0, 0);
        }
        return new SimulatedQuery.Work(
                passMillis,
                List.of(100, 2000, 20_000).get(random.nextInt(3)),
                random.nextInt(4) == 0 ? 2 : 1,
                random.nextInt(12) == 0 ? 30 : 1,
                random.nextInt(12) == 0 ? 200_000 : 0,
                List.of(0.001, 0.3, 1.0).get(random.nextInt(3)),
                List.of(0.001, 0.01, 0.1, 0.3, 0.4, 0.6, 2.0).get(random.nextInt(7)));
    }

    private void submit(SimulatedQuery query) {
        queries.put(query.id, query);
        bounds.submitted(query);
        tell(new SchedulerEvent.QuerySubmitted(query.id, query.demand));
    }

    private void cancel() {
        queries.values().stream()
                .filter(query -> query.hasStarted || random.nextInt(100) == 0)
                .reduce((one, other) -> other.work.rounds() > one.work.rounds() ? other : one)
                .ifPresent(query -> query.end(Outcome.CANCELLED));
    }

    private void strike() {
        SimulatedCluster.Executor victim = cluster.any();
        switch (random.nextInt(4)) {
            case 0 -> cancel();
            case 1 -> victim.slowness = random.nextBoolean() ? 3 : 20;
            case 2 -> fillDisks(random.nextBoolean() ? List.of(victim) : List.copyOf(cluster.members.values()));
            default -> kill(victim);
        }
    }

    private void fillDisks(List<SimulatedCluster.Executor> victims) {
        seen.add("full disk");
        victims.forEach(victim -> victim.foreignBytes = SimulatedCluster.DISK_BYTES);
        clock.after(random.nextInt(60_000), () -> victims.forEach(victim -> victim.foreignBytes = 0));
    }

    /** The machine is given up after some seconds, and comes back later with a new executor. */
    private void kill(SimulatedCluster.Executor victim) {
        if (victim.isSilent
                || cluster.members.values().stream()
                                .filter(one -> !one.isSilent)
                                .count()
                        == 1) {
            return;
        }
        seen.add("loss");
        victim.isSilent = true;
        clock.after(random.nextInt(12_000), () -> {
            cluster.giveUp(victim);
            clock.after(random.nextInt(120_000), cluster::join);
        });
    }

    private void tick() {
        countedMillis += Math.round(TICK_MILLIS * cluster.pace());
        busyMillis = cluster.runsATask() ? clock.millis() : busyMillis;
        assertTrue(
                countedMillis < HANG_MILLIS && clock.millis() - busyMillis < LONGEST_IDLE_MILLIS,
                () -> "the night hangs: " + machine.describe());
        step();
        clock.after(TICK_MILLIS, this::tick);
    }

    private void step() {
        List<SchedulerEvent> events = List.copyOf(inbox);
        inbox.clear();
        bounds.told(events);
        List<SchedulerDecision> decisions = machine.step(
                events.stream().map(defect).filter(event -> event != null).toList());
        bounds.decided(decisions);
        decisions.forEach(this::carryOut);
        if (inbox.isEmpty()) {
            bounds.assertNoInteractiveQueryWaitsNeedlessly();
        }
    }

    private void carryOut(SchedulerDecision decision) {
        seen.add(decision.getClass().getSimpleName());
        if (decision instanceof SchedulerDecision.Measure) {
            measure();
        } else if (decision instanceof SchedulerDecision.StartQuery start) {
            bounds.started(queries.get(start.query()));
            queries.get(start.query()).start();
        } else if (decision instanceof SchedulerDecision.RefuseQuery refusal) {
            queries.get(refusal.query()).end(Outcome.REFUSED);
        } else if (decision instanceof SchedulerDecision.StartRound start) {
            bounds.started(rounds.get(start.round()));
            rounds.get(start.round()).start();
        } else if (decision instanceof SchedulerDecision.CountTiles count) {
            Round round = rounds.get(count.round());
            round.query().later(200, () -> round.request(false));
        } else if (decision instanceof SchedulerDecision.RefuseRound refusal) {
            SimulatedQuery query = rounds.get(refusal.round()).query();
            boolean hasWaitedItsTime = query.demand.batch().isEmpty()
                    && clock.millis() - rounds.get(refusal.round()).requestedMillis > 10 * 60_000;
            assertTrue(
                    !isCalm
                            || hasWaitedItsTime
                            || query.work.rounds() > 1
                            || query.work.scratch() > 0.3
                            || bounds.someQueryHoldsAndWaits(),
                    "a round is refused that only had to wait");
            query.end(Outcome.REFUSED);
        } else if (decision instanceof SchedulerDecision.HoldToShares hold) {
            cluster.hold(hold.coresByQuery());
        }
    }

    /** The reading is taken some time after it was asked for, and arrives later still. */
    private void measure() {
        clock.after(random.nextInt(100), () -> {
            ClusterReading reading = cluster.measure(bounds.queriesInPasses());
            clock.after(random.nextInt(900), () -> tell(new SchedulerEvent.Measured(reading)));
        });
    }
}
