package hypercube.gateway.query;

import hypercube.core.schedule.MembershipEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The executors that this driver's queries run on, and whether a query should start on them now.
 *
 * <p>A join keeps the tasks that it was planned with. So after a time with too few executors, as at a takeover, queries
 * wait until every machine has one, or until no more arrive.
 */
public final class AvailableExecutors implements Consumer<MembershipEvent> {
    /** Queries wait for more executors until none has come for the first of these, and at most for the second. */
    private static final Duration BETWEEN_ARRIVALS = Duration.ofMillis(1500),
            LONGEST_GATHERING = Duration.ofSeconds(15);

    private final int configuredMachines;
    private final IntSupplier fewest;
    private final Map<String, Integer> coresByExecutor = new HashMap<>();
    private CompletableFuture<Void> gathered = new CompletableFuture<>();
    private long tooFewSinceNanos = System.nanoTime();
    private int arrivals;

    /** @param fewest with fewer executors than this, no query starts */
    AvailableExecutors(int configuredMachines, IntSupplier fewest) {
        this.configuredMachines = configuredMachines;
        this.fewest = fewest;
    }

    @Override
    public void accept(MembershipEvent event) {
        if (event instanceof MembershipEvent.Joined joined) {
            add(joined);
        } else if (event instanceof MembershipEvent.Lost) {
            remove(event.executor());
        }
    }

    /** How many this driver holds now. A standby holds none. */
    public synchronized int held() {
        return coresByExecutor.size();
    }

    public synchronized boolean hasHadAny() {
        return arrivals > 0;
    }

    /** How many machines a query can expect. */
    public synchronized int machines() {
        return gathered.isDone() ? held() : Math.max(held(), configuredMachines);
    }

    /** The cores of those machines. Each counts as one core until an executor has shown its size. */
    public synchronized int cores() {
        int cores = coresByExecutor.values().stream().mapToInt(each -> each).sum();
        return held() == 0 ? machines() : cores * machines() / held();
    }

    /** Completes when a query may start. */
    public synchronized CompletableFuture<Void> gathered() {
        gatherAgainIfTooFew();
        return !tooFew() && held() >= configuredMachines ? CompletableFuture.completedFuture(null) : gathered.copy();
    }

    /** For how long there have been too few. */
    synchronized Duration shortage() {
        return tooFew() ? Duration.ofNanos(System.nanoTime() - tooFewSinceNanos) : Duration.ZERO;
    }

    private synchronized void add(MembershipEvent.Joined joined) {
        coresByExecutor.put(joined.executor(), joined.cores());
        int arrival = ++arrivals;
        var current = gathered;
        if (!tooFew() && !current.isDone()) {
            after(LONGEST_GATHERING, () -> endGathering(current, true));
            after(
                    held() >= configuredMachines ? Duration.ZERO : BETWEEN_ARRIVALS,
                    () -> endGathering(current, isLatest(arrival)));
        }
    }

    private synchronized void remove(String executor) {
        if (!tooFew()) {
            tooFewSinceNanos = System.nanoTime();
        }
        coresByExecutor.remove(executor);
        gatherAgainIfTooFew();
    }

    private void gatherAgainIfTooFew() {
        if (tooFew() && gathered.isDone()) {
            gathered = new CompletableFuture<>();
        }
    }

    private boolean tooFew() {
        return held() < fewest.getAsInt();
    }

    private synchronized boolean isLatest(int arrival) {
        return arrival == arrivals;
    }

    private void endGathering(CompletableFuture<Void> gathering, boolean isDue) {
        if (isDue && !tooFew()) {
            gathering.complete(null);
        }
    }

    private static void after(Duration delay, Runnable action) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                .execute(action);
    }
}
