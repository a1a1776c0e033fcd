package hypercube.core.schedule;

import hypercube.core.plan.GridPlan;
import hypercube.core.report.JoinReport;
import hypercube.core.shuffle.Slice;
import hypercube.core.shuffle.TileTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which task joins which slice. The host (Spark) starts a task for each output partition, with no fixed work.
 * The task asks here for one slice after another, and is given those whose tiles are on its executor. So slices stay
 * with their tiles wherever the host's scheduler puts the tasks.
 *
 * <p>Every slice is in the output exactly once, because of three rules.
 *
 * <ol>
 *   <li>An attempt can finish only by being told that it is done, which <i>commits</i> its partition: every later
 *       attempt at that partition repeats the same slices. A second reader of the partition commits it early.
 *   <li>If an attempt ends before it has committed, its slices wait again, and it is never told that it is done.
 *   <li>The last partition is not committed while any slice waits.
 * </ol>
 *
 * <p>The {@link SliceAssigner} chooses which slice comes next.
 */
public final class JoinStageScheduler {
    private static final long REAP_EVERY_MILLIS = 50;

    /** A join that has had no task for this long is no longer being read. */
    private static final long DESERTED_MILLIS = 5000;

    /** What the host engine knows about the cluster. */
    public interface ClusterView {
        long millis();

        Set<String> executors();

        /** False if the only executor is the driver itself. */
        boolean outlivesAnExecutor();

        /**
         * Those of the tasks that the host no longer counts as running, and whose output it will therefore not take.
         */
        Set<Long> ended(Collection<Long> tasks);

        /** Whether tasks have taken all of the executor's slots. */
        boolean isFull(String executor);

        /** Whether idle tasks may keep their slots, so that they can take over at once after a loss. */
        boolean hasSlotsToSpare();

        /** Whether another round has run beside this one. */
        boolean hasRunConcurrently();

        /** Whether the executor has been far slower than the others at work that is the same for all. */
        boolean isSlow(String executor);
    }

    private final StragglerFilter cluster;
    private final FetchGroupQueue groups;
    private final ShuffleAccounting accounting;
    private final OutputPartitionTracker partitions;
    private final RetryBudget budget;
    private final ClusterMembership membership;
    private final SpeculationPolicy speculation;
    private final JoinEventLog events;
    private final SliceAssigner assigner;
    private final Set<TaskAttempt> revoked = new HashSet<>();
    /**
     * Attempts whose consumer stopped reading, as under a LIMIT that is met. While there is one, no more output is
     * needed. Each keeps its slices until its own output is asked for again.
     */
    private final Set<TaskAttemptState> stoppedEarly = new HashSet<>();

    private long reapedMillis;
    private long claimedMillis = -1;

    public JoinStageScheduler(GridPlan plan, TileTotals totals, SchedulingOptions options, ClusterView host) {
        this.cluster = new StragglerFilter(host);
        int executors = cluster.executors().size();
        int slots = Math.max(options.slots(), ExposureLimit.fewestPartitions(executors));
        this.membership = new ClusterMembership(cluster, options.machines());
        this.groups = new FetchGroupQueue(
                plan, totals, options.slicesPerCell(), options.slots() / Math.max(1, options.machines()));
        this.partitions = new OutputPartitionTracker(Math.max(1, Math.min(slots, groups.slices())), cluster);
        this.accounting = cluster.outlivesAnExecutor()
                ? new ShuffleAccounting(
                        groups.owedRows(),
                        ExposureLimit.unavoidableExposure(groups, executors, partitions.size()),
                        options.breakableShare(),
                        options.hasFullReserve(),
                        options.rereadRows())
                : new ShuffleAccounting(groups.owedRows(), 0, 0, false, 0);
        this.budget = new RetryBudget(accounting, groups, partitions, membership);
        this.speculation = new SpeculationPolicy(cluster, budget);
        this.events = new JoinEventLog(cluster);
        this.assigner = new SliceAssigner(cluster, budget, speculation, events);
    }

    public int partitions() {
        return partitions.size();
    }

    /** Exactly the rows that the cells fetch if nothing fails, plus any reserve. */
    public long estimatedRows() {
        return accounting.estimate();
    }

    public long[] cellRows() {
        return groups.cellRows();
    }

    /** The partitions that are not yet committed. With none, the join is finished. */
    public synchronized int openPartitions() {
        return partitions.uncommitted();
    }

    /**
     * The open partitions that a reader is still expected to finish. One that stops early, or asks for only some
     * partitions, leaves the others open for as long as its query lasts.
     */
    public synchronized int partitionsInDemand() {
        int running = partitions.attempts().size() - partitions.dead().size();
        boolean isDeserted = running == 0 && claimedMillis >= 0 && cluster.millis() - claimedMillis > DESERTED_MILLIS;
        return Math.min(partitions.uncommitted(), isDeserted || !stoppedEarly.isEmpty() ? running : Integer.MAX_VALUE);
    }

    public synchronized boolean hasUnattendedWork() {
        return stoppedEarly.isEmpty() && !groups.unattended().isEmpty();
    }

    public synchronized double progress() {
        return speculation.progress();
    }

    public synchronized JoinReport report(int workerCount, int round, Map<String, Long> phaseMillis) {
        return new JoinReport(
                workerCount,
                round,
                accounting.rows(),
                accounting.bytes(),
                Arrays.stream(groups.cellRows()).boxed().toList(),
                Arrays.stream(speculation.cellMillis()).boxed().toList(),
                phaseMillis,
                events.all());
    }

    public synchronized void note(String what) {
        events.note(what);
    }

    /**
     * Finishes the attempt's slices, if it has any, and says what to do next.
     *
     * @param held the ids of the fetch groups that the attempt's executor holds
     */
    public synchronized SchedulerReply claim(TaskAttempt attempt, Set<Integer> held) {
        speculation.start();
        claimedMillis = cluster.millis();
        OutputPartition partition = partitions.of(attempt);
        // A committed partition is asked for again after a loss. Count all lost work before consulting the budget.
        if (partition.committed != null && !partitions.attempts().containsKey(attempt)
                || cluster.millis() - reapedMillis >= REAP_EVERY_MILLIS) {
            reap();
        }
        if (revoked.contains(attempt)) {
            return new SchedulerReply.Revoked();
        }
        TaskAttemptState state = partitions.attempts().computeIfAbsent(attempt, TaskAttemptState::new);
        finishSlice(state);
        if (cluster.excludes(attempt.executor()) && partition.committed == null && partitions.mayDecline(state)) {
            return partitions.decline(state);
        }
        if (partition.owner != null
                && partition.owner.attempt.execution() != attempt.execution()
                && !stoppedEarly.contains(partition.owner)) {
            commitAhead(partition.owner);
        }
        if (partition.committed != null) {
            // While a duplicate waited, the first attempt finished. The host will ask again only if it must.
            boolean isNeedless = state.duplicate && partition.committer.execution() == attempt.execution();
            return isNeedless ? partitions.decline(state) : assigner.repeat(state, partition, held);
        }
        if (partition.owner != null && partition.owner != state) {
            if (!stoppedEarly.contains(partition.owner)) {
                state.duplicate = true;
                return partition.owner.attempt.task() == attempt.task()
                        ? new SchedulerReply.Revoked()
                        : speculation.waitAWhile();
            }
            revoke(partition.owner);
        }
        partition.owner = state;
        state.duplicate = false;
        return stoppedEarly.isEmpty() ? assigner.assign(state, held) : partitions.commit(state);
    }

    /**
     * Adds up to so many slices to the one that the attempt has just claimed, so that short slices do not cost a request
     * each. They use the same tiles, and the attempt must join them all before it claims again.
     */
    public synchronized List<Slice> extend(TaskAttempt attempt, int most) {
        TaskAttemptState state = partitions.attempts().get(attempt);
        return state == null ? List.of() : assigner.extend(state, most);
    }

    /**
     * Takes back the slices of a very slow executor for which the round has waited long enough. Returns the tasks that had
     * them, which the host must stop and start again. It is to be called about once a second while {@link #hasAttempts}.
     */
    public synchronized List<Long> recallFromStraggler() {
        if (!hasAttempts()) {
            return List.of();
        }
        reap();
        List<TaskAttemptState> recalled = cluster.review(budget);
        if (!recalled.isEmpty()) {
            note("Executor %s is very slow, and is given up for this join"
                    .formatted(recalled.get(0).executor()));
            reap(recalled);
        }
        return recalled.stream().map(state -> state.attempt.task()).distinct().toList();
    }

    public synchronized boolean hasAttempts() {
        return !partitions.attempts().isEmpty();
    }

    /** The attempt failed. Its executor keeps the group that it was in. */
    public synchronized void failed(TaskAttempt attempt) {
        TaskAttemptState state = partitions.attempts().get(attempt);
        if (state != null) {
            if (state.group != null) {
                state.group.holders.add(attempt.executor());
            }
            giveBack(List.of(state));
        }
    }

    /** The attempt succeeded without reading to the end. */
    public synchronized void stoppedEarly(TaskAttempt attempt) {
        TaskAttemptState state = partitions.attempts().remove(attempt);
        if (state != null) {
            finishSlice(state);
            if (partitions.of(attempt).owner == state) {
                stoppedEarly.add(state);
            }
        }
    }

    /** Charges rows that are fetched a second time because they arrived damaged. False if that cannot be afforded. */
    public synchronized boolean refetch(String executor, long rows, long bytes) {
        if (rows > budget.rows() + accounting.extraRows()) {
            return false;
        }
        accounting.charge(executor, rows, bytes);
        return true;
    }

    /** Gives up to so many rows of the retry budget to the query's other fetches, and returns how many. */
    public synchronized long lend(long rows) {
        return accounting.lend(rows, budget.rows() + accounting.extraRows());
    }

    /**
     * The run is over, and the executors have dropped their groups. Whatever is claimed later belongs to another run.
     */
    public synchronized void dropped() {
        accounting.renew();
        cluster.reset();
    }

    /** What {@link #dropped} has added to the retry budget since this was last called. The caller answers for it. */
    public synchronized long takeRenewedRows() {
        return accounting.takeRenewed();
    }

    /**
     * Commits a partition while its owner is still reading it, so that another reader need not wait for that one, which
     * may be waiting for it in turn. The partition gets the rest of the owner's group, or all that waits if it is the
     * last. The owner then goes on as if it repeated the partition. It no longer attends its group, since it will take
     * none of the slices that a failed attempt may yet give back to it.
     */
    private void commitAhead(TaskAttemptState owner) {
        Set<FetchGroup> rest = new LinkedHashSet<>();
        if (owner.group != null) {
            rest.add(leave(owner));
        }
        if (partitions.uncommitted() == 1) {
            rest.addAll(groups.attended());
            rest.addAll(groups.unattended());
        }
        List<AssignedSlice> slices = new ArrayList<>(owner.taken);
        for (FetchGroup group : rest) {
            group.waiting.forEach(slice -> slices.add(new AssignedSlice(group, slice)));
            group.waiting.clear();
            groups.review(group);
        }
        partitions.commitTo(owner, slices);
    }

    private void finishSlice(TaskAttemptState state) {
        FetchGroup group = leave(state);
        if (group != null) {
            speculation.finished(state, group);
        }
        state.arrivingRows = 0;
    }

    private FetchGroup leave(TaskAttemptState state) {
        FetchGroup group = state.group;
        if (group != null) {
            state.group = null;
            group.attempts--;
            groups.review(group);
        }
        return group;
    }

    private void reap() {
        reap(partitions.dead());
    }

    private void reap(List<TaskAttemptState> dead) {
        reapedMillis = cluster.millis();
        Set<String> executors = cluster.executors();
        membership.review(executors);
        accounting
                .retain(executors)
                .forEach(executor -> note("Executor %s is lost, and its slices wait for others".formatted(executor)));
        giveBack(dead);
    }

    /**
     * Returns the slices of dead attempts to the queue. Lost groups are cut up, so that several survivors can each take
     * a part and fetch only that.
     */
    private void giveBack(List<TaskAttemptState> dead) {
        Set<FetchGroup> orphans = new LinkedHashSet<>();
        dead.forEach(state -> orphans.addAll(revoke(state)));
        for (FetchGroup group : orphans) {
            // A helper that had come to the group would otherwise be left with all of it.
            boolean deserted = group.attempts == 0 || dead.contains(group.first);
            if (deserted
                    && Collections.disjoint(group.holders, cluster.executors())
                    && partitions.attempts().size() > 1) {
                assigner.cut(group, membership.hasLost() ? budget.forCutting(group) : budget.beyondCover());
            }
        }
    }

    /** Returns the groups that have slices waiting again. */
    private List<FetchGroup> revoke(TaskAttemptState state) {
        revoked.add(state.attempt);
        stoppedEarly.remove(state);
        boolean owner = partitions.of(state.attempt).owner == state;
        leave(state);
        partitions.dismiss(state);
        if (!owner) {
            return List.of();
        }
        for (AssignedSlice taken : state.taken) {
            taken.group().waiting.add(taken.slice());
            groups.review(taken.group());
        }
        return state.taken.stream().map(AssignedSlice::group).distinct().toList();
    }
}
