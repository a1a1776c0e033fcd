package hypercube.core.schedule;

import hypercube.core.plan.GridPlan;
import hypercube.core.report.JoinReport;
import hypercube.core.shuffle.TileTotals;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides who joins what. The host's tasks are only seats: wherever one is started, it asks here for slice after slice,
 * and is given those whose tiles are on its executor. So slices stay with their tiles whatever the scheduler does.
 *
 * <p>Every slice is in the output exactly once, because of three rules.
 *
 * <ol>
 *   <li>An attempt can finish only by being told that it is done, which <i>seals</i> its seat: every later attempt
 *       there repeats the same slices.
 *   <li>The slices of an attempt that ends unsealed wait again, and it is never told that it is done.
 *   <li>The last seat is not sealed while any slice waits.
 * </ol>
 *
 * <p>Which slice comes next is for the {@link SliceAssigner}.
 */
public final class JoinStageScheduler {
    /** Bounds the cells that executors keep until the query ends, and so the disk that those take. */
    public static final int MOST_KEPT_CELLS = 16;

    private static final long REAP_EVERY_MILLIS = 50;

    /** What the host knows. */
    public interface ClusterView {
        long millis();

        Set<String> executors();

        /** False if the only executor is the driver itself. */
        boolean outlivesAnExecutor();

        /** Those of the tasks that it no longer counts as running, and whose output it will therefore not take. */
        Set<Long> ended(Collection<Long> tasks);

        /** Whether idle tasks may keep their slots, to be at hand for a loss. */
        boolean hasSlotsToSpare();

        /** Whether another round has run beside this one. */
        boolean hasHadCompany();

        /** Whether the executor has been far slower than the others at work that is the same for all. */
        boolean crawls(String executor);
    }

    private final ClusterView cluster;
    private final FetchGroupQueue lots;
    private final ShuffleAccounting ledger;
    private final OutputPartitionTracker seats;
    private final RetryBudget slack;
    private final ClusterMembership roster;
    private final SpeculationPolicy pace;
    private final JoinEventLog events;
    private final SliceAssigner dealer;
    private final Set<TaskAttempt> revoked = new HashSet<>();
    /**
     * Attempts whose consumer stopped reading, as under a LIMIT that is met. Nothing more is needed while one stands, and
     * each keeps its slices until its own output is asked for again.
     */
    private final Set<TaskAttemptState> sufficient = new HashSet<>();

    private long reapedMillis;

    public JoinStageScheduler(GridPlan plan, TileTotals totals, SchedulingOptions terms, ClusterView cluster) {
        int executors = cluster.executors().size();
        int slots = Math.max(terms.slots(), ExposureLimit.fewestSeats(executors));
        this.cluster = cluster;
        this.roster = new ClusterMembership(cluster, terms.machines());
        this.lots = new FetchGroupQueue(plan, totals, terms.slicesPerCell());
        this.seats = new OutputPartitionTracker(Math.max(1, Math.min(slots, lots.slices())), cluster);
        this.ledger = cluster.outlivesAnExecutor()
                ? new ShuffleAccounting(
                        lots.owedRows(),
                        ExposureLimit.unavoidableExposure(lots, executors, seats.size()),
                        terms.breakableShare())
                : new ShuffleAccounting(lots.owedRows(), 0, 0);
        this.slack = new RetryBudget(ledger, lots, seats, roster);
        this.pace = new SpeculationPolicy(cluster, slack);
        this.events = new JoinEventLog(cluster);
        this.dealer = new SliceAssigner(cluster, slack, pace, events);
    }

    public int seats() {
        return seats.size();
    }

    /** What the cells fetch if nothing fails, exactly, and on a very small cluster a reserve. */
    public long estimatedRows() {
        return ledger.estimate();
    }

    public long[] cellRows() {
        return lots.cellRows();
    }

    /** The seats that are not yet sealed. With none, the join is finished. */
    public synchronized int openSeats() {
        return seats.unsealed();
    }

    public synchronized boolean hasUnattendedWork() {
        return sufficient.isEmpty() && !lots.unattended().isEmpty();
    }

    public synchronized double progress() {
        return pace.progress();
    }

    public synchronized JoinReport report(int workerCount, int round, Map<String, Long> phaseMillis) {
        return new JoinReport(
                workerCount,
                round,
                ledger.rows(),
                ledger.bytes(),
                Arrays.stream(lots.cellRows()).boxed().toList(),
                Arrays.stream(pace.cellMillis()).boxed().toList(),
                phaseMillis,
                events.all());
    }

    public synchronized void note(String what) {
        events.note(what);
    }

    /** Finishes the attempt's slice, if it has one, and says what is next. {@code held} are its executor's lots. */
    public synchronized SchedulerReply claim(TaskAttempt attempt, Set<Integer> held) {
        pace.start();
        OutputPartition seat = seats.of(attempt);
        // A sealed seat is asked for after a loss, and all that was lost must be owed before the slack is judged.
        if (seat.sealed != null && !seats.workers().containsKey(attempt)
                || cluster.millis() - reapedMillis >= REAP_EVERY_MILLIS) {
            reap();
        }
        if (revoked.contains(attempt)) {
            return new SchedulerReply.Revoked();
        }
        TaskAttemptState worker = seats.workers().computeIfAbsent(attempt, TaskAttemptState::new);
        finishSlice(worker);
        if (seat.sealed != null) {
            // While a duplicate waited, the first attempt finished. The host will ask again only if it must.
            return worker.duplicate ? seats.decline(worker) : dealer.repeat(worker, seat, held);
        }
        if (seat.owner != null && seat.owner != worker) {
            if (!sufficient.contains(seat.owner)) {
                worker.duplicate = true;
                return seat.owner.attempt.task() == attempt.task() ? new SchedulerReply.Revoked() : pace.waitAWhile();
            }
            revoke(seat.owner);
        }
        seat.owner = worker;
        return sufficient.isEmpty() ? dealer.deal(worker, held) : seats.seal(worker);
    }

    /** The attempt failed. Its executor keeps the lot that it was in. */
    public synchronized void failed(TaskAttempt attempt) {
        TaskAttemptState worker = seats.workers().get(attempt);
        if (worker != null) {
            if (worker.lot != null) {
                worker.lot.keepers.add(attempt.executor());
            }
            giveBack(List.of(worker));
        }
    }

    /** The attempt succeeded without reading to the end. */
    public synchronized void stoppedEarly(TaskAttempt attempt) {
        TaskAttemptState worker = seats.workers().remove(attempt);
        if (worker != null) {
            finishSlice(worker);
            if (seats.of(attempt).owner == worker) {
                sufficient.add(worker);
            }
        }
    }

    /** Charges rows that are fetched a second time because they arrived damaged. False if that cannot be afforded. */
    public synchronized boolean refetch(String executor, long rows, long bytes) {
        if (rows > slack.rows()) {
            return false;
        }
        ledger.charge(executor, rows, bytes);
        return true;
    }

    /** The run is over, and the executors have dropped their lots. Whatever is claimed later belongs to another run. */
    public synchronized void dropped() {
        ledger.renew();
    }

    private void finishSlice(TaskAttemptState worker) {
        FetchGroup lot = leave(worker);
        if (lot != null) {
            pace.finished(worker, lot);
        }
        worker.arrivingRows = 0;
    }

    private FetchGroup leave(TaskAttemptState worker) {
        FetchGroup lot = worker.lot;
        if (lot != null) {
            worker.lot = null;
            lot.workers--;
            lots.review(lot);
        }
        return lot;
    }

    private void reap() {
        reapedMillis = cluster.millis();
        List<TaskAttemptState> dead = seats.dead();
        Set<String> executors = cluster.executors();
        roster.review(executors);
        ledger.retain(executors)
                .forEach(executor -> note("Executor %s is lost, and its slices wait for others".formatted(executor)));
        giveBack(dead);
    }

    /** Lost lots are cut up, so that several survivors can each take a part and fetch only that. */
    private void giveBack(List<TaskAttemptState> dead) {
        Set<FetchGroup> orphans = new LinkedHashSet<>();
        dead.forEach(worker -> orphans.addAll(revoke(worker)));
        for (FetchGroup lot : orphans) {
            // A helper that had come to the lot would otherwise be left with all of it.
            boolean deserted = lot.workers == 0 || dead.contains(lot.first);
            if (deserted
                    && Collections.disjoint(lot.keepers, cluster.executors())
                    && seats.workers().size() > 1) {
                dealer.cut(lot, roster.hasLost() ? slack.forCutting(lot) : slack.beyondCover());
            }
        }
    }

    /** Returns the lots that have slices waiting again. */
    private List<FetchGroup> revoke(TaskAttemptState worker) {
        revoked.add(worker.attempt);
        sufficient.remove(worker);
        boolean owner = seats.of(worker.attempt).owner == worker;
        leave(worker);
        seats.dismiss(worker);
        if (!owner) {
            return List.of();
        }
        for (AssignedSlice taken : worker.taken) {
            taken.lot().waiting.add(taken.slice());
            lots.review(taken.lot());
        }
        return worker.taken.stream().map(AssignedSlice::lot).distinct().toList();
    }
}
