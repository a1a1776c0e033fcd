package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.exchange.PeerExchange.Delivery;
import hypercube.core.exchange.PeerExchange.Step;
import hypercube.core.exchange.SimulatedNetwork.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every part arrives once, in few messages and over few links, whatever the network does short of losing a member. */
class PeerExchangeTest {
    private static final BiPredicate<Integer, Integer> ALL = (from, to) -> true;
    private static final BiPredicate<Integer, Integer> SOME = (from, to) -> (31 * from + to) % 23 == 0;

    private SimulatedNetwork network;

    @ParameterizedTest
    @ValueSource(ints = {32, 250, 1000})
    void messagesAndPeersGrowAsTheSquareRoot(int members) {
        relayAmong(members);
        var step = new RunningStep(7, ALL, 50);
        network.runFor(70);
        step.check();
        long messages = most(member -> member.sentMessages);
        long peers = most(member -> member.peers.size());
        System.out.printf(
                "%d members: %d messages each, at most %d, to at most %d peers%n",
                members, total(member -> member.sentMessages) / members, messages, peers);
        assertTrue(messages <= 4 * Math.sqrt(members), messages + " messages");
        assertTrue(peers <= 3 * Math.sqrt(members), peers + " peers");
        assertTrue(most(member -> member.mostInFlight) <= OutgoingLinks.MOST_MESSAGES_IN_FLIGHT);
        assertEquals(total(member -> member.sentBytes), total(member -> member.exchange.sentBytes(7)));
    }

    @Test
    void aLightStepPassesAHeavyOneOnTheSameLink() {
        relayAmong(2);
        var heavy = new Step(1, 0);
        IntStream.range(0, 40).forEach(any -> network.members.get(0).exchange.postAtOnce(1, heavy, new byte[1 << 20]));
        var deliveries = network.members.stream()
                .map(member -> member.exchange.finish(heavy))
                .toList();
        var light = new RunningStep(2, ALL, 1);
        while (light.deliveries.size() < 2
                || !light.deliveries.values().stream().allMatch(CompletableFuture::isDone)) {
            network.runFor(1);
        }
        light.check();
        assertFalse(deliveries.get(1).isDone());

        network.runFor(60_000);
        assertEquals(40, deliveries.get(1).getNow(null).parts().size());
    }

    @Test
    void aPassWithLargePartsPassesShardsThatAreShipped() {
        relayAmong(2);
        var shipping = new Step(-1, 0);
        var pass = new Step(1, 0);
        var sender = network.members.get(0).exchange;
        var receiver = network.members.get(1).exchange;
        IntStream.range(0, 40).forEach(any -> sender.postAtOnce(1, shipping, new byte[1 << 20]));
        sender.postAtOnce(1, pass, new byte[1 << 20]);
        sender.finish(shipping);
        sender.finish(pass);
        var shipped = receiver.finish(shipping);
        var passed = receiver.finish(pass);
        while (!passed.isDone()) {
            network.runFor(1);
        }
        assertFalse(shipped.isDone());

        network.runFor(60_000);
        assertEquals(40, shipped.getNow(null).parts().size());
    }

    @Test
    void aStepWithoutPartsCostsTwoMessagesForEachMember() {
        relayAmong(1000);
        var step = new RunningStep(999, (from, to) -> false, 50);
        network.runFor(1000);
        step.check();
        assertEquals(2 * 999, total(member -> member.sentMessages));
    }

    @Test
    void everyShapeOfGridDeliversWithEveryRootBeforeAnyTick() {
        for (int members = 1; members <= 27; members++) {
            for (int mostDirect : new int[] {1, members}) {
                network = new SimulatedNetwork(RelayGrid.of(members, mostDirect));
                network.delayMillis = (from, to) -> network.random.nextInt(5);
                var steps = IntStream.range(0, members)
                        .mapToObj(root -> new RunningStep(-root, ALL, 20))
                        .toList();
                network.runFor(90);
                steps.forEach(RunningStep::check);
            }
        }
    }

    @Test
    void aMemberWaitsForAPartThatIsLateAlthoughAllHaveFinished() {
        relayAmong(16);
        network.delayMillis = (from, to) -> from == 5 && to == 6 ? 1000 : 1;
        var step = new RunningStep(0, (from, to) -> from == 5 && to == 10, 1);
        network.runFor(990);
        step.deliveries.forEach((member, delivery) -> assertEquals(member != 10, delivery.isDone()));
        network.runFor(20);
        step.check();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 1000})
    void lossRepeatsDelaysAndCutsCostNoPartAndNoNotice(int members) {
        relayAmong(members);
        network.mishapChance = 0.005;
        network.delayMillis = (from, to) ->
                (from * 7919 + to * 104_729) % 211 == 0 ? SimulatedNetwork.CUT : network.random.nextInt(40);
        var steps = IntStream.range(0, 3)
                .mapToObj(index -> new RunningStep(83 * index, SOME, 500))
                .toList();
        for (byte index = 0; index < 5; index++) {
            byte[] notice = {index};
            network.after(100 * index, () -> network.members.get(17).exchange.announce(0, notice));
        }
        network.runFor(60_000);
        assertTrue(network.mishaps > members);
        steps.forEach(RunningStep::check);
        for (Member member : network.members) {
            assertEquals(
                    List.of(0, 1, 2, 3, 4),
                    member.notices.stream().map(notice -> (int) notice[0]).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SimulatedNetwork.CUT, SimulatedNetwork.REFUSED, 5000, 20_000})
    void aBadLinkDelaysOneStepAndIsUsedAgainLater(int delay) {
        network = new SimulatedNetwork(RelayGrid.of(4, 4));
        network.delayMillis = (from, to) -> from + to == 1 ? delay : 1;
        var first = new RunningStep(0, ALL, 1);
        network.runFor(40);
        assertFalse(first.deliveries.get(0).isDone());
        network.runFor(2000);
        first.check();
        network.runFor(20_000);
        assertTrue(messagesOfAQuickStep(4) > 6);
        network.delayMillis = (from, to) -> 1;
        network.runFor(20_000);
        assertEquals(6, messagesOfAQuickStep(8));
    }

    @Test
    void twoMembersOutlastAShortOutage() {
        relayAmong(2);
        network.delayMillis = (from, to) -> network.nowMillis < 3000 ? SimulatedNetwork.REFUSED : 1;
        var step = new RunningStep(0, ALL, 1);
        network.runFor(6000);
        assertTrue(network.mishaps > 2);
        step.check();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void aMemberThatIsCutOffIsTheOnlyOneGivenUp(boolean isDeaf, boolean isMute) {
        relayAmong(250);
        network.delayMillis = (from, to) -> isDeaf && to == 40 || isMute && from == 40 ? SimulatedNetwork.CUT : 1;
        var step = new RunningStep(0, ALL, 1);
        network.runFor(2 * SimulatedNetwork.TIMEOUT_MILLIS);
        var suspects = network.members.stream()
                .filter(member -> member.exchange.isBroken())
                .map(member -> assertThrows(CompletionException.class, member.exchange.broken()::join))
                .map(failure -> assertInstanceOf(UnreachableMemberException.class, failure.getCause())
                        .suspect());
        assertEquals(List.of(40), suspects.distinct().toList());
        var delivery = step.deliveries.get(40);
        assertTrue(!delivery.isDone() || delivery.isCompletedExceptionally());
    }

    /** Members 0 and 1 relay for each other, and their links onwards are slow. */
    @Test
    void fullRelaysSlowTheirSendersWithoutDeadlock() {
        network = new SimulatedNetwork(new RelayGrid(4, 2, false));
        network.delayMillis = (from, to) -> to == from + 2 ? 1000 : 1;
        var step = new Step(0, 0);
        byte[] part = new byte[1 << 20];
        int[] arrived = new int[4];
        network.members.forEach(member -> member.exchange.divert(step, any -> arrived[member.self]++));
        for (int index = 0; index < 60; index++) {
            network.members.get(0).exchange.post(3, step, part);
            network.members.get(1).exchange.post(2, step, part);
        }
        var deliveries = network.members.stream()
                .map(member -> member.exchange.finish(step))
                .toList();
        network.runFor(900);
        long held = most(member -> member.receivedBytes);
        assertTrue(held > OutgoingLinks.MOST_RELAYED_BYTES);
        assertTrue(held < OutgoingLinks.MOST_RELAYED_BYTES + 3 * OutgoingLinks.MESSAGE_BYTES, held + " bytes");
        network.runFor(60_000);
        deliveries.forEach(
                delivery -> assertEquals(List.of(), delivery.getNow(null).parts()));
        assertEquals(List.of(0, 0, 60, 60), IntStream.of(arrived).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05})
    void bulkCrossesTheNetworkOnceAndItsRemainderIsRelayed(double mishapChance) {
        relayAmong(9);
        network.mishapChance = mishapChance;
        var step = new Step(1, 0);
        byte[] part = new byte[StepInbox.SHORTCUT_BYTES / 8];
        for (Member member : network.members) {
            IntStream.range(0, 9 * 25).forEach(index -> member.exchange.post(index % 9, step, part));
        }
        var deliveries = network.members.stream()
                .map(member -> member.exchange.finish(step))
                .toList();
        network.runFor(60_000);
        deliveries.forEach(
                delivery -> assertEquals(9 * 25, delivery.getNow(null).parts().size()));
        assertEquals(mishapChance > 0, network.mishaps > 0);
        if (mishapChance == 0) {
            // Each member has eight peers, and six of them are in other columns.
            assertEquals(8 * 25 + 6, total(member -> member.sentBytes) / 9.0 / part.length, 2);
        }
    }

    private void relayAmong(int members) {
        network = new SimulatedNetwork(RelayGrid.of(members, 1));
    }

    private long messagesOfAQuickStep(long operation) {
        long before = total(member -> member.sentMessages);
        var step = new RunningStep(operation, (from, to) -> false, 1);
        network.runFor(20);
        step.check();
        return total(member -> member.sentMessages) - before;
    }

    private long most(ToLongFunction<Member> figure) {
        return network.members.stream().mapToLong(figure).max().orElseThrow();
    }

    private long total(ToLongFunction<Member> figure) {
        return network.members.stream().mapToLong(figure).sum();
    }

    private static byte[] encode(int number) {
        return new ByteWriter(10).number(number).toArray();
    }

    private static int decode(byte[] bytes) {
        return new ByteReader(bytes).smallNumber();
    }

    private static byte[] sum(List<byte[]> counts) {
        return encode(counts.stream().mapToInt(PeerExchangeTest::decode).sum());
    }

    /** At some moment, each member posts to the chosen members a part that names both, and counts its own number. */
    private final class RunningStep {
        final Map<Integer, CompletableFuture<Delivery>> deliveries = new HashMap<>();

        private final BiPredicate<Integer, Integer> isSent;
        private final int size = network.members.size();

        RunningStep(long operation, BiPredicate<Integer, Integer> isSent, int spreadMillis) {
            this.isSent = isSent;
            var step = new Step(operation, 0);
            for (Member member : network.members) {
                network.after(network.random.nextInt(spreadMillis), () -> {
                    IntStream.range(0, size)
                            .filter(to -> isSent.test(member.self, to))
                            .forEach(to -> member.exchange.post(to, step, encode(member.self * size + to)));
                    deliveries.put(
                            member.self, member.exchange.finish(step, encode(member.self + 1), PeerExchangeTest::sum));
                });
            }
        }

        void check() {
            for (Member member : network.members) {
                assertTrue(deliveries.get(member.self).isDone(), () -> "member " + member.self + " still waits");
                Delivery delivery = deliveries.get(member.self).join();
                var expected = IntStream.range(0, size)
                        .filter(from -> isSent.test(from, member.self))
                        .mapToObj(from -> from * size + member.self);
                assertEquals(
                        expected.toList(),
                        delivery.parts().stream()
                                .map(PeerExchangeTest::decode)
                                .sorted()
                                .toList());
                assertEquals(size * (size + 1) / 2, decode(delivery.counts()));
                assertFalse(member.exchange.isBroken());
            }
        }
    }
}
