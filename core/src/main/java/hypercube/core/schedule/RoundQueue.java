package hypercube.core.schedule;

import hypercube.core.schedule.ScheduledRound.State;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Grants each round its tasks, its memory and its scratch space, all at once.
 *
 * <p>A batch's long rounds take turns, the longest cells first: the next starts when half of their slots are free. All at
 * once they would take no less time, but all would end late, and one lost machine would set them all back.
 *
 * <p>No wait lasts for ever. A query that holds tasks and memory never waits for more of them, so queries cannot wait for
 * each other in a circle. Nor does a round wait for them while the cluster idles, as it does if the holder's client is slow
 * to read. Only the disks cannot be overdrawn, so a round that can never fit them is refused.
 */
final class RoundQueue {
    /** For an interactive query. One of a batch waits for as long as waiting can help. */
    private static final long LONGEST_SCRATCH_WAIT_MILLIS = 600_000;

    /** A round that needs no more than this part of the memory passes those that wait. */
    private static final double LITTLE_MEMORY = 0.02;

    /** A round that has just started has yet to show in the measurements. */
    private static final long SETTLING_MILLIS = 2000;

    private final ClusterResources cluster;
    private final QueryQueue queries;
    private final ScratchAccount scratch;
    private final Map<Long, ScheduledRound> rounds = new LinkedHashMap<>();
    private long lastStartMillis;

    RoundQueue(ClusterResources cluster, QueryQueue queries, ScratchAccount scratch) {
        this.cluster = cluster;
        this.queries = queries;
        this.scratch = scratch;
    }

    void open(long id, String query) {
        boolean isInBatch =
                queries.find(query).filter(ScheduledQuery::isInBatch).isPresent();
        rounds.put(id, new ScheduledRound(id, query, isInBatch));
    }

    Optional<ScheduledRound> find(long id) {
        return Optional.ofNullable(rounds.get(id));
    }

    void close(long id) {
        rounds.remove(id);
        scratch.deleted(id);
    }

    Stream<ScheduledRound> unfinished() {
        return rounds.values().stream().filter(round -> round.state != State.FINISHED);
    }

    Set<String> waitingQueries() {
        return in(State.WAITING).map(round -> round.query).collect(Collectors.toSet());
    }

    /** @param justMeasured only then is it known that a round can never fit, or that the cluster idles */
    void startWhatFits(long nowMillis, boolean justMeasured, Consumer<SchedulerDecision> decisions) {
        List<ScheduledRound> waiting = in(State.WAITING)
                .sorted(Comparator.comparing((ScheduledRound round) -> round.isInBatch)
                        .thenComparingDouble(round -> -round.demand.workNanos() / round.demand.cells()))
                .toList();
        // Once a round waits for something, those behind it may not take that, or it could wait for ever.
        boolean slotsAreAwaited = false;
        boolean memoryIsAwaited = false;
        for (ScheduledRound round : waiting) {
            boolean idles = justMeasured && cluster.wasIdle() && nowMillis - lastStartMillis >= SETTLING_MILLIS;
            boolean passes = idles || in(State.RUNNING).anyMatch(other -> other.query.equals(round.query));
            if (!passes && round.takesTurns() && (slotsAreAwaited || !hasSlots(round))) {
                slotsAreAwaited = true;
            } else if (!passes && !needsLittleMemory(round) && (memoryIsAwaited || !hasMemory(round))) {
                memoryIsAwaited = true;
            } else if (cluster.isFresh(nowMillis)) {
                decideOnScratch(round, nowMillis, justMeasured, decisions);
            }
        }
    }

    /** Tells each running round of a change in what it may keep. */
    void reviewAllowances(Consumer<SchedulerDecision> decisions) {
        in(State.RUNNING).forEach(round -> {
            SlotAllowance allowance = allowanceOf(round);
            if (!allowance.equals(round.allowance)) {
                round.allowance = allowance;
                decisions.accept(new SchedulerDecision.AllowanceChanged(round.id, allowance));
            }
        });
    }

    private void decideOnScratch(
            ScheduledRound round, long nowMillis, boolean justMeasured, Consumer<SchedulerDecision> decisions) {
        Map<String, Long> needed = round.demand.scratchBytes();
        if (scratch.fitsEveryDisk(needed)) {
            start(round, nowMillis, decisions);
        } else if (round.demand.isForecast()) {
            round.state = State.PLANNING;
            decisions.accept(new SchedulerDecision.CountTiles(round.id));
        } else if (justMeasured) {
            ScratchAccount.Verdict verdict = scratch.judge(needed, waitingQueries());
            if (verdict == ScratchAccount.Verdict.FITS) {
                start(round, nowMillis, decisions);
            } else if (verdict == ScratchAccount.Verdict.NEVER_FITS
                    || !round.isInBatch && nowMillis - round.requestedMillis > LONGEST_SCRATCH_WAIT_MILLIS) {
                round.state = State.FINISHED;
                decisions.accept(new SchedulerDecision.RefuseRound(round.id, scratch.shortage(needed)));
            }
        }
    }

    private void start(ScheduledRound round, long nowMillis, Consumer<SchedulerDecision> decisions) {
        round.openTasks = tasksFor(round);
        round.state = State.RUNNING;
        round.allowance = allowanceOf(round);
        lastStartMillis = round.isLong() || !needsLittleMemory(round) ? nowMillis : lastStartMillis;
        scratch.reserve(round.id, round.query, round.demand.scratchBytes());
        decisions.accept(new SchedulerDecision.AllowanceChanged(round.id, round.allowance));
        decisions.accept(new SchedulerDecision.StartRound(round.id, round.openTasks));
    }

    /** With half of the slots free a round starts, so that its map stage fills the end of the round before. */
    private boolean hasSlots(ScheduledRound round) {
        return freeSlots(round) >= Math.min(round.demand.tasks(), (cluster.slotsForLongJoins() + 1) / 2);
    }

    /** A round that is too large by itself runs alone, and its cells work from disk. */
    private boolean hasMemory(ScheduledRound round) {
        long held = in(State.RUNNING)
                .mapToLong(other -> other.memoryBytes(other.openTasks))
                .sum();
        return held == 0
                || held + round.memoryBytes(tasksFor(round))
                        <= cluster.reading().cellBytes();
    }

    private int tasksFor(ScheduledRound round) {
        SlotAllowance allowance = allowanceOf(round);
        int offered = allowance.isAlone()
                ? cluster.cores()
                : Math.max(cluster.executors(), round.takesTurns() ? freeSlots(round) : cluster.slotsForLongJoins());
        return Math.min(round.demand.tasks(), Math.min(offered, allowance.mostTasks()));
    }

    private int freeSlots(ScheduledRound round) {
        return cluster.slotsForLongJoins()
                - in(State.RUNNING)
                        .filter(other -> other.isLong() && !other.query.equals(round.query))
                        .mapToInt(other -> other.openTasks)
                        .sum();
    }

    /**
     * A runaway may use a cluster that would otherwise idle. It also keeps a task for each executor, since only that task
     * can join the cells which lie there.
     */
    private SlotAllowance allowanceOf(ScheduledRound round) {
        Optional<ScheduledQuery> query = queries.find(round.query);
        boolean otherQueries = queries.size() > (query.isPresent() ? 1 : 0);
        if (otherQueries
                && !cluster.wasIdle()
                && query.filter(own -> own.isRunaway).isPresent()) {
            int analysts = Math.max(1, queries.runningAnalysts());
            return new SlotAllowance(false, Math.max(cluster.executors(), cluster.slotsForLongJoins() / analysts));
        }
        return otherQueries || unfinished().anyMatch(other -> other != round)
                ? SlotAllowance.BESIDE_OTHERS
                : SlotAllowance.ALONE;
    }

    /** An executor with one core holds one cell at a time, so there the slots admit only what fits. */
    private boolean needsLittleMemory(ScheduledRound round) {
        return cluster.cores() == cluster.executors()
                || round.memoryBytes(round.demand.tasks())
                        <= LITTLE_MEMORY * cluster.reading().cellBytes();
    }

    private Stream<ScheduledRound> in(State state) {
        return rounds.values().stream().filter(round -> round.state == state);
    }
}
