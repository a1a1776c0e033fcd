package hypercube.gateway.leadership;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Whether this gateway is the active one, as far as it knows. Any thread may ask.
 *
 * <p>A gateway that is frozen or cut off may believe that it is active after another has taken over. So this decides
 * who does the work, and must never decide whether an answer is right: whatever is published needs a fence of its own.
 */
public final class Leadership {
    /** A standby that lives takes an offer within milliseconds. */
    private static final Duration OFFER_LASTS = Duration.ofSeconds(5);

    private record Listener(Runnable activated, Runnable deposed, Executor thread) {}

    private final GatewayIdentity self;
    private final List<Listener> listeners = new ArrayList<>();
    private Optional<LeaderRecord> known = Optional.empty();
    private boolean claiming;
    private long leadExpectedByNanos;
    private long offerEndsNanos = System.nanoTime();
    private boolean electionHasNews;

    Leadership(GatewayIdentity self) {
        this.self = self;
    }

    /** For a driver that has no other gateway beside it, such as the embedded one. It is always active. */
    public static Leadership sole() {
        var sole = new Leadership(new GatewayIdentity("", ""));
        sole.learn(LeaderRecord.ledBy(sole.self));
        return sole;
    }

    public GatewayIdentity self() {
        return self;
    }

    public synchronized boolean isActive() {
        return leader().filter(self::equals).isPresent();
    }

    /** The active gateway. Empty until ZooKeeper has first answered. */
    public synchronized Optional<GatewayIdentity> leader() {
        return known.map(LeaderRecord::leader);
    }

    /** Runs the action each time that this gateway becomes active, and now if it is. */
    public void whenActive(Runnable action) {
        onChange(action, () -> {});
    }

    /**
     * As {@link #whenActive}, with a second action for each time that another gateway has taken over. The two run in
     * turn on a thread of their own, and may block.
     */
    public synchronized void onChange(Runnable activated, Runnable deposed) {
        var thread = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("leadership-listener")
                .build());
        listeners.add(new Listener(activated, deposed, thread));
        if (isActive()) {
            thread.execute(activated);
        }
    }

    /** Waits until the active gateway is another than the one given, and says whether it is. */
    public boolean awaitOtherLeader(Optional<GatewayIdentity> than, Duration longest) throws InterruptedException {
        return await(() -> !leader().equals(than), longest);
    }

    /**
     * Asks the active gateway to {@link #handOver}, until this one has become active.
     *
     * @param expectedWithin for how long {@link #expectsLead} is to say so
     */
    public synchronized void claim(Duration expectedWithin) {
        claiming = !isActive();
        leadExpectedByNanos = System.nanoTime() + expectedWithin.toNanos();
        wakeElection();
    }

    /** Whether this standby is about to take over, so that a session opened at the active gateway would soon be lost. */
    public synchronized boolean expectsLead() {
        return claiming && leadExpectedByNanos - System.nanoTime() > 0;
    }

    /** Waits until this gateway is active, and a standby has asked for the lead. */
    public synchronized void awaitClaim() throws InterruptedException {
        while (!isActive() || known.orElseThrow().claimant() == null) {
            wait();
        }
    }

    /**
     * Offers the lead to the standby that has asked for it, or else to any. Says whether it was taken. If not, this
     * gateway stays active.
     */
    public synchronized boolean handOver() throws InterruptedException {
        offer();
        return await(() -> !isActive(), OFFER_LASTS);
    }

    /** As {@link #handOver}, without waiting. */
    public synchronized void offer() {
        if (isActive()) {
            offerEndsNanos = System.nanoTime() + OFFER_LASTS.toNanos();
            wakeElection();
        }
    }

    /** What this gateway would have the record say. */
    synchronized LeaderRecord revise(LeaderRecord record, boolean leaderIsGone) {
        return record.leader().equals(self)
                ? record.revisedByLeader(offerEndsNanos - System.nanoTime() > 0)
                : record.revisedBy(self, leaderIsGone, claiming);
    }

    synchronized void learn(LeaderRecord record) {
        boolean wasActive = isActive();
        known = Optional.of(record);
        if (isActive() != wasActive) {
            claiming = false;
            offerEndsNanos = System.nanoTime();
            listeners.forEach(listener -> listener.thread.execute(wasActive ? listener.deposed : listener.activated));
        }
        notifyAll();
    }

    synchronized void wakeElection() {
        electionHasNews = true;
        notifyAll();
    }

    synchronized void awaitElectionNews(Duration longest) throws InterruptedException {
        await(() -> electionHasNews, longest);
        electionHasNews = false;
    }

    private synchronized boolean await(BooleanSupplier condition, Duration longest) throws InterruptedException {
        long end = System.nanoTime() + longest.toNanos();
        while (!condition.getAsBoolean() && end - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
        }
        return condition.getAsBoolean();
    }
}
