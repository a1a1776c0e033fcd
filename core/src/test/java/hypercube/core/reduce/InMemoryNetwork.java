package hypercube.core.reduce;

import hypercube.core.exchange.PeerExchange;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Joins some members' exchanges. It delays messages, repeats them, and loses their receipts, so that they are sent again.
 * As a driver does, it closes every exchange when one breaks.
 */
final class InMemoryNetwork implements AutoCloseable {
    enum Loss {
        /** The sender is told, and its second try gets through. */
        ONCE,
        /** The sender is told, each time that it tries. */
        FOR_GOOD,
        /** The sender gets a receipt all the same. */
        UNNOTICED
    }

    private static final int LONGEST_DELAY_MICROS = 200;

    final List<PeerExchange> exchanges;

    /** All the state below is this thread's. */
    private final ScheduledExecutorService wire = Executors.newSingleThreadScheduledExecutor();

    private final Random random;
    private final byte[][] latest;
    private Loss loss;
    private int messagesBeforeLoss = -1;
    private byte[] lost;
    private volatile boolean hasLost;

    InMemoryNetwork(int members, long seed) {
        random = new Random(seed);
        latest = new byte[members * members][];
        exchanges = IntStream.range(0, members)
                .mapToObj(member -> new PeerExchange(member, members, new Port(member)))
                .toList();
        exchanges.forEach(exchange ->
                exchange.broken().whenComplete((never, cause) -> exchanges.forEach(other -> other.close(cause))));
    }

    /** Loses one message, after so many others. */
    void lose(Loss how, int after) {
        wire.execute(() -> {
            loss = how;
            messagesBeforeLoss = after;
        });
    }

    boolean hasLost() {
        return hasLost;
    }

    @Override
    public void close() {
        exchanges.forEach(exchange -> exchange.close(new IOException("The test has ended")));
        wire.shutdownNow();
    }

    private final class Port implements PeerExchange.Host {
        private final int self;

        Port(int self) {
            this.self = self;
        }

        @Override
        public CompletableFuture<?> send(int peer, byte[] message) {
            var receipt = new CompletableFuture<Void>();
            wire.execute(() -> later(() -> carry(peer, message, receipt)));
            return receipt;
        }

        @Override
        public void hear(byte[] notice) {}

        private void carry(int peer, byte[] message, CompletableFuture<Void> receipt) {
            int link = self * exchanges.size() + peer;
            boolean isFirstTry = latest[link] != message;
            latest[link] = message;
            if (isFirstTry && messagesBeforeLoss-- == 0 || message == lost && loss == Loss.FOR_GOOD) {
                lose(message, receipt);
                return;
            }
            exchanges.get(peer).receive(message);
            if (random.nextInt(8) == 0) later(() -> exchanges.get(peer).receive(message));
            if (isFirstTry && random.nextInt(8) == 0) {
                receipt.completeExceptionally(new IOException("The receipt was lost"));
            } else {
                receipt.complete(null);
            }
        }

        private void lose(byte[] message, CompletableFuture<Void> receipt) {
            lost = message;
            hasLost = true;
            if (loss == Loss.UNNOTICED) {
                // The gap shows only in a later message, so there has to be one.
                exchanges.get(self).announce(new byte[0]);
                receipt.complete(null);
            } else {
                receipt.completeExceptionally(new IOException("The message was lost"));
            }
        }

        private void later(Runnable event) {
            wire.schedule(event, random.nextInt(4) * LONGEST_DELAY_MICROS / 3, TimeUnit.MICROSECONDS);
        }
    }
}
