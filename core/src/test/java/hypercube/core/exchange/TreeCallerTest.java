package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver and its executors on one thread, under a simulated clock. */
class TreeCallerTest {
    private static final int DRIVER = -1;

    private final SimulatedNetwork clock = new SimulatedNetwork(RelayGrid.of(1, 1));
    private final CallTimer timer = clock.members.get(0)::schedule;
    private final List<Executor> executors = new ArrayList<>();
    private final Set<List<Integer>> links = new HashSet<>();
    private final TreeCaller caller = new TreeCaller(
            () -> executors.stream().map(one -> one.callee).toList(), members -> RelayGrid.of(members, 8), timer);

    private IntBinaryOperator delayMillis = (from, to) -> 1;
    private BiPredicate<Integer, Integer> isRefused = (from, to) -> false;
    private int driversMessages, repeatedRequests, largestBetweenPeers;

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 23, 250})
    void aCallCostsTheDriverOneMessageAndKeepsToTheGridsLinks(int count) {
        start(count);
        for (int call = 0; call < 100; call++) {
            var answers = callAll(call);
            clock.runFor(10);
            assertAnswered(call, answers, Set.of());
        }
        assertEquals(100, driversMessages);
        assertTrue(links.size() <= count * 3 * Math.sqrt(count), links.size() + " links");
        executors.forEach(one -> assertEquals(1, one.inbox.keptCalls(), "Only the last answer is still kept"));
    }

    @Test
    void aSlowExecutorDoesNotHoldBackTheOthersAnswers() {
        start(23);
        executors.get(7).workMillis = 60_000;
        var answers = callAll(0);
        clock.runFor(300);
        assertAnswered(0, answers, Set.of(7));
        clock.runFor(60_000);
        assertAnswered(0, answers, Set.of());
        assertEquals(2, driversMessages);
    }

    @Test
    void aLongCallIsAskedAboutByTheTree() {
        start(23);
        executors.forEach(one -> one.workMillis = 2500);
        var answers = callAll(0);
        clock.runFor(2520);
        assertAnswered(0, answers, Set.of());
        assertEquals(4, driversMessages);
        assertEachRan(1, Set.of());
    }

    /** The first call's root is any of them, so each is tried as a root, a relay or a leaf. */
    @Test
    void aFrozenExecutorDelaysOnlyItselfForLongAndRepeatsNothingWhenItThaws() {
        start(23);
        for (int frozen = 0; frozen < 23; frozen++) {
            long thaw = clock.nowMillis + 4000;
            int struck = frozen, first = 23 * frozen;
            delayMillis = (from, to) -> to == struck ? (int) Math.max(1, thaw - clock.nowMillis) : 1;
            var calls =
                    IntStream.range(first, first + 23).mapToObj(this::callAll).toList();
            clock.runFor(2500);
            IntStream.range(0, 23).forEach(call -> assertAnswered(first + call, calls.get(call), Set.of(struck)));
            clock.runFor(30_000);
            IntStream.range(0, 23).forEach(call -> assertAnswered(first + call, calls.get(call), Set.of()));
        }
        assertTrue(repeatedRequests > 0, "No request came twice");
        assertEachRan(23 * 23, Set.of());
    }

    @Test
    void aDeadExecutorFailsOnlyItsOwnAnswersAndIsLeftOutOfTheTree() {
        start(250);
        isRefused = (from, to) -> to == 17;
        for (int call = 0; call < 250; call++) {
            var answers = callAll(call);
            clock.runFor(15);
            assertTrue(answers.remove(executors.get(17).callee).isCompletedExceptionally());
            assertTrue(answers.values().stream().allMatch(answer -> answer.isDone() && answer.join().length == 2));
        }
        assertTrue(driversMessages <= 2 * 250 + 1, driversMessages + " messages");
        assertEachRan(250, Set.of(17));
    }

    @Test
    void callsGoDirectlyWhileNoExecutorReachesAnother() {
        start(23);
        delayMillis = (from, to) -> from == DRIVER || to == DRIVER ? 1 : Integer.MAX_VALUE;
        var first = callAll(0);
        clock.runFor(4900);
        assertAnswered(0, first, Set.of());
        var second = callAll(1);
        clock.runFor(5);
        assertAnswered(1, second, Set.of());

        delayMillis = (from, to) -> 1;
        clock.runFor(10_000);
        driversMessages = 0;
        callAll(2);
        clock.runFor(10);
        assertEquals(1, driversMessages);
        assertEachRan(3, Set.of());
    }

    @Test
    void callsRunOnceAndInOrderWhateverTheirDelays() {
        start(23);
        delayMillis = (from, to) -> clock.random.nextInt(clock.random.nextInt(100) == 0 ? 3000 : 40);
        List<Map<Callee, CompletableFuture<byte[]>>> calls = new ArrayList<>();
        for (int call = 0; call < 1000; call++) {
            calls.add(callAll(call));
            clock.runFor(clock.random.nextInt(20) == 0 ? 8000 : 5);
        }
        clock.runFor(60_000);
        IntStream.range(0, 1000).forEach(call -> assertAnswered(call, calls.get(call), Set.of()));
        assertTrue(repeatedRequests > 0, "No request came twice");
        assertEachRan(1000, Set.of());
    }

    @Test
    void laterCallsDoNotWaitForOneThatNeverCame() {
        start(1);
        isRefused = (from, to) -> true;
        var first = callAll(0);
        clock.runFor(5);
        var lost = List.of(first, callAll(1));
        clock.runFor(5);
        isRefused = (from, to) -> false;
        var answers = callAll(2);
        clock.runFor(5);
        lost.forEach(call -> assertTrue(call.get(executors.get(0).callee).isCompletedExceptionally()));
        assertAnswered(2, answers, Set.of());
        assertEquals(0, executors.get(0).inbox.keptCalls());
    }

    @Test
    void largeAnswersAndFailuresGoPastTheRelays() {
        start(23);
        executors.forEach(one -> one.answerBytes = CallRelay.MOST_RELAYED_BYTES + 1);
        executors.get(3).answerBytes = -1;
        var answers = callAll(0);
        clock.runFor(20);
        var failure = assertThrows(
                CompletionException.class,
                () -> answers.remove(executors.get(3).callee).getNow(null));
        assertEquals(NegativeArraySizeException.class, failure.getCause().getClass());
        answers.values().forEach(answer -> assertEquals(CallRelay.MOST_RELAYED_BYTES + 1, answer.getNow(null).length));
        assertTrue(largestBetweenPeers < 1000, largestBetweenPeers + " bytes");
        executors.forEach(one -> assertEquals(0, one.inbox.keptCalls()));
        assertEachRan(1, Set.of());
    }

    @Test
    void anExecutorAtAnothersOldAddressDoesNotTakeItsCalls() {
        start(8);
        executors.get(2).callee.listensAt("5");
        var calls = IntStream.range(0, 8).mapToObj(this::callAll).toList();
        clock.runFor(20);
        IntStream.range(0, 8).forEach(call -> assertAnswered(call, calls.get(call), Set.of()));
        assertFalse(executors.get(2).callee.isInTree());
        assertEachRan(8, Set.of());
    }

    private void start(int count) {
        IntStream.range(0, count).forEach(self -> executors.add(new Executor(self)));
    }

    private Map<Callee, CompletableFuture<byte[]>> callAll(int number) {
        return caller.call(
                new ByteWriter().number(number).toArray(),
                executors.stream().collect(Collectors.toMap(one -> one.callee, one -> new byte[] {(byte) one.self})));
    }

    private void assertAnswered(int number, Map<Callee, CompletableFuture<byte[]>> answers, Set<Integer> except) {
        for (Executor one : executors) {
            byte[] expected = except.contains(one.self) ? null : new byte[] {(byte) number, (byte) one.self};
            assertArrayEquals(expected, answers.get(one.callee).getNow(null), "Executor " + one.self);
        }
    }

    private void assertEachRan(int calls, Set<Integer> except) {
        for (Executor one : executors) {
            assertEquals(
                    IntStream.range(0, except.contains(one.self) ? 0 : calls)
                            .boxed()
                            .toList(),
                    one.ran);
        }
    }

    private CompletableFuture<byte[]> send(int from, int to, byte[] request) {
        var reply = new CompletableFuture<byte[]>();
        if (from == DRIVER) {
            driversMessages++;
        } else {
            links.add(List.of(from, to));
        }
        if (isRefused.test(from, to)) {
            clock.after(1, () -> reply.completeExceptionally(new IOException("Refused")));
            return reply;
        }
        clock.after(
                delayMillis.applyAsInt(from, to),
                () -> executors.get(to).serve(request).whenComplete((bytes, failure) -> {
                    if (from != DRIVER && failure == null) {
                        largestBetweenPeers = Math.max(largestBetweenPeers, bytes.length);
                    }
                    clock.after(delayMillis.applyAsInt(to, from), () -> {
                        if (failure == null) {
                            reply.complete(bytes);
                        } else {
                            reply.completeExceptionally(failure);
                        }
                    });
                }));
        return reply;
    }

    private final class Executor {
        final int self;
        final List<Integer> ran = new ArrayList<>();
        final Set<Long> seen = new HashSet<>();
        final CallInbox inbox = new CallInbox(work -> clock.after(0, work), this::run);
        final CallRelay relay;
        final Callee callee;
        int workMillis, answerBytes = 2;

        Executor(int self) {
            this.self = self;
            relay = new CallRelay(inbox, timer, (address, request) -> send(self, Integer.parseInt(address), request));
            callee = new Callee(inbox.id(), request -> send(DRIVER, self, request));
            callee.listensAt(Integer.toString(self));
        }

        CompletableFuture<byte[]> serve(byte[] request) {
            CallRequest.read(request)
                    .branch()
                    .part()
                    .filter(part -> part.own().isPresent() && !seen.add(part.number()))
                    .ifPresent(part -> repeatedRequests++);
            return relay.serve(request);
        }

        private CompletableFuture<byte[]> run(byte[] command, byte[] part) {
            int number = new ByteReader(command).smallNumber();
            ran.add(number);
            byte[] bytes = Arrays.copyOf(new byte[] {(byte) number, part[0]}, answerBytes);
            var answer = new CompletableFuture<byte[]>();
            clock.after(workMillis, () -> answer.complete(bytes));
            return answer;
        }
    }
}
