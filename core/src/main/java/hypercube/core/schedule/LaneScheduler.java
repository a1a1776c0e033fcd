package hypercube.core.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which wide job gets an executor's next lane, which is a thread that computes one partition.
 *
 * <p>An executor has a lane for each core. The next goes to the analyst who has fewest, and then to the oldest job. The
 * lanes of a query that is held to its share are lent to the others, and an interactive query's first lanes need not wait
 * for a long partition to end. {@link FairShares} holds only so many queries, which bounds the lanes.
 *
 * <p>The caller holds a lock around each call.
 */
public final class LaneScheduler<J extends LaneScheduler.Job> {
    public interface Job {
        String analyst();

        boolean isInteractive();

        /** Whether its query's threads pause while others want their cores. */
        boolean isHeld();

        boolean hasWaitingPartitions();
    }

    /** What an analyst asks by hand does not wait behind the same analyst's part of a night. */
    private record Claimant(String analyst, boolean isInteractive) {
        Claimant(Job job) {
            this(job.analyst(), job.isInteractive());
        }
    }

    private final int cores;
    private final Map<J, Integer> lanesByJob = new LinkedHashMap<>();

    public LaneScheduler(int cores) {
        this.cores = cores;
    }

    public void add(J job) {
        lanesByJob.put(job, 0);
    }

    /** Gives a lane to one job, if any may have one now. The job keeps it until {@link #release}. */
    public Optional<J> next() {
        Map<Claimant, Integer> byClaimant = new HashMap<>();
        lanesByJob.forEach((job, lanes) -> byClaimant.merge(new Claimant(job), lanes, Integer::sum));
        int all = byClaimant.values().stream().mapToInt(Integer::intValue).sum();
        int unheld = lanesByJob.entrySet().stream()
                .filter(entry -> !entry.getKey().isHeld())
                .mapToInt(Map.Entry::getValue)
                .sum();
        Optional<J> chosen = lanesByJob.keySet().stream()
                .filter(job ->
                        job.hasWaitingPartitions() && hasRoom(job, byClaimant.get(new Claimant(job)), all, unheld))
                .min(Comparator.comparing((J job) -> job.isHeld())
                        .thenComparing(job -> byClaimant.get(new Claimant(job)))
                        .thenComparing(job -> !job.isInteractive()));
        chosen.ifPresent(job -> lanesByJob.merge(job, 1, Integer::sum));
        return chosen;
    }

    public void release(J job) {
        lanesByJob.merge(job, -1, Integer::sum);
    }

    /** Forgets the job if it has no lane and wants none, and tells whether this call did so. */
    public boolean removeIfDone(J job) {
        return !job.hasWaitingPartitions() && lanesByJob.remove(job, 0);
    }

    public Map<J, Integer> lanesByJob() {
        return Map.copyOf(lanesByJob);
    }

    private boolean hasRoom(J job, int own, int all, int unheld) {
        if (job.isHeld()) {
            // It must not take the lanes that it has lent. But it keeps one, or busy others would stop it altogether.
            return all < cores || lanesByJob.get(job) == 0;
        }
        int reserve = Math.max(1, cores / 2);
        boolean isUrgent = job.isInteractive() && own < reserve;
        return unheld < cores + (isUrgent ? reserve : 0);
    }
}
