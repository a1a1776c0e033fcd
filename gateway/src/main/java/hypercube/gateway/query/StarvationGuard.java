package hypercube.gateway.query;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.RunningJob;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Frees cores for a night that analysts' tasks keep from doing any work.
 *
 * <p>The fair scheduler shares the cores only as tasks end. If a night's jobs stand still for the whole wait, the
 * analyst's query that holds most cores is refused, and the wait begins again. Killing its tasks would not do, since
 * they would take the cores back between two of the night's jobs.
 */
final class StarvationGuard {
    private final Supplier<List<RunningJob>> runningJobs;
    private final Duration wait;
    private List<RunningJob> seen = List.of();
    private long fedNanos = System.nanoTime();

    StarvationGuard(Supplier<List<RunningJob>> runningJobs, Duration wait) {
        this.runningJobs = runningJobs;
        this.wait = wait;
    }

    void look(List<TrackedQuery> live) {
        List<TrackedQuery> night = live.stream().filter(TrackedQuery::isOfNight).toList();
        List<TrackedQuery> analysts = live.stream()
                .filter(query -> !query.request().user().mayDoAnything()
                        && !query.stopped().isDone())
                .toList();
        List<RunningJob> all = night.isEmpty() || analysts.isEmpty() ? List.of() : runningJobs.get();
        List<RunningJob> own = all.stream()
                .filter(job -> night.stream().anyMatch(query -> query.owns(job)))
                .toList();
        if (own.isEmpty() || !own.stream().allMatch(job -> seen.stream().anyMatch(job::hasStoodStillSince))) {
            fedNanos = System.nanoTime();
        } else if (System.nanoTime() - fedNanos > wait.toNanos()) {
            fedNanos = System.nanoTime();
            analysts.stream()
                    .filter(query -> coresOf(query, all) > 0)
                    .max(Comparator.comparingInt(query -> coresOf(query, all)))
                    .ifPresent(query -> query.stop(
                            ErrorCode.LIMIT_REACHED,
                            "The query held %d cores while an operator's night got none for %d s. Try after the night."
                                    .formatted(coresOf(query, all), wait.toSeconds())));
        }
        seen = own;
    }

    private static int coresOf(TrackedQuery query, List<RunningJob> jobs) {
        return jobs.stream()
                .filter(query::owns)
                .mapToInt(RunningJob::runningTasks)
                .sum();
    }
}
