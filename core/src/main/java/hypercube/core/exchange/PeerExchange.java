package hypercube.core.exchange;

import hypercube.core.exchange.PeerFrame.Kind;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One member's end of the all-to-all exchanges among a fixed group of executors. Any thread may call it.
 *
 * <p>Parts travel over a {@link RelayGrid}, unless many bytes are for one member. One that gets none is sent none.
 * At the end of a step each member's
 * tally goes up a tree, and the total comes down again. It says how many parts each member must receive, and the step ends
 * there only once they have all come. So silence is never taken for an empty answer.
 *
 * <p>Operations share messages, and none waits for another at a barrier. Messages are numbered on each link. A repeated
 * one is ignored, and a missing one breaks the exchange.
 */
public final class PeerExchange {
    /** One all-to-all exchange of an operation. */
    public record Step(long operation, int number) {}

    /**
     * What a step has brought.
     *
     * @param parts in no particular order
     * @param counts the sum of those with which the members ended the step
     */
    public record Delivery(List<byte[]> parts, byte[] counts) {}

    /** A peer's latest message. A copy of it gets no receipt before it has been read, so the next cannot overtake it. */
    private record Arrival(long number, CompletableFuture<Void> read) {}

    private static final Arrival NO_ARRIVAL = new Arrival(-1, null);

    private final int self;
    private final RelayGrid grid;
    private final ExchangeHost host;
    private final RetryingSender sender;
    private final OutgoingLinks links;
    private final Map<Integer, Arrival> arrivals = new HashMap<>();
    private final Map<Step, StepInbox> inboxes = new HashMap<>();
    private final Map<Long, Long> sentBytes = new HashMap<>();
    private final Set<Long> abandoned = new HashSet<>();
    private final CompletableFuture<Void> broken = new CompletableFuture<>();

    public PeerExchange(int self, RelayGrid grid, ExchangeHost host) {
        this.self = self;
        this.grid = grid;
        this.host = host;
        this.sender = new RetryingSender(self, grid, host);
        this.links = new OutgoingLinks(self, grid, host, sender, this::countSent, this::close);
    }

    public int self() {
        return self;
    }

    /** Fails when the exchange has broken or been closed, and never completes otherwise. */
    public CompletableFuture<Void> broken() {
        return broken.copy();
    }

    public boolean isBroken() {
        return broken.isDone();
    }

    /** What this member has put on the wire for the operation so far, with envelopes, repeats and what it has relayed. */
    public synchronized long sentBytes(long operation) {
        return sentBytes.getOrDefault(operation, 0L);
    }

    /** About what it takes on the wire to send so many bytes along every edge of a tree. */
    public long treeBytes(int payloadBytes) {
        return (grid.members() - 1L) * (host.envelopeBytes() + payloadBytes);
    }

    /** Adds to what the member gets in this step. It waits while too much is queued for the network. */
    public void post(int member, Step step, byte[] part) {
        try {
            links.awaitRoom();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The executor is stopping");
        }
        postAtOnce(member, step, part);
    }

    /** As {@link #post}, without waiting. It is for a caller that has reserved the memory for all that it posts. */
    public void postAtOnce(int member, Step step, byte[] part) {
        inbox(step).ifPresent(inbox -> {
            inbox.countPosted(member);
            if (grid.hasShortcuts() && grid.nextHop(self, member) != member) {
                inbox.gather(member, part).forEach(due -> links.add(member, frameOf(due, member, step)));
            } else {
                take(frameOf(part, member, step));
            }
            links.flush();
        });
    }

    /**
     * Hands over each part of the step as it arrives, beginning with those that already have, so that they need not all
     * be held. The step's delivery then has none. It must be called before {@link #finish}, and the taker by any thread.
     */
    public void divert(Step step, Consumer<byte[]> taker) {
        inbox(step).ifPresent(inbox -> inbox.divert(taker));
    }

    /**
     * Ends this member's part in the step, and gives all that was sent to it once every member has done the same.
     *
     * @param sum adds up counts, and sums of them, in any order
     */
    public CompletableFuture<Delivery> finish(Step step, byte[] counts, Function<List<byte[]>, byte[]> sum) {
        StepInbox inbox = inbox(step).orElse(null);
        if (inbox == null) {
            return CompletableFuture.failedFuture(new CancellationException("The operation has ended"));
        }
        inbox.delivery.thenRun(() -> forget(step));
        inbox.takeGathered().forEach((member, parts) -> parts.forEach(part -> take(frameOf(part, member, step))));
        links.releaseOwn(step);
        inbox.addOwnTally(counts, sum).ifPresent(subtotal -> sendUp(step, inbox, subtotal));
        links.flush();
        return inbox.delivery;
    }

    /** For a step that counts nothing. */
    public CompletableFuture<Delivery> finish(Step step) {
        return finish(step, new byte[0], counts -> new byte[0]);
    }

    /** A step that only adds up the members' figures, place by place. */
    public CompletableFuture<long[]> addUp(Step step, long[] figures) {
        return finish(step, encode(figures), some -> encode(sum(some, figures.length)))
                .thenApply(delivery -> sum(List.of(delivery.counts()), figures.length));
    }

    /**
     * Tells every member, this one included. A member hears another's notices in the order in which they were given.
     *
     * @param operation is charged with the bytes
     */
    public void announce(long operation, byte[] notice) {
        take(new PeerFrame(Kind.NOTICE, self, self, new Step(operation, 0), notice));
    }

    /** Fails the operation's steps here, and discards whatever still arrives for it. */
    public void abandon(long operation, Throwable cause) {
        List<StepInbox> waiting;
        synchronized (this) {
            abandoned.add(operation);
            sentBytes.remove(operation);
            waiting = List.copyOf(inboxes.keySet()).stream()
                    .filter(step -> step.operation() == operation)
                    .map(inboxes::remove)
                    .toList();
        }
        waiting.forEach(inbox -> inbox.delivery.completeExceptionally(cause));
    }

    /** Fails every step, now and later. */
    public void close(Throwable cause) {
        broken.completeExceptionally(cause);
        sender.close();
        links.close();
        List<StepInbox> waiting;
        synchronized (this) {
            waiting = List.copyOf(inboxes.values());
            inboxes.clear();
        }
        waiting.forEach(inbox -> inbox.delivery.completeExceptionally(cause));
    }

    /** Takes a message that a peer has sent. */
    public CompletableFuture<MessageReceipt> receive(byte[] message) {
        var in = new ByteReader(message);
        int peer = in.smallNumber();
        int receiver = in.smallNumber();
        if (receiver != self) {
            return sender.passOn(receiver, message);
        }
        var arrival = new Arrival(in.number(), new CompletableFuture<>());
        Arrival latest = arrival;
        try {
            latest = admit(peer, arrival);
            while (latest == arrival && in.hasMore()) {
                take(PeerFrame.read(in));
            }
            links.flush();
        } catch (Throwable failure) {
            // The rest of the message is lost, and those who wait for it must be told.
            close(failure);
        }
        arrival.read().complete(null);
        return latest.read().thenApply(read -> links.receiptFor(peer));
    }

    /** Gives the peer's latest message, which is this one unless it has come before. */
    private synchronized Arrival admit(int peer, Arrival arrival) {
        long expected = arrivals.getOrDefault(peer, NO_ARRIVAL).number() + 1;
        if (arrival.number() > expected) {
            throw new IllegalStateException("Message %d from member %d is missing".formatted(expected, peer));
        }
        if (arrival.number() == expected) {
            arrivals.put(peer, arrival);
        }
        return arrivals.get(peer);
    }

    private PeerFrame frameOf(byte[] part, int member, Step step) {
        return new PeerFrame(Kind.PART, self, member, step, part);
    }

    private void take(PeerFrame frame) {
        if (frame.destination() != self) {
            links.add(grid.nextHop(self, frame.destination()), frame);
        } else if (frame.kind() == Kind.NOTICE) {
            spread(frame);
        } else {
            inbox(frame.step()).ifPresent(inbox -> deliver(frame, inbox));
        }
    }

    private void spread(PeerFrame notice) {
        for (int child : grid.children(self, notice.origin())) {
            links.add(child, new PeerFrame(Kind.NOTICE, notice.origin(), child, notice.step(), notice.payload()));
        }
        links.flush();
        host.hear(notice.payload());
    }

    private void deliver(PeerFrame frame, StepInbox inbox) {
        if (frame.kind() == Kind.PART) {
            inbox.addPart(frame.payload());
            return;
        }
        var tally = StepTally.decode(frame.payload(), grid.members());
        if (frame.kind() == Kind.SUBTOTAL) {
            inbox.addTally(tally).ifPresent(subtotal -> sendUp(frame.step(), inbox, subtotal));
        } else {
            sendDown(frame.step(), inbox, tally);
        }
    }

    private void sendUp(Step step, StepInbox inbox, StepTally subtotal) {
        if (self == rootOf(step)) {
            sendDown(step, inbox, subtotal);
        } else {
            int parent = grid.nextHop(self, rootOf(step));
            links.add(parent, new PeerFrame(Kind.SUBTOTAL, self, parent, step, subtotal.encode(member -> true)));
        }
    }

    private void sendDown(Step step, StepInbox inbox, StepTally total) {
        int root = rootOf(step);
        for (int child : inbox.children) {
            byte[] ofSubtree = total.encode(member -> member == child || grid.nextHop(member, root) == child);
            links.add(child, new PeerFrame(Kind.TOTAL, self, child, step, ofSubtree));
        }
        links.releaseAll(step);
        links.flush();
        inbox.expect(total.parts()[self], total.counts());
    }

    private static byte[] encode(long[] figures) {
        var out = new ByteWriter();
        Arrays.stream(figures).forEach(out::number);
        return out.toArray();
    }

    private static long[] sum(List<byte[]> encoded, int length) {
        long[] sums = new long[length];
        encoded.stream().map(ByteReader::new).forEach(in -> Arrays.setAll(sums, at -> sums[at] + in.number()));
        return sums;
    }

    private int rootOf(Step step) {
        return Math.floorMod(step.operation(), grid.members());
    }

    /** Empty once the operation has ended. */
    private synchronized Optional<StepInbox> inbox(Step step) {
        if (broken.isDone() || abandoned.contains(step.operation())) {
            return Optional.empty();
        }
        return Optional.of(inboxes.computeIfAbsent(
                step, any -> new StepInbox(grid.members(), grid.children(self, rootOf(step)))));
    }

    private synchronized void forget(Step step) {
        inboxes.remove(step);
    }

    private synchronized void countSent(long operation, long bytes) {
        if (!abandoned.contains(operation)) {
            sentBytes.merge(operation, bytes, Long::sum);
        }
    }
}
