package hypercube.core.reduce;

import hypercube.core.exchange.ExchangeHost;
import hypercube.core.exchange.MessageReceipt;
import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.RelayGrid;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Joins some members' exchanges. It delays messages, repeats them, and loses their receipts, so that they are sent again.
 * As a driver does, it closes every exchange when one breaks. With every other seed, the members relay.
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

    /** The members' clock runs fast, so that their pauses between tries are short. */
    private static final int MICROS_PER_MILLI = 20;

    final List<PeerExchange> exchanges;

    /** All the state below is this thread's. */
    private final ScheduledExecutorService wire = Executors.newSingleThreadScheduledExecutor();

    private final Random random;
    private final Set<byte[]> tried = Collections.newSetFromMap(new WeakHashMap<>());
    private Loss loss;
    private int messagesBeforeLoss = -1;
    private byte[] lost;
    private volatile boolean hasLost;

    InMemoryNetwork(int members, long seed) {
        random = new Random(seed);
        var grid = RelayGrid.of(members, seed % 2 == 0 ? members : 1);
        exchanges = IntStream.range(0, members)
                .mapToObj(member -> new PeerExchange(member, grid, new Port(member)))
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

    private final class Port implements ExchangeHost {
        private final int self;

        Port(int self) {
            this.self = self;
        }

        @Override
        public CompletableFuture<MessageReceipt> send(int peer, byte[] message) {
            var receipt = new CompletableFuture<MessageReceipt>();
            wire.execute(() -> later(() -> carry(peer, message, receipt)));
            return receipt;
        }

        @Override
        public int envelopeBytes() {
            return 0;
        }

        @Override
        public Future<?> schedule(long delayMillis, Runnable action) {
            return wire.schedule(action, delayMillis * MICROS_PER_MILLI, TimeUnit.MICROSECONDS);
        }

        @Override
        public void hear(byte[] notice) {}

        private void carry(int peer, byte[] message, CompletableFuture<MessageReceipt> receipt) {
            boolean isFirstTry = tried.add(message);
            if (isFirstTry && messagesBeforeLoss-- == 0 || message == lost && loss != Loss.ONCE) {
                lose(peer, message, receipt);
                return;
            }
            var answer = exchanges.get(peer).receive(message);
            if (random.nextInt(8) == 0) later(() -> exchanges.get(peer).receive(message));
            if (isFirstTry && random.nextInt(8) == 0) {
                receipt.completeExceptionally(new IOException("The receipt was lost"));
            } else {
                answer.thenAccept(receipt::complete);
            }
        }

        private void lose(int peer, byte[] message, CompletableFuture<MessageReceipt> receipt) {
            lost = message;
            hasLost = true;
            if (loss == Loss.UNNOTICED) {
                // The gap shows only in a later message, so there has to be one.
                exchanges.forEach(exchange -> exchange.announce(0, new byte[0]));
                exchanges.get(self).post(peer, new PeerExchange.Step(0, 0), new byte[0]);
                receipt.complete(MessageReceipt.TAKEN);
            } else {
                receipt.completeExceptionally(new IOException("The message was lost"));
            }
        }

        private void later(Runnable event) {
            wire.schedule(event, random.nextInt(4) * LONGEST_DELAY_MICROS / 3, TimeUnit.MICROSECONDS);
        }
    }
}
