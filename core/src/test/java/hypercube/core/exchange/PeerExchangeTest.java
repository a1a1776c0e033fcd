package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchange's bounds, over a network that delivers messages in a random order on the test's own thread. */
class PeerExchangeTest {
    private static final PeerExchange.Step STEP = new PeerExchange.Step(1, 0);

    private record Message(int from, int to, byte[] bytes, CompletableFuture<Void> receipt) {}

    private final Random random = new Random(1);
    private final List<Message> wire = new ArrayList<>();
    private final List<Set<Integer>> peers = new ArrayList<>();
    private List<PeerExchange> members;
    private int[] inFlight;

    @ParameterizedTest
    @ValueSource(ints = {1, 40, 257, 300})
    void everyMemberGetsEveryOthersPart(int count) {
        connect(RelayGrid.of(count));
        for (PeerExchange member : members) {
            IntStream.range(0, count)
                    .forEach(to -> member.post(
                            to,
                            STEP,
                            ByteBuffer.allocate(4)
                                    .putInt(member.self() * count + to)
                                    .array()));
        }
        var deliveries =
                members.stream().map(member -> member.finish(STEP, new byte[0])).toList();
        deliver(message -> true);
        for (int to = 0; to < count; to++) {
            List<Integer> got = deliveries.get(to).getNow(null).parts().stream()
                    .map(part -> ByteBuffer.wrap(part).getInt())
                    .sorted()
                    .toList();
            assertEquals(
                    IntStream.iterate(to, n -> n + count).limit(count).boxed().toList(), got);
        }
    }

    @Test
    void ofAThousandMembersEachTalksToAboutTwiceTheSquareRoot() {
        connect(RelayGrid.of(1000));
        var deliveries =
                members.stream().map(member -> member.finish(STEP, new byte[0])).toList();
        deliver(message -> true);
        assertTrue(deliveries.stream().allMatch(CompletableFuture::isDone));
        assertTrue(peers.stream().allMatch(own -> own.size() <= 2 * 32));
    }

    @Test
    void aRelayThatCannotPassItsFramesOnSlowsTheSenders() {
        connect(new RelayGrid(6, 3));
        int each = (int) (PeerLinks.MOST_QUEUED_BYTES / PeerLinks.MESSAGE_BYTES) - 1;
        byte[] part = new byte[PeerLinks.MESSAGE_BYTES];
        IntStream.range(0, 2 * each).forEach(i -> members.get(i % 2).post(5, STEP, part));
        var deliveries =
                members.stream().map(member -> member.finish(STEP, new byte[0])).toList();

        deliver(message -> message.to() != 5);
        assertTrue(wire.stream().allMatch(message -> message.to() == 5));
        assertTrue(inFlight[0] > 0 && inFlight[1] > 0, "the relay holds its receipts back");
        assertFalse(deliveries.get(5).isDone());

        deliver(message -> true);
        assertEquals(2 * each, deliveries.get(5).getNow(null).parts().size());
    }

    private void connect(RelayGrid grid) {
        inFlight = new int[grid.members()];
        members = IntStream.range(0, grid.members())
                .mapToObj(self -> new PeerExchange(self, grid, hostOf(self, grid)))
                .toList();
    }

    private PeerExchange.Host hostOf(int self, RelayGrid grid) {
        peers.add(new HashSet<>());
        return new PeerExchange.Host() {
            @Override
            public CompletableFuture<?> send(int peer, byte[] bytes) {
                peers.get(self).add(peer);
                inFlight[self]++;
                var message = new Message(self, peer, bytes, new CompletableFuture<>());
                wire.add(message);
                return message.receipt();
            }

            @Override
            public void hear(byte[] notice) {}
        };
    }

    /** Until only messages that may not pass are left. */
    private void deliver(Predicate<Message> mayPass) {
        while (wire.stream().anyMatch(mayPass)) {
            int place = random.nextInt(wire.size());
            Message message = wire.get(place);
            if (mayPass.test(message)) {
                wire.set(place, wire.get(wire.size() - 1));
                wire.remove(wire.size() - 1);
                assertTrue(inFlight[message.from()] <= 2 * PeerLinks.MOST_IN_FLIGHT);
                members.get(message.to()).receive(message.bytes()).thenRun(() -> {
                    inFlight[message.from()]--;
                    message.receipt().complete(null);
                });
            }
        }
    }
}
