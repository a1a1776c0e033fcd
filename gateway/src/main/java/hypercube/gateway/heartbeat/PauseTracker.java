package hypercube.gateway.heartbeat;

import hypercube.gateway.heartbeat.HeartbeatMessage.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds the executors that keep being paused, and says when one has recovered. Every step of every query waits for each
 * of their pauses, however few shards they hold, so the cluster is quicker without them. See
 * journal/decisions/slow-machines.md.
 *
 * <p>An executor runs into <i>arrears</i> while it is paused for over a third of the time, and works them off otherwise.
 * These times are the executors' own readings, so a gateway that is slow itself blames nobody.
 *
 * <p>A withdrawal is a loss, and a query is sure to survive only one. So each loss begins a <i>truce</i>, in which nobody is
 * withdrawn. It doubles while withdrawals follow each other, since they then show a bad host or hour more than a bad machine.
 */
final class PauseTracker {
    private static final int TOLERATED_PART = 3;
    private static final int MOST_DOUBLINGS = 5;
    private static final int MOST_PAUSED = 3;

    enum Verdict {
        NONE,
        WITHDRAW,
        REPLACE
    }

    private static final class Account {
        long arrearsNanos;
        long steadyNanos;
    }

    private final long limitNanos;
    private final long restNanos;
    private final Map<String, Account> accounts = new HashMap<>();

    /** By executor, for how long one that was withdrawn must run steadily before it is replaced. */
    private final Map<String, Long> resting = new HashMap<>();

    /** By machine, so that one which keeps relapsing stays away for longer. */
    private final Map<String, Integer> withdrawals = new HashMap<>();

    private final LongSupplier clock;
    private long truceEndNanos;
    private long lastWithdrawalNanos;
    private int withdrawalsInARow;

    /** @param clock counts nanoseconds */
    PauseTracker(Duration patience, LongSupplier clock) {
        this.clock = clock;
        this.truceEndNanos = clock.getAsLong();
        this.limitNanos = patience.dividedBy(12).toNanos();
        this.restNanos = patience.toNanos();
    }

    synchronized Verdict hear(Address from, PauseMeter.Reading reading) {
        Account account = accounts.computeIfAbsent(from.executor(), any -> new Account());
        // No single pause can pass the limit, however long it was: it is over by the time that it is told.
        long added = Math.min(limitNanos, reading.pausedNanos() - reading.elapsedNanos() / TOLERATED_PART);
        account.arrearsNanos = Math.max(0, Math.min(2 * limitNanos, account.arrearsNanos + added));
        account.steadyNanos = account.arrearsNanos > 0 ? 0 : account.steadyNanos + reading.elapsedNanos();
        if (resting.containsKey(from.executor())) {
            boolean hasRecovered = account.steadyNanos >= resting.get(from.executor());
            if (hasRecovered) {
                resting.remove(from.executor());
            }
            return hasRecovered ? Verdict.REPLACE : Verdict.NONE;
        }
        if (account.steadyNanos > restNanos << MOST_DOUBLINGS) {
            withdrawals.remove(from.host());
        }
        if (added <= 0 || account.arrearsNanos <= limitNanos || clock.getAsLong() < truceEndNanos || !fewArePaused()) {
            return Verdict.NONE;
        }
        beginTruce(0);
        return Verdict.WITHDRAW;
    }

    /** A verdict to withdraw it has been carried out. */
    synchronized void withdrawn(Address executor) {
        int earlier = withdrawals.merge(executor.host(), 1, Integer::sum) - 1;
        resting.put(executor.executor(), restNanos << Math.min(earlier, MOST_DOUBLINGS));
        long now = clock.getAsLong();
        if (now - lastWithdrawalNanos > 2 * truceNanos(MOST_DOUBLINGS)) {
            withdrawalsInARow = 0;
        }
        lastWithdrawalNanos = now;
        beginTruce(withdrawalsInARow++);
    }

    synchronized void retain(Set<String> executors) {
        if (accounts.keySet().retainAll(executors)) {
            beginTruce(0);
        }
        resting.keySet().retainAll(executors);
    }

    private void beginTruce(int doublings) {
        truceEndNanos = Math.max(truceEndNanos, clock.getAsLong() + truceNanos(doublings));
    }

    private long truceNanos(int doublings) {
        return 2 * restNanos << Math.min(doublings, MOST_DOUBLINGS);
    }

    /** If many are, the cluster would be no quicker without one, since its steps would still wait for the others. */
    private boolean fewArePaused() {
        long behind = withArrearsOver(0);
        return behind < accounts.size()
                && behind <= Math.max(1, accounts.size() / 4)
                && withArrearsOver(limitNanos / 2) <= MOST_PAUSED;
    }

    private long withArrearsOver(long nanos) {
        return accounts.values().stream()
                .filter(account -> account.arrearsNanos > nanos)
                .count();
    }
}
