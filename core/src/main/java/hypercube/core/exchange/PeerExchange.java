package hypercube.core.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One member's end of the all-to-all exchanges among a fixed group of executors.
 *
 * <p>Each link has one message in flight. Whatever is posted meanwhile travels together in the next, so the more
 * operations run at once, the more of them share each message. That is all that a <i>wave</i> is, and no operation waits
 * for another at a barrier.
 *
 * <p>A step ends only when every member has said that it has no more to send, so silence is never taken for an empty
 * answer. Messages are numbered on each link. A repeated one is ignored, and a missing one breaks the exchange.
 */
public final class PeerExchange {
    private static final int MESSAGE_BYTES = 2 << 20;
    private static final int MESSAGE_HEADER_BYTES = Integer.BYTES + Long.BYTES;
    private static final int FRAME_HEADER_BYTES = 1 + Long.BYTES + 2 * Integer.BYTES;
    private static final long MOST_QUEUED_BYTES = 64 << 20;
    private static final int TRIES = 2;

    /** What the exchange needs from the engine that it runs in. */
    public interface Host {
        /** Has the peer {@link #receive} the message. The result completes once it has, and fails in bounded time. */
        CompletableFuture<?> send(int peer, byte[] message);

        /** Hears what a member has {@link #announce announced}. It must not block. */
        void hear(byte[] notice);
    }

    /** One all-to-all exchange of an operation. */
    public record Step(long operation, int number) {}

    private enum Kind {
        PART,
        LAST,
        NOTICE
    }

    private record Frame(Kind kind, Step step, byte[] payload) {}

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

    private static final class Link {
        final Queue<Frame> queue = new ArrayDeque<>();
        boolean isSending;
        long sent;
        long received;
    }

    private final int self;
    private final Host host;
    private final List<Link> links;
    private final Map<Step, Inbox> inboxes = new HashMap<>();
    private final Set<Long> abandoned = new HashSet<>();
    private final CompletableFuture<Void> broken = new CompletableFuture<>();
    private long queuedBytes;

    public PeerExchange(int self, int members, Host host) {
        this.self = self;
        this.host = host;
        this.links = IntStream.range(0, members).mapToObj(peer -> new Link()).toList();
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
        awaitRoom();
        send(peer, new Frame(Kind.PART, step, part));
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
        toEveryMember(new Frame(Kind.LAST, step, last));
        return inbox.complete;
    }

    /** Tells every member, this one included. A member hears another's notices in the order in which they were given. */
    public void announce(byte[] notice) {
        toEveryMember(new Frame(Kind.NOTICE, new Step(0, 0), notice));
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
            links.forEach(link -> link.queue.clear());
            notifyAll();
        }
        waiting.forEach(inbox -> inbox.complete.completeExceptionally(cause));
    }

    /** Takes a message that a peer has sent. One thread at a time may call it. */
    public void receive(byte[] message) {
        var in = ByteBuffer.wrap(message);
        int sender = in.getInt();
        long number = in.getLong();
        Link link = links.get(sender);
        if (number > link.received) {
            close(new IllegalStateException("Message %d from member %d is missing".formatted(link.received, sender)));
        } else if (number == link.received) {
            link.received++;
            while (in.hasRemaining()) {
                Kind kind = Kind.values()[in.get()];
                var step = new Step(in.getLong(), in.getInt());
                byte[] payload = new byte[in.getInt()];
                in.get(payload);
                deliver(new Frame(kind, step, payload));
            }
        }
    }

    /** Each member begins with its successor, so that they do not all turn to the same peer at once. */
    private void toEveryMember(Frame frame) {
        for (int turn = 1; turn <= links.size(); turn++) {
            send((self + turn) % links.size(), frame);
        }
    }

    private void send(int peer, Frame frame) {
        if (peer == self) {
            deliver(frame);
            return;
        }
        Link link = links.get(peer);
        synchronized (this) {
            if (broken.isDone()) {
                return;
            }
            link.queue.add(frame);
            queuedBytes += frame.payload().length;
            if (link.isSending) {
                return;
            }
            link.isSending = true;
        }
        sendNext(peer);
    }

    private void sendNext(int peer) {
        Link link = links.get(peer);
        List<Frame> frames = new ArrayList<>();
        int bytes = MESSAGE_HEADER_BYTES;
        long number;
        synchronized (this) {
            while (!link.queue.isEmpty() && bytes < MESSAGE_BYTES) {
                Frame frame = link.queue.remove();
                frames.add(frame);
                bytes += FRAME_HEADER_BYTES + frame.payload().length;
                queuedBytes -= frame.payload().length;
            }
            notifyAll();
            link.isSending = !frames.isEmpty();
            if (!link.isSending) {
                return;
            }
            number = link.sent++;
        }
        var out = ByteBuffer.allocate(bytes).putInt(self).putLong(number);
        for (Frame frame : frames) {
            out.put((byte) frame.kind().ordinal());
            out.putLong(frame.step().operation()).putInt(frame.step().number());
            out.putInt(frame.payload().length).put(frame.payload());
        }
        transmit(peer, out.array(), TRIES);
    }

    private void transmit(int peer, byte[] message, int tries) {
        host.send(peer, message).whenComplete((receipt, failure) -> {
            if (failure == null) {
                sendNext(peer);
            } else if (tries > 1 && !broken.isDone()) {
                transmit(peer, message, tries - 1);
            } else {
                close(new IllegalStateException("Member %d cannot reach member %d".formatted(self, peer), failure));
            }
        });
    }

    private void deliver(Frame frame) {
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
                if (inbox.delivery.lasts().size() < links.size()) {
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

    private synchronized void awaitRoom() {
        try {
            while (queuedBytes > MOST_QUEUED_BYTES && !broken.isDone()) {
                wait();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The executor is stopping");
        }
    }
}
