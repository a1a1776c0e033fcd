package hypercube.core.schedule;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntSupplier;

/** What one round holds of the cluster: its slots and memory until it has joined, and its scratch space until it is closed. */
public final class RoundLease implements AutoCloseable {
    final long id;
    volatile CompletableFuture<Boolean> answer = new CompletableFuture<>();
    volatile boolean hasRunConcurrently;

    private final Scheduler scheduler;
    private volatile IntSupplier tasksInDemand;
    private int openTasks = -1;

    RoundLease(long id, Scheduler scheduler) {
        this.id = id;
        this.scheduler = scheduler;
    }

    /**
     * Waits until the round may map. It fails with {@code DISK_FULL} if the exact size will never fit the disks.
     *
     * @return false if the demand is a forecast which does not fit them now
     */
    public boolean await(RoundDemand demand) throws InterruptedException {
        answer = new CompletableFuture<>();
        scheduler.request(this, demand);
        try {
            return answer.get();
        } catch (ExecutionException refusal) {
            throw (RuntimeException) refusal.getCause();
        }
    }

    /** The tiles are on the disks, and the cells may yet put {@code unwritten} there. Both are bytes by executor. */
    public void mapped(Map<String, Long> written, Map<String, Long> unwritten) {
        scheduler.post(new SchedulerEvent.RoundMapped(id, written, unwritten));
    }

    /**
     * Says how far the join is. It may be called for every slice, since only what is news is passed on.
     *
     * @param inDemand how many of the open tasks a reader is still expected to finish. It is asked at each measurement,
     *     since a reader that goes away tells nobody
     */
    public synchronized void advanced(int open, IntSupplier inDemand) {
        tasksInDemand = inDemand;
        if (open != openTasks) {
            openTasks = open;
            scheduler.post(new SchedulerEvent.RoundAdvanced(id, open));
        }
    }

    /** Gives back the slots and the memory. Returns whether this was the first call. */
    public boolean finish() {
        tasksInDemand = null;
        return scheduler.finish(this);
    }

    /** Whether another round has ever run beside this one. */
    public boolean hasRunConcurrently() {
        return hasRunConcurrently;
    }

    /** To be called once the round's files are deleted. */
    @Override
    public void close() {
        finish();
        scheduler.post(new SchedulerEvent.RoundClosed(id));
    }

    void reportDemand() {
        IntSupplier inDemand = tasksInDemand;
        if (inDemand != null) {
            scheduler.post(new SchedulerEvent.RoundAdvanced(id, inDemand.getAsInt()));
        }
    }
}
