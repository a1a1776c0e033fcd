package hypercube.core.exchange;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/**
 * Gets a message to a peer although the link to it is slow or down. A try that fails or stays silent is followed by
 * another, in turn by a detour through a third member and directly. The first receipt counts, and the peer drops the
 * other copies by their number. A detour that has worked is kept for a while.
 */
final class RetryingSender {
    private static final int MOST_TRIES = 8;
    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long SILENCE_MILLIS = 1500;
    private static final long DETOUR_MILLIS = 30_000;

    /** A large message gets more time, so that a busy network is not sent everything twice. */
    private static final int SLOWEST_BYTES_PER_MILLI = 256;

    private final int self;
    private final RelayGrid grid;
    private final ExchangeHost host;

    /** By peer. */
    private final Map<Integer, Integer> detours = new ConcurrentHashMap<>();

    private volatile boolean isClosed;

    RetryingSender(int self, RelayGrid grid, ExchangeHost host) {
        this.self = self;
        this.grid = grid;
        this.host = host;
    }

    /**
     * Fails with an {@link UnreachableMemberException} once every try has.
     *
     * @param onCrossing is run for each time that the message is put on the network
     */
    CompletableFuture<MessageReceipt> send(int peer, byte[] message, Runnable onCrossing) {
        var transmission = new Transmission(peer, message, onCrossing);
        transmission.begin(0);
        return transmission.receipt;
    }

    /** Serves as another member's detour. The answer comes in time to tell that member that it is not cut off itself. */
    CompletableFuture<MessageReceipt> passOn(int receiver, byte[] message) {
        var receipt = host.send(receiver, message).exceptionally(failure -> MessageReceipt.NOT_PASSED_ON);
        Future<?> alarm = host.schedule(silenceMillis(message), () -> receipt.complete(MessageReceipt.NOT_PASSED_ON));
        return receipt.whenComplete((answer, never) -> alarm.cancel(false));
    }

    void close() {
        isClosed = true;
    }

    private static long silenceMillis(byte[] message) {
        return SILENCE_MILLIS + message.length / SLOWEST_BYTES_PER_MILLI;
    }

    private final class Transmission {
        final CompletableFuture<MessageReceipt> receipt = new CompletableFuture<>();

        private final int peer;
        private final byte[] message;
        private final Runnable onCrossing;
        private int begun;
        private int failed;
        private boolean hasWitness;
        private Throwable lastFailure;
        private volatile boolean isDetourOnTrial;

        Transmission(int peer, byte[] message, Runnable onCrossing) {
            this.peer = peer;
            this.message = message;
            this.onCrossing = onCrossing;
        }

        void begin(int attempt) {
            if (!claim(attempt)) {
                return;
            }
            int via = route(attempt);
            onCrossing.run();
            if (via != peer) {
                onCrossing.run();
            }
            Future<?> alarm = host.schedule(silenceMillis(message), () -> begin(attempt + 1));
            host.send(via, message).whenComplete((answer, failure) -> {
                if (failure == null && answer != MessageReceipt.NOT_PASSED_ON) {
                    alarm.cancel(false);
                    succeed(attempt, via, answer);
                } else {
                    fail(attempt, failure);
                }
            });
        }

        /** Both the silence and the failure of a try call for the next one. */
        private synchronized boolean claim(int attempt) {
            boolean isDue = attempt == begun && attempt < MOST_TRIES && !receipt.isDone() && !isClosed;
            begun += isDue ? 1 : 0;
            return isDue;
        }

        private int route(int attempt) {
            if (attempt % 2 == 0) {
                return attempt == 0 ? detours.getOrDefault(peer, peer) : peer;
            }
            int[] others = grid.detours(self, peer).limit(MOST_TRIES / 2).toArray();
            return others.length == 0 ? peer : others[attempt / 2 % others.length];
        }

        private void succeed(int attempt, int via, MessageReceipt answer) {
            boolean isFirst = !receipt.isDone();
            if (via == peer && (isFirst || isDetourOnTrial)) {
                detours.remove(peer);
            } else if (isFirst && attempt > 0) {
                keepDetour(peer, via);
                // If a direct receipt follows at once, the peer had paused, and the link is sound.
                isDetourOnTrial = true;
                host.schedule(SILENCE_MILLIS / 4, () -> isDetourOnTrial = false);
            }
            receipt.complete(answer);
        }

        /** @param failure null if a third member has answered that it cannot reach the peer either */
        private void fail(int attempt, Throwable failure) {
            if (countFailure(failure) < MOST_TRIES) {
                host.schedule(FIRST_PAUSE_MILLIS << attempt, () -> begin(attempt + 1));
            } else {
                int suspect = hasWitness || grid.members() == 2 ? peer : self;
                receipt.completeExceptionally(new UnreachableMemberException(self, peer, suspect, lastFailure));
            }
        }

        private synchronized int countFailure(Throwable failure) {
            hasWitness |= failure == null;
            lastFailure = failure == null ? lastFailure : failure;
            return ++failed;
        }
    }

    private void keepDetour(int peer, int via) {
        detours.put(peer, via);
        host.schedule(DETOUR_MILLIS, () -> detours.remove(peer, via));
    }
}
