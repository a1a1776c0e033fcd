package hypercube.core.exchange;

import hypercube.core.exchange.PeerFrame.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One member's end of the all-to-all exchanges among a fixed group of executors.
 *
 * <p>The frames of all the operations that run at once share their messages ({@link PeerLinks}). That is all that a
 * <i>wave</i> is, and no operation waits for another at a barrier.
 *
 * <p>A step ends only when every member has said that it has no more to send, so silence is never taken for an empty
 * answer.
 */
public final class PeerExchange {
    /** What the exchange needs from the engine that it runs in. */
    public interface Host {
        /** Has the peer {@link #receive} the message. The result completes with its receipt, or fails in bounded time. */
        CompletableFuture<?> send(int peer, byte[] message);

        /** Hears what a member has {@link #announce announced}. It must not block. */
        void hear(byte[] notice);
    }

    /** One all-to-all exchange of an operation. */
    public record Step(long operation, int number) {}

    /**
     * What a step has brought.
     *
     * @param parts in no particular order
     * @param lasts the frame with which each member ended the step
     */
    public record Delivery(List<byte[]> parts, List<byte[]> lasts) {}

    private static final class Inbox {
        final Delivery delivery = new Delivery(new ArrayList<>(), new ArrayList<>());
        final CompletableFuture<Delivery> complete = new CompletableFuture<>();

        /** Null unless the parts are diverted. */
        Consumer<byte[]> taker;
    }

    private final int self;
    private final Host host;
    private final RelayGrid grid;
    private final PeerLinks links;
    private final Map<Step, Inbox> inboxes = new HashMap<>();
    private final Set<Long> abandoned = new HashSet<>();
    private final CompletableFuture<Void> broken = new CompletableFuture<>();

    public PeerExchange(int self, RelayGrid grid, Host host) {
        this.self = self;
        this.grid = grid;
        this.host = host;
        this.links = new PeerLinks(self, grid, host, this::deliver, this::close);
    }

    /** How many times a byte for this member crosses the network. */
    public int hopsTo(int member) {
        return grid.hops(self, member);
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

    /** Adds to what the peer gets in this step. It waits while too much is queued for the network. */
    public void post(int peer, Step step, byte[] part) {
        links.awaitRoom();
        links.send(new PeerFrame(peer, Kind.PART, step, part));
    }

    /**
     * Hands over each part of the step as it arrives, beginning with those that already have, so that they need not all
     * be held. The step's delivery then has none. It must be called before {@link #finish}, and the taker by any thread.
     */
    public void divert(Step step, Consumer<byte[]> taker) {
        List<byte[]> early;
        synchronized (this) {
            if (broken.isDone() || abandoned.contains(step.operation())) {
                return;
            }
            Inbox inbox = inboxes.computeIfAbsent(step, any -> new Inbox());
            inbox.taker = taker;
            early = List.copyOf(inbox.delivery.parts());
            inbox.delivery.parts().clear();
        }
        early.forEach(taker);
    }

    /** Ends this member's part in the step, and gives all that was sent to it once every member has done the same. */
    public CompletableFuture<Delivery> finish(Step step, byte[] last) {
        Inbox inbox;
        synchronized (this) {
            if (broken.isDone() || abandoned.contains(step.operation())) {
                return CompletableFuture.failedFuture(new CancellationException("The operation has ended"));
            }
            inbox = inboxes.computeIfAbsent(step, any -> new Inbox());
        }
        toEveryMember(Kind.LAST, step, last);
        return inbox.complete;
    }

    /** Tells every member, this one included. A member hears another's notices in the order in which they were given. */
    public void announce(byte[] notice) {
        toEveryMember(Kind.NOTICE, new Step(0, 0), notice);
    }

    /** Fails the operation's steps here, and discards whatever still arrives for it. */
    public void abandon(long operation, Throwable cause) {
        List<Inbox> waiting;
        synchronized (this) {
            abandoned.add(operation);
            waiting = List.copyOf(inboxes.keySet()).stream()
                    .filter(step -> step.operation() == operation)
                    .map(inboxes::remove)
                    .toList();
        }
        waiting.forEach(inbox -> inbox.complete.completeExceptionally(cause));
    }

    /** Fails every step, now and later. */
    public void close(Throwable cause) {
        broken.completeExceptionally(cause);
        List<Inbox> waiting;
        synchronized (this) {
            waiting = List.copyOf(inboxes.values());
            inboxes.clear();
        }
        links.close();
        waiting.forEach(inbox -> inbox.complete.completeExceptionally(cause));
    }

    /** Takes a message that a peer has sent, and returns the receipt for it. One thread at a time may call it. */
    public CompletableFuture<Void> receive(byte[] message) {
        return links.receive(message);
    }

    /** Each member begins with its successor, so that they do not all turn to the same peer at once. */
    private void toEveryMember(Kind kind, Step step, byte[] payload) {
        for (int turn = 1; turn <= grid.members(); turn++) {
            links.send(new PeerFrame((self + turn) % grid.members(), kind, step, payload));
        }
    }

    private void deliver(PeerFrame frame) {
        if (frame.kind() == Kind.NOTICE) {
            host.hear(frame.payload());
            return;
        }
        Inbox inbox;
        boolean isDiverted;
        synchronized (this) {
            if (broken.isDone() || abandoned.contains(frame.step().operation())) {
                return;
            }
            inbox = inboxes.computeIfAbsent(frame.step(), any -> new Inbox());
            isDiverted = frame.kind() == Kind.PART && inbox.taker != null;
            if (!isDiverted) {
                (frame.kind() == Kind.LAST ? inbox.delivery.lasts() : inbox.delivery.parts()).add(frame.payload());
                if (inbox.delivery.lasts().size() < grid.members()) {
                    return;
                }
                inboxes.remove(frame.step());
            }
        }
        if (isDiverted) {
            inbox.taker.accept(frame.payload());
        } else {
            inbox.complete.complete(inbox.delivery);
        }
    }
}
