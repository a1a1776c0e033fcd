package hypercube.core.schedule;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The cluster as one round sees it, which may be without a <i>straggler</i>: a very slow executor for which the round
 * has waited long enough. Help cannot reach the slices that an attempt has begun, since they are part of its output. So
 * the straggler counts as lost, for this round only, and its slices go to others within the retry budget.
 */
final class StragglerFilter implements JoinStageScheduler.ClusterView {
    private static final long WAIT_MILLIS = 10_000;

    /** The wait if the retry budget could not cover the loss of another executor afterwards. */
    private static final long UNCOVERED_WAIT_MILLIS = 60_000;

    private final JoinStageScheduler.ClusterView real;

    /** The host forgets that an executor is slow, unless it runs more passes. A long round must not. */
    private final Set<String> seenSlow = new HashSet<>();

    private String straggler;
    private long othersWorkedMillis = -1;

    StragglerFilter(JoinStageScheduler.ClusterView real) {
        this.real = real;
    }

    /** Whether the executor has been left out. It is taken back if no other is left. */
    boolean excludes(String executor) {
        return executor.equals(straggler) && !executors().contains(executor);
    }

    /** Leaves an executor out if it is time to, and returns its attempts. This happens once in a round at most. */
    List<TaskAttemptState> review(RetryBudget budget) {
        Set<String> executors = real.executors();
        executors.stream().filter(real::isSlow).forEach(seenSlow::add);
        Collection<TaskAttemptState> attempts = budget.partitions().attempts().values();
        List<TaskAttemptState> working =
                attempts.stream().filter(state -> state.group != null).toList();
        boolean waitsForSlow =
                !working.isEmpty() && working.stream().allMatch(state -> seenSlow.contains(state.executor()));
        if (!waitsForSlow || othersWorkedMillis < 0) {
            othersWorkedMillis = millis();
        }
        if (straggler != null || !waitsForSlow || seenSlow.containsAll(executors)) {
            return List.of();
        }
        Optional<String> chosen = working.stream()
                .map(TaskAttemptState::executor)
                .sorted()
                .filter(budget::coversLossOf)
                .filter(executor -> millis() - othersWorkedMillis
                        >= (budget.coversAnotherLossAfter(executor) ? WAIT_MILLIS : UNCOVERED_WAIT_MILLIS))
                .findFirst();
        straggler = chosen.orElse(null);
        return attempts.stream()
                .filter(state -> state.executor().equals(straggler))
                .toList();
    }

    /** Another run of the round begins with every executor. */
    void reset() {
        straggler = null;
        seenSlow.clear();
    }

    @Override
    public Set<String> executors() {
        Set<String> all = real.executors();
        if (straggler == null || all.size() < 2) {
            return all;
        }
        var others = new TreeSet<>(all);
        others.remove(straggler);
        return others;
    }

    @Override
    public long millis() {
        return real.millis();
    }

    @Override
    public boolean outlivesAnExecutor() {
        return real.outlivesAnExecutor();
    }

    @Override
    public Set<Long> ended(Collection<Long> tasks) {
        return real.ended(tasks);
    }

    @Override
    public boolean isFull(String executor) {
        return real.isFull(executor);
    }

    @Override
    public boolean hasSlotsToSpare() {
        return real.hasSlotsToSpare();
    }

    @Override
    public boolean hasRunConcurrently() {
        return real.hasRunConcurrently();
    }

    @Override
    public boolean isSlow(String executor) {
        return real.isSlow(executor);
    }
}
