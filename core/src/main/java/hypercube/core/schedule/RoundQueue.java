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
 * Grants each round its slots, its memory and its scratch space, all at once.
 *
 * <p>A batch's long rounds take turns, the longest cells first, and only as many run as keep every slot busy. All at
 * once they would take no less time, but all would end late, and one lost machine would set them all back.
 *
 * <p>No wait lasts for ever. A query that holds slots and memory never waits for more of them, so queries cannot wait for
 * each other in a circle. Nor does a round wait for them behind a query that is held to its share, or while the cluster
 * idles. Only the disks cannot be overdrawn, so a round that can never fit them is refused.
 */
final class RoundQueue {
    /** For an interactive query. One of a batch waits for as long as waiting can help. */
    private static final long LONGEST_SCRATCH_WAIT_MILLIS = 600_000;

    /** A round that needs no more than this part of the memory passes those that wait. */
    private static final double LITTLE_MEMORY = 0.02;

    /** A round that has just started, or mapped, has yet to show in the measurements. */
    private static final long SETTLING_MILLIS = 500;

    /** A join that nobody has begun to read after this long has a client who is in no hurry. */
    static final long UNREAD_MILLIS = 5000;

    private static final double BUSY_SLOTS = 0.9;

    private final QueryQueue queries;
    private final ScratchAccount scratch;
    private final Map<Long, ScheduledRound> rounds = new LinkedHashMap<>();
    private ClusterReading reading = ClusterReading.NONE;
    private long nowMillis;
    private long lastStartMillis;
    private long busyMillis;

    /** Interactive rounds and those of batches take turns at the memory, so that a stream of either cannot keep it. */
    private boolean wasMemoryLastGivenToInteractive;

    RoundQueue(QueryQueue queries, ScratchAccount scratch) {
        this.queries = queries;
        this.scratch = scratch;
    }

    void open(long id, String query) {
        rounds.put(id, new ScheduledRound(id, query));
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
        return waiting().map(round -> round.query).collect(Collectors.toSet());
    }

    /**
     * @param latest a reading that is fresh
     * @param justMeasured only then is it known that a round can never fit, or that the cluster idles
     */
    void startWhatFits(ClusterReading latest, long now, boolean justMeasured, Consumer<SchedulerDecision> decisions) {
        reading = latest;
        nowMillis = now;
        if (justMeasured && (unheldTasks() > 0 || reading.runningTasks() == 0 && reading.load() >= 0.5)) {
            busyMillis = nowMillis;
        }
        boolean batchesGoFirst = wasMemoryLastGivenToInteractive;
        List<ScheduledRound> inOrder = waiting()
                .sorted(Comparator.comparing((ScheduledRound round) -> round.demand.isInBatch() != batchesGoFirst)
                        .thenComparingDouble(round -> -round.demand.workNanos() / round.demand.cells()))
                .toList();
        // Once a round waits for something, those behind it may not take that, or it could wait for ever.
        boolean slotsAreAwaited = false;
        boolean memoryIsAwaited = false;
        for (ScheduledRound round : inOrder) {
            boolean passes = justMeasured && nowMillis - Math.max(busyMillis, lastStartMillis) >= UNREAD_MILLIS
                    || rounds.values().stream().anyMatch(other -> other.hasGrant() && other.query.equals(round.query));
            if (!passes && round.takesTurns(reading.cores()) && (slotsAreAwaited || !hasSlots(justMeasured))) {
                slotsAreAwaited = true;
            } else if (!passes && !needsLittleMemory(round) && (memoryIsAwaited || !hasMemory(round))) {
                memoryIsAwaited = true;
            } else {
                decideOnScratch(round, justMeasured, decisions);
            }
        }
    }

    private void decideOnScratch(ScheduledRound round, boolean justMeasured, Consumer<SchedulerDecision> decisions) {
        Map<String, Long> needed = round.demand.scratchBytes();
        if (scratch.fitsEveryDisk(needed)) {
            start(round, decisions);
        } else if (round.demand.isForecast()) {
            round.enter(State.PLANNING, nowMillis);
            decisions.accept(new SchedulerDecision.CountTiles(round.id));
        } else if (justMeasured) {
            ScratchAccount.Verdict verdict = scratch.judge(needed, waitingQueries());
            if (verdict == ScratchAccount.Verdict.FITS) {
                start(round, decisions);
            } else if (verdict == ScratchAccount.Verdict.NEVER_FITS
                    || !round.demand.isInBatch() && nowMillis - round.sinceMillis > LONGEST_SCRATCH_WAIT_MILLIS) {
                round.enter(State.FINISHED, nowMillis);
                decisions.accept(new SchedulerDecision.RefuseRound(round.id, scratch.shortage(needed)));
            }
        }
    }

    private void start(ScheduledRound round, Consumer<SchedulerDecision> decisions) {
        round.enter(State.MAPPING, nowMillis);
        if (round.takesTurns(reading.cores()) || !needsLittleMemory(round)) {
            lastStartMillis = nowMillis;
        }
        if (!needsLittleMemory(round)) {
            wasMemoryLastGivenToInteractive = !round.demand.isInBatch();
        }
        scratch.reserve(round.id, round.query, round.demand.scratchBytes());
        decisions.accept(new SchedulerDecision.StartRound(round.id));
    }

    /**
     * The next round maps while the one before joins. A round may have tasks that it cannot fill, as while it waits for
     * another, and idle slots show that.
     */
    private boolean hasSlots(boolean justMeasured) {
        List<ScheduledRound> ahead =
                holders().filter(other -> other.takesTurns(reading.cores())).toList();
        return ahead.stream().mapToInt(other -> other.openTasks).sum() <= reading.cores()
                || justMeasured
                        && unheldTasks() < BUSY_SLOTS * reading.cores()
                        && ahead.stream()
                                .allMatch(other -> other.state != State.MAPPING
                                        && nowMillis - other.sinceMillis >= SETTLING_MILLIS);
    }

    /** A round that is too large by itself runs alone, and its cells work from disk. */
    private boolean hasMemory(ScheduledRound round) {
        long taken = holders().mapToLong(ScheduledRound::memoryBytes).sum();
        return taken == 0 || taken + round.memoryBytes() <= reading.cellBytes();
    }

    /** An executor with one core holds one cell at a time, so there the slots admit only what fits. */
    private boolean needsLittleMemory(ScheduledRound round) {
        return reading.cores() <= reading.machines() || round.memoryBytes() <= LITTLE_MEMORY * reading.cellBytes();
    }

    /** The rounds that others wait for. */
    private Stream<ScheduledRound> holders() {
        return rounds.values().stream()
                .filter(round -> round.hasGrant()
                        && (round.state != State.MAPPED || nowMillis - round.sinceMillis < UNREAD_MILLIS)
                        && queries.find(round.query)
                                .filter(ScheduledQuery::isHeld)
                                .isEmpty());
    }

    private int unheldTasks() {
        return reading.runningTasks()
                - queries.running().stream()
                        .filter(ScheduledQuery::isHeld)
                        .mapToInt(reading::tasksOf)
                        .sum();
    }

    private Stream<ScheduledRound> waiting() {
        return rounds.values().stream().filter(round -> round.state == State.WAITING);
    }
}
