package hypercube.core.exchange;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/** The members of an exchange on one thread, under a clock that jumps from each event to the next. */
final class SimulatedNetwork {
    static final int TIMEOUT_MILLIS = 12_000;

    /** As a delay: nothing arrives, and the sender hears nothing. */
    static final int CUT = -1;

    /** As a delay: the sender is told at once that nothing has arrived. */
    static final int REFUSED = -2;

    private record Event(long millis, long serial, Runnable action) {}

    final List<Member> members;
    final Random random = new Random(1);

    /** By sender and receiver. */
    IntBinaryOperator delayMillis = (from, to) -> 1;

    /** The chance that a message is lost, that it is repeated, and that its receipt is lost. */
    double mishapChance;

    int mishaps;
    long nowMillis;

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::serial));
    private long serials;

    SimulatedNetwork(RelayGrid grid) {
        members = IntStream.range(0, grid.members())
                .mapToObj(self -> new Member(self, grid))
                .toList();
    }

    void after(long millis, Runnable action) {
        events.add(new Event(nowMillis + millis, serials++, action));
    }

    void runFor(long millis) {
        long end = nowMillis + millis;
        while (!events.isEmpty() && events.peek().millis() <= end) {
            Event next = events.remove();
            nowMillis = next.millis();
            next.action().run();
        }
        nowMillis = end;
    }

    private boolean hasMishap() {
        boolean has = random.nextDouble() < mishapChance;
        mishaps += has ? 1 : 0;
        return has;
    }

    final class Member implements ExchangeHost {
        final int self;
        final PeerExchange exchange;
        final Set<Integer> peers = new HashSet<>();
        final List<byte[]> notices = new ArrayList<>();
        int sentMessages;
        int mostInFlight;
        long sentBytes;
        long receivedBytes;

        private int inFlight;

        Member(int self, RelayGrid grid) {
            this.self = self;
            this.exchange = new PeerExchange(self, grid, this);
        }

        @Override
        public CompletableFuture<MessageReceipt> send(int peer, byte[] message) {
            peers.add(peer);
            sentMessages++;
            sentBytes += message.length + envelopeBytes();
            mostInFlight = Math.max(mostInFlight, ++inFlight);
            var receipt = new CompletableFuture<MessageReceipt>();
            int delay = delayMillis.applyAsInt(self, peer);
            after(delay == REFUSED ? 1 : TIMEOUT_MILLIS, () -> {
                if (!receipt.isDone()) {
                    receipt.completeExceptionally(new IOException("No answer"));
                }
            });
            if (delay < 0) {
                mishaps++;
            } else if (!hasMishap()) {
                after(delay, () -> members.get(peer).receive(message, receipt));
            }
            return receipt.whenComplete((answer, failure) -> inFlight--);
        }

        @Override
        public int envelopeBytes() {
            return 300;
        }

        @Override
        public Future<?> schedule(long millis, Runnable action) {
            var alarm = new CompletableFuture<Void>();
            after(millis, () -> {
                if (alarm.complete(null)) {
                    action.run();
                }
            });
            return alarm;
        }

        @Override
        public void hear(byte[] notice) {
            notices.add(notice);
        }

        private void receive(byte[] message, CompletableFuture<MessageReceipt> receipt) {
            receivedBytes += message.length;
            if (hasMishap()) {
                after(random.nextInt(5000), () -> exchange.receive(message));
            }
            exchange.receive(message).thenAccept(answer -> {
                if (!hasMishap()) {
                    after(1, () -> receipt.complete(answer));
                }
            });
        }
    }
}
