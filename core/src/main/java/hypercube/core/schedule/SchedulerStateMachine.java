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

    /** A runaway has run for this long, and for so many times the mean of its batch. */
    static final long RUNAWAY_MILLIS = 60_000;

    private static final int RUNAWAY_TIMES_THE_MEAN = 20;

    private final InstantSource clock;
    private final ClusterResources cluster = new ClusterResources();
    private final ScratchAccount scratch = new ScratchAccount();
    private final QueryQueue queries = new QueryQueue();
    private final RoundQueue rounds = new RoundQueue(cluster, queries, scratch);
    private final List<SchedulerDecision> decisions = new ArrayList<>();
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
        events.forEach(this::apply);
        boolean justMeasured = events.stream().anyMatch(SchedulerEvent.Measured.class::isInstance);
        queries.startWhatFits(cluster.cores(), nowMillis, decisions::add);
        rounds.startWhatFits(nowMillis, justMeasured, decisions::add);
        rounds.reviewAllowances(decisions::add);
        if (!status().isIdle() && cluster.beginMeasuring(nowMillis)) {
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
                        cluster.executors(),
                        cluster.cores(),
                        100 * cluster.reading().ownLoad(),
                        cluster.reading().runningTasks(),
                        status().waitingQueries());
        return Stream.of(
                        Stream.of(summary),
                        queries.running().stream().map(query -> query.id + ": " + query),
                        rounds.unfinished().map(Object::toString))
                .flatMap(lines -> lines)
                .collect(Collectors.joining("\n"));
    }

    private void apply(SchedulerEvent event) {
        if (event instanceof SchedulerEvent.MembershipChanged membership) {
            cluster.changed(membership.change());
        } else if (event instanceof SchedulerEvent.Measured measured) {
            measured(measured.reading());
        } else if (event instanceof SchedulerEvent.QueriesLimited limited) {
            queries.limit(limited.most());
        } else if (event instanceof SchedulerEvent.QuerySubmitted submitted) {
            queries.submit(new ScheduledQuery(submitted.query(), submitted.demand()), nowMillis, decisions::add);
        } else if (event instanceof SchedulerEvent.QueryEnded ended) {
            queries.end(ended.query());
            madeProgress();
        } else if (event instanceof SchedulerEvent.RoundOpened opened) {
            rounds.open(opened.round(), opened.query());
        } else if (event instanceof SchedulerEvent.RoundRequested requested) {
            rounds.find(requested.round()).ifPresent(round -> requested(round, requested.demand()));
        } else if (event instanceof SchedulerEvent.RoundMapped mapped) {
            rounds.find(mapped.round())
                    .ifPresent(round -> scratch.mapped(round.id, mapped.written(), mapped.unwritten()));
            madeProgress();
        } else if (event instanceof SchedulerEvent.RoundAdvanced advanced) {
            rounds.find(advanced.round()).ifPresent(round -> {
                round.openTasks = advanced.openTasks();
                round.state = round.openTasks == 0 ? State.FINISHED : State.RUNNING;
            });
            madeProgress();
        } else if (event instanceof SchedulerEvent.RoundClosed closed) {
            rounds.close(closed.round());
        }
    }

    /** A round that had to count its tiles is near the disks' limit, and is judged by a new measurement. */
    private void requested(ScheduledRound round, RoundDemand demand) {
        round.demand = demand;
        round.state = State.WAITING;
        round.requestedMillis = nowMillis;
        if (!demand.isForecast() || cluster.reading().executors().isEmpty()) {
            cluster.expireReading();
        }
    }

    private void measured(ClusterReading reading) {
        if (reading.finishedTasks() > cluster.reading().finishedTasks()) {
            madeProgress();
        }
        cluster.measured(reading, nowMillis);
        scratch.measured(reading.executors());
        queries.measured(reading, cluster.cores());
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
        for (ScheduledQuery query : queries.running()) {
            query.ranMillis += waiting.contains(query.id) ? 0 : elapsed;
            if (!query.isRunaway && query.ranMillis > RUNAWAY_MILLIS && outlastsItsPeers(query)) {
                query.isRunaway = true;
                decisions.add(new SchedulerDecision.NameRunaway(query.id));
            }
        }
    }

    /** Until one of a batch's queries has finished, all may only be waiting for its layout. */
    private boolean outlastsItsPeers(ScheduledQuery query) {
        return query.demand
                .batch()
                .flatMap(terms -> queries.batch(terms.id()))
                .map(batch -> batch.meanMillis() > 0 && query.ranMillis > RUNAWAY_TIMES_THE_MEAN * batch.meanMillis())
                .orElse(queries.size() > 1);
    }
}
