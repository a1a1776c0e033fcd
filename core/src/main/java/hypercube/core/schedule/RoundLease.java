package hypercube.core.schedule;

import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** What one round holds of the cluster: its tasks and memory until it has joined, and its scratch space until it is closed. */
public final class RoundLease implements AutoCloseable {
    private final long id;
    private final Scheduler scheduler;
    volatile CompletableFuture<OptionalInt> answer;
    private volatile SlotAllowance allowance = SlotAllowance.ALONE;
    private volatile boolean hasAlwaysBeenAlone = true;
    private int openTasks = -1;
    private double fractionDone;

    RoundLease(long id, Scheduler scheduler) {
        this.id = id;
        this.scheduler = scheduler;
    }

    long id() {
        return id;
    }

    /**
     * Completes when the round may map, with the number of tasks that it may have. That is empty if the demand is a
     * forecast which does not fit the disks. It fails with {@code DISK_FULL} if the exact size never will.
     */
    public CompletableFuture<OptionalInt> request(RoundDemand demand) {
        answer = new CompletableFuture<>();
        scheduler.post(new SchedulerEvent.RoundRequested(id, demand));
        return answer.copy();
    }

    /** The tiles are on the disks, and the cells may yet put {@code unwritten} there. Both are bytes by executor. */
    public void mapped(Map<String, Long> written, Map<String, Long> unwritten) {
        scheduler.post(new SchedulerEvent.RoundMapped(id, written, unwritten));
    }

    /** Says how far the join is. It may be called for every slice, since only what is news is passed on. */
    public synchronized void advanced(int openTasks, double fractionDone) {
        if (openTasks != this.openTasks || fractionDone >= this.fractionDone + 1e-3) {
            this.openTasks = openTasks;
            this.fractionDone = fractionDone;
            scheduler.post(new SchedulerEvent.RoundAdvanced(id, openTasks));
        }
    }

    public SlotAllowance allowance() {
        return allowance;
    }

    public boolean hasAlwaysBeenAlone() {
        return hasAlwaysBeenAlone;
    }

    /** To be called once the round's files are deleted. */
    @Override
    public void close() {
        scheduler.close(this);
    }

    void allowance(SlotAllowance changed) {
        allowance = changed;
        hasAlwaysBeenAlone &= changed.isAlone();
    }
}
