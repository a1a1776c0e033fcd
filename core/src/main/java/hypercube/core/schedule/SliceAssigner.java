package hypercube.core.schedule;

import hypercube.core.shuffle.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses an attempt's next slice, and charges what that fetches to the {@link ShuffleAccounting}. It may also tell the
 * attempt to decline, so that it is started on another executor.
 *
 * <p>On a cluster, executors keep their groups until the query ends. The host may ask for any number of living
 * executors' outputs again, because one that was cut off could not reach them. Making those again must fetch no row.
 */
final class SliceAssigner {
    /** A wave of cells is the last if it has work for at most one attempt in this many. */
    private static final int LAST_WAVE = 6;

    private final JoinStageScheduler.ClusterView cluster;
    private final RetryBudget budget;
    private final ShuffleAccounting accounting;
    private final FetchGroupQueue groups;
    private final OutputPartitionTracker partitions;
    private final SpeculationPolicy speculation;
    private final JoinEventLog events;
    private final ExposureLimit exposureLimit;
    private final RecoveryAffinity affinity;

    SliceAssigner(
            JoinStageScheduler.ClusterView cluster,
            RetryBudget budget,
            SpeculationPolicy speculation,
            JoinEventLog events) {
        this.cluster = cluster;
        this.budget = budget;
        this.accounting = budget.accounting();
        this.groups = budget.groups();
        this.partitions = budget.partitions();
        this.speculation = speculation;
        this.events = events;
        this.exposureLimit = new ExposureLimit(cluster, budget, budget.membership());
        this.affinity = new RecoveryAffinity(cluster, budget, budget.membership());
    }

    /**
     * Chooses work for the owner of an uncommitted partition. It prefers a slice whose tiles are on the same executor,
     * then a group that nobody works on, then helping a group that is behind. With none of these it commits.
     */
    SchedulerReply assign(TaskAttemptState state, Set<Integer> held) {
        // Its own group comes first, since the executor drops a group that everybody has left.
        FetchGroup own = state.lastGroup();
        if (own != null && held.contains(own.id) && !own.waiting.isEmpty()) {
            return take(state, own, held);
        }
        if (affinity.mustKeepPartitionOf(state) && partitions.mayDecline(state)) {
            return partitions.decline(state);
        }
        cutLastWave(state);
        boolean unattended = !groups.unattended().isEmpty();
        for (int id : held) {
            if (!groups.get(id).waiting.isEmpty()) {
                boolean declines = unattended
                        && groups.get(id).attempts > 0
                        && exposureLimit.needsPartitionElsewhere(state)
                        && partitions.mayDecline(state);
                return declines ? partitions.decline(state) : take(state, groups.get(id), held);
            }
        }
        return unattended ? attend(state, held) : helpOrEnd(state, held);
    }

    /** Gives an attempt at a committed partition the next of the same slices. */
    SchedulerReply repeat(TaskAttemptState state, OutputPartition partition, Set<Integer> held) {
        boolean askedAgain = partition.committer.execution() != state.attempt.execution();
        if (state.taken.size() == partition.committed.size()) {
            partition.committer = askedAgain ? partition.committer : state.attempt;
            partitions.dismiss(state);
            return new SchedulerReply.Done();
        }
        AssignedSlice next = partition.committed.get(state.taken.size());
        FetchGroup group = next.group();
        if (!askedAgain
                && state.taken.isEmpty()
                && affinity.isElsewhere(partition, state, held)
                && partitions.mayDecline(state)) {
            return partitions.decline(state);
        }
        if (!held.contains(group.id)) {
            if (askedAgain) {
                accounting.allow(group.manifest);
            } else if (!partition.committer.equals(state.attempt)) {
                events.note("Executor %s joins part of cell %d again, since its output was lost"
                        .formatted(state.executor(), group.cell));
            }
        }
        return grant(state, next, held, cluster.outlivesAnExecutor() || !askedAgain);
    }

    /**
     * Gives the attempt more slices of the group that it is in. The first slice in a group comes alone, since it shows
     * how long a fetch takes.
     */
    List<Slice> extend(TaskAttemptState state, int most) {
        if (state.fetching) {
            return List.of();
        }
        List<AssignedSlice> committed = partitions.of(state.attempt).committed;
        List<AssignedSlice> more = committed == null ? takeMore(state, most) : repeatMore(state, committed, most);
        state.taken.addAll(more);
        return more.stream().map(AssignedSlice::slice).toList();
    }

    /** Has several executors each take a part of the group and fetch only that, if it adds no more than these rows. */
    void cut(FetchGroup group, long extraRows) {
        Collection<TaskAttemptState> attempts = partitions.attempts().values();
        int takers = (int)
                attempts.stream().map(TaskAttemptState::executor).distinct().count();
        int pieces = groups.cut(group, extraRows, takers, attempts.size() / takers);
        if (pieces > 1) {
            events.note("Cell %d is cut into %d parts".formatted(group.cell, pieces));
        }
    }

    /** A few cells more than there are executors, as after an early loss, would otherwise double the join's time. */
    private void cutLastWave(TaskAttemptState state) {
        int left = groups.unattended().size();
        if (left > 0
                && left * LAST_WAVE <= partitions.attempts().size()
                && !state.taken.isEmpty()
                && cluster.hasSlotsToSpare()) {
            FetchGroup group = groups.unattended().iterator().next();
            if (!group.fetched) {
                cut(group, Math.min(budget.beyondCover(), budget.spare()));
            }
        }
    }

    private SchedulerReply attend(TaskAttemptState state, Set<Integer> held) {
        Optional<FetchGroup> free = groups.unattended().stream()
                .filter(group -> !affinity.isElsewhere(group, state))
                .findFirst();
        FetchGroup group = free.orElse(groups.unattended().iterator().next());
        boolean bound = affinity.isHere(group, state);
        if (free.isEmpty()
                || !bound
                        && (exposureLimit.needsGroupElsewhere(group, state)
                                || exposureLimit.needsPartitionElsewhere(state))) {
            if (partitions.mayDecline(state)) {
                return partitions.decline(state);
            }
            if (!state.taken.isEmpty() && partitions.uncommitted() > 1) {
                return partitions.commit(state);
            }
        }
        return take(state, group, held);
    }

    private SchedulerReply helpOrEnd(TaskAttemptState state, Set<Integer> held) {
        Optional<FetchGroup> behind =
                speculation.splitOffTail(state.executor()).or(() -> speculation.furthestBehind(state.executor()));
        if (behind.isEmpty()) {
            return cluster.hasSlotsToSpare() && partitions.othersAreWorking(state)
                    ? speculation.waitAWhile()
                    : partitions.commit(state);
        }
        events.note("Executor %s helps with cell %d, which is far behind the others"
                .formatted(state.executor(), behind.get().cell));
        return take(state, behind.get(), held);
    }

    private SchedulerReply take(TaskAttemptState state, FetchGroup group, Set<Integer> held) {
        boolean keep = cluster.outlivesAnExecutor() || group.fetched && affinity.isRecoveryExecutor(state);
        SchedulerReply answer = grant(state, new AssignedSlice(group, group.waiting.peek()), held, keep);
        if (answer instanceof SchedulerReply.Work) {
            group.waiting.remove();
            group.attempts++;
            group.assignedMillis = cluster.millis();
            if (group.first == null || !partitions.attempts().containsKey(group.first.attempt)) {
                group.first = state;
                group.startedMillis = group.assignedMillis;
            }
            group.lastRunLength = 1;
            state.runLength = 1;
            state.group = group;
            groups.review(group);
        }
        return answer;
    }

    /** No attempt gets more than its even share of what waits, as in guided self-scheduling, so that all end together. */
    private List<AssignedSlice> takeMore(TaskAttemptState state, int most) {
        FetchGroup group = state.group;
        int count = Math.min(most, group.waiting.size() / group.attempts);
        List<AssignedSlice> more = new ArrayList<>();
        while (more.size() < count) {
            more.add(new AssignedSlice(group, group.waiting.remove()));
        }
        state.runLength += more.size();
        group.lastRunLength = state.runLength;
        groups.review(group);
        return more;
    }

    private static List<AssignedSlice> repeatMore(TaskAttemptState state, List<AssignedSlice> committed, int most) {
        return committed.subList(state.taken.size(), committed.size()).stream()
                .limit(most)
                .takeWhile(next -> next.group() == state.lastGroup())
                .toList();
    }

    private SchedulerReply grant(TaskAttemptState state, AssignedSlice next, Set<Integer> held, boolean keep) {
        FetchGroup group = next.group();
        boolean fetches = !held.contains(group.id);
        if (fetches && group.rows() > accounting.left()) {
            return new SchedulerReply.Exhausted(
                    ("So much work was lost that redoing it would shuffle more than 1.5 times the"
                                    + " estimate of %,d rows; %,d are shuffled so far. Run the query again.")
                            .formatted(accounting.estimate(), accounting.rows()));
        }
        if (fetches) {
            accounting.charge(state.executor(), group.rows(), group.manifest.bytes());
        }
        if (keep) {
            group.holders.add(state.executor());
        } else {
            group.holders.remove(state.executor());
        }
        group.fetched = true;
        state.arrivingRows = fetches ? group.rows() : 0;
        partitions.recordAssignment(state, next);
        return new SchedulerReply.Work(next.slice(), group.id, fetches ? group.manifest : null, keep);
    }
}
