package hypercube.gateway.leadership;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/**
 * Whether this gateway is the active one, as far as it knows. Any thread may ask. A process starts as a standby, becomes
 * active at most once, and exits when it has been deposed.
 *
 * <p>A gateway that is frozen or cut off may believe that it is active after another has taken over. So this decides
 * who does the work, and must never decide whether an answer is right: whatever is published needs a fence of its own.
 */
public final class Leadership {
    private static final GatewayIdentity SOLE = new GatewayIdentity("", "");

    /** A standby that can work takes an offer within a second. */
    private static final Duration OFFER_LASTS = Duration.ofSeconds(3);

    private final GatewayIdentity self;
    private final CompletableFuture<Long> activated = new CompletableFuture<>();
    private final CompletableFuture<Long> deposed = new CompletableFuture<>();
    private Optional<GatewayIdentity> leader = Optional.empty();
    private long offerEndsNanos = System.nanoTime();
    private long successorDueNanos = offerEndsNanos;

    Leadership(GatewayIdentity self) {
        this.self = self;
    }

    /** For a driver that has no other gateway beside it, such as the embedded one. It is always active. */
    public static Leadership sole() {
        var sole = new Leadership(SOLE);
        sole.learn(SOLE, System.currentTimeMillis());
        return sole;
    }

    public synchronized boolean isActive() {
        return activated.isDone() && !deposed.isDone();
    }

    /** The active gateway. Empty until ZooKeeper has first answered. */
    public synchronized Optional<GatewayIdentity> leader() {
        return leader;
    }

    /**
     * Gives the action this gateway's epoch, on a thread of its own, as soon as the gateway is active. An epoch is above
     * its predecessor's, and at least the time in milliseconds, so epochs also grow if ZooKeeper has lost its data.
     */
    public void whenActive(LongConsumer action) {
        after(activated, action);
    }

    /** Runs the action on a thread of its own when another gateway has taken over. The process may end first. */
    public void whenDeposed(Runnable action) {
        after(deposed, successorsEpoch -> action.run());
    }

    /** Lets a standby take over, since this gateway cannot work. If none does, this one stays active. */
    public synchronized void offerLead() {
        if (isActive() && !self.equals(SOLE)) {
            long end = System.nanoTime() + OFFER_LASTS.toNanos();
            successorDueNanos = isOffering() ? successorDueNanos : end;
            offerEndsNanos = end;
        }
    }

    /** Whether the lead has only just been offered, so that a session opened here would probably be lost. */
    public synchronized boolean expectsSuccessor() {
        return successorDueNanos - System.nanoTime() > 0;
    }

    boolean isDeposed() {
        return deposed.isDone();
    }

    synchronized boolean isOffering() {
        return offerEndsNanos - System.nanoTime() > 0;
    }

    /** Waits until the active gateway is another than the one given, and says whether it is. */
    public synchronized boolean awaitOtherLeader(Optional<GatewayIdentity> than, Duration longest)
            throws InterruptedException {
        long end = System.nanoTime() + longest.toNanos();
        while (leader.equals(than) && end - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
        }
        return !leader.equals(than);
    }

    synchronized void learn(GatewayIdentity active, long epoch) {
        leader = Optional.of(active);
        if (active.equals(self)) {
            activated.complete(epoch);
        } else if (activated.isDone()) {
            deposed.complete(epoch);
        }
        notifyAll();
    }

    private static void after(CompletableFuture<Long> event, LongConsumer action) {
        event.thenAccept(epoch -> {
            var thread = new Thread(() -> action.accept(epoch), "leadership-listener");
            thread.setUncaughtExceptionHandler((ended, failure) ->
                    LoggerFactory.getLogger(Leadership.class).error("A step of the takeover has failed", failure));
            thread.setDaemon(true);
            thread.start();
        });
    }
}
