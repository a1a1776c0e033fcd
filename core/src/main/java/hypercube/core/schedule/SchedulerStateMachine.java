package hypercube.core.schedule;

import hypercube.core.schedule.ScheduledRound.State;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All of the scheduler's state and logic: events go in, and decisions come out. It has no thread and no lock, and knows
 * the time only from its clock, so a simulation can drive it just as the {@link Scheduler} does.
 */
final class SchedulerStateMachine {
    static final long STALL_MILLIS = 120_000;

    private static final long MEASURE_EVERY_MILLIS = 500;
    private static final long FRESH_MILLIS = 2500;

    private final InstantSource clock;
    private final ScratchAccount scratch = new ScratchAccount();
    private final QueryQueue queries = new QueryQueue();
    private final FairShares shares = new FairShares(queries);
    private final RoundQueue rounds = new RoundQueue(queries, scratch);
    private final List<SchedulerDecision> decisions = new ArrayList<>();
    private ClusterReading reading = ClusterReading.NONE;
    private long measuredMillis = Long.MIN_VALUE / 2;
    private boolean isMeasuring;
    private boolean isReadingOutdated;
    private long nowMillis;
    private long progressMillis;
    private boolean isStalled;

    SchedulerStateMachine(InstantSource clock) {
        this.clock = clock;
        this.nowMillis = clock.millis();
    }

    /** Unless it is idle, this must be called several times a second, with no events if there are none. */
    List<SchedulerDecision> step(List<SchedulerEvent> events) {
        advanceClock();
        long earlierMillis = measuredMillis;
        events.forEach(this::apply);
        boolean justMeasured = events.stream().anyMatch(SchedulerEvent.Measured.class::isInstance);
        if (justMeasured) {
            shares.measured(reading, Math.min(nowMillis - earlierMillis, FRESH_MILLIS), nowMillis, decisions::add);
            queries.measured(reading);
        }
        queries.startWhatFits(nowMillis, decisions::add);
        if (!isReadingOutdated && nowMillis - measuredMillis <= FRESH_MILLIS) {
            rounds.startWhatFits(reading, nowMillis, justMeasured, decisions::add);
        }
        if (!isMeasuring && !status().isIdle() && (isReadingOutdated || nowMillis - measuredMillis >= pauseMillis())) {
            isMeasuring = true;
            scratch.measurementBegins();
            decisions.add(new SchedulerDecision.Measure());
        }
        if (!isStalled && nowMillis - progressMillis > STALL_MILLIS) {
            isStalled = true;
            decisions.add(new SchedulerDecision.Stalled(describe()));
        }
        List<SchedulerDecision> decided = List.copyOf(decisions);
        decisions.clear();
        return decided;
    }

    SchedulerStatus status() {
        int running = queries.running().size();
        return new SchedulerStatus(
                running, queries.size() - running, (int) rounds.unfinished().count(), isStalled);
    }

    OptionalDouble fractionDone(String batch) {
        return queries.batch(batch).map(BatchQueue::fractionDone).orElse(OptionalDouble.empty());
    }

    String describe() {
        String summary = "%d executors with %d cores, of which %.0f%% are busy and %d run a task; %d queries wait"
                .formatted(
                        reading.machines(),
                        reading.cores(),
                        100 * reading.load(),
                        reading.runningTasks(),
                        status().waitingQueries());
        return Stream.of(
                        Stream.of(summary),
                        queries.running().stream().map(query -> query.id + ": " + query),
                        rounds.unfinished().map(Object::toString))
                .flatMap(lines -> lines)
                .collect(Collectors.joining("\n"));
    }

    /** A measurement costs the driver a message for each executor, so a large cluster is measured less often. */
    private long pauseMillis() {
        return Math.min(MEASURE_EVERY_MILLIS + reading.machines(), FRESH_MILLIS / 2);
    }

    private void apply(SchedulerEvent event) {
        if (event instanceof SchedulerEvent.Measured measured) {
            measured(measured.reading());
        } else if (event instanceof SchedulerEvent.QueriesLimited limited) {
            queries.limit(limited.least(), limited.most());
        } else if (event instanceof SchedulerEvent.Paused paused) {
            queries.pause(paused.isPaused());
        } else if (event instanceof SchedulerEvent.QuerySubmitted submitted) {
            queries.submit(new ScheduledQuery(submitted.query(), submitted.demand()), nowMillis, decisions::add);
        } else if (event instanceof SchedulerEvent.QueryReduced reduced) {
            queries.find(reduced.query()).ifPresent(query -> query.isReduced = reduced.hasEnded());
        } else if (event instanceof SchedulerEvent.QueryEnded ended) {
            queries.end(ended.query());
            madeProgress();
        } else if (event instanceof SchedulerEvent.RoundOpened opened) {
            rounds.open(opened.round(), opened.query());
        } else if (event instanceof SchedulerEvent.RoundRequested requested) {
            rounds.find(requested.round()).ifPresent(round -> requested(round, requested.demand()));
        } else if (event instanceof SchedulerEvent.RoundMapped mapped) {
            rounds.find(mapped.round()).filter(ScheduledRound::hasGrant).ifPresent(round -> {
                round.enter(State.MAPPED, nowMillis);
                scratch.mapped(round.id, mapped.written(), mapped.unwritten());
            });
            madeProgress();
        } else if (event instanceof SchedulerEvent.RoundAdvanced advanced) {
            rounds.find(advanced.round()).filter(ScheduledRound::hasGrant).ifPresent(round -> {
                round.openTasks = advanced.openTasks();
                round.state = State.JOINING;
            });
        } else if (event instanceof SchedulerEvent.RoundFinished finished) {
            rounds.find(finished.round()).ifPresent(round -> round.enter(State.FINISHED, nowMillis));
            madeProgress();
        } else if (event instanceof SchedulerEvent.RoundClosed closed) {
            rounds.close(closed.round());
        }
    }

    /** A round that had to count its tiles is near the disks' limit, and one may write where nobody has measured. */
    private void requested(ScheduledRound round, RoundDemand demand) {
        scratch.deleted(round.id);
        round.demand = demand;
        round.openTasks = demand.tasks();
        round.enter(State.WAITING, nowMillis);
        isReadingOutdated |= !demand.isForecast()
                || demand.scratchBytes().size() > reading.executors().size();
    }

    private void measured(ClusterReading latest) {
        if (latest.finishedTasks() > reading.finishedTasks()) {
            madeProgress();
        }
        reading = latest;
        measuredMillis = nowMillis;
        isMeasuring = false;
        isReadingOutdated = false;
        scratch.measured(latest.executors());
    }

    /** Only finished work counts. Busy cores, messages and tasks that are started again are what a livelock has too. */
    private void madeProgress() {
        progressMillis = nowMillis;
        isStalled = false;
    }

    private void advanceClock() {
        long elapsed = clock.millis() - nowMillis;
        nowMillis += elapsed;
        if (status().isIdle()) {
            madeProgress();
        }
        Set<String> waiting = rounds.waitingQueries();
        queries.running().forEach(query -> query.ranMillis += waiting.contains(query.id) ? 0 : elapsed);
    }
}
