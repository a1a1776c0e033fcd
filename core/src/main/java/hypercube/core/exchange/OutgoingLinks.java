package hypercube.core.exchange;

import hypercube.core.exchange.PeerExchange.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gathers one member's frames into few numbered messages, and bounds what it has queued and in flight.
 *
 * <p>A part waits for company until its step releases it, its link has a message's worth, or the next tick. Each link has
 * one message in flight, and whatever is queued meanwhile travels together in the next. Large parts go last, so that a
 * light step does not wait behind a heavy one. Last of all go those of operations with negative numbers, which build or ship shards.
 *
 * <p>A relay that has too much queued says so in its receipts. The links to it then send only an empty message on each
 * tick, until it has room. That cannot deadlock: no receipt is held back, and the last hop is never paused.
 */
final class OutgoingLinks {
    /** Enough for all the links of a member among a thousand, so that a step's small messages leave at once. */
    static final int MOST_MESSAGES_IN_FLIGHT = 64;

    static final int MESSAGE_BYTES = 2 << 20;
    static final long MOST_RELAYED_BYTES = 32 << 20;

    private static final long MOST_OWN_BYTES = 64 << 20;
    private static final long MOST_BYTES_IN_FLIGHT = 16L * MESSAGE_BYTES;
    private static final int WORTHWHILE_BYTES = 256 << 10;
    private static final int LARGE_PART_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 32;
    private static final long TICK_MILLIS = 100;
    private static final int REMEMBERED_STEPS = 1024;

    private static final class Link {
        final int peer;
        private final Queue<PeerFrame> small = new ArrayDeque<>();
        private final Queue<PeerFrame> large = new ArrayDeque<>();
        private final Queue<PeerFrame> bulk = new ArrayDeque<>();

        /** Those of the queued frames, and perhaps some more. */
        final Set<Step> steps = new HashSet<>();

        long queuedBytes;
        long messages;

        /** Whether it waits for its turn or for a receipt. */
        boolean isBusy;

        boolean isUrgent;
        boolean isPaused;

        Link(int peer) {
            this.peer = peer;
        }

        boolean isEmpty() {
            return small.isEmpty() && large.isEmpty() && bulk.isEmpty();
        }

        /** Parts are counted, and need no order. */
        void put(PeerFrame frame) {
            boolean isLarge = frame.kind() == PeerFrame.Kind.PART && frame.payload().length >= LARGE_PART_BYTES;
            (!isLarge ? small : frame.step().operation() < 0 ? bulk : large).add(frame);
        }

        PeerFrame take() {
            return (!small.isEmpty() ? small : large.isEmpty() ? bulk : large).remove();
        }
    }

    private record Message(Link link, long number, List<PeerFrame> frames, int mostBytes) {}

    private final int self;
    private final RelayGrid grid;
    private final ExchangeHost host;
    private final RetryingSender sender;
    private final BiConsumer<Long, Long> onSent;
    private final Consumer<Throwable> onFailure;

    private final Map<Integer, Link> links = new HashMap<>();
    private final Queue<Link> turns = new ArrayDeque<>();
    private final Set<Step> endedSteps = new LinkedHashSet<>();
    private int messagesInFlight;
    private long bytesInFlight;
    private long ownBytes;
    private long relayedBytes;
    private boolean isTickScheduled;
    private boolean isClosed;

    /** @param onSent is told of an operation, and of bytes that have been put on the wire for it */
    OutgoingLinks(
            int self,
            RelayGrid grid,
            ExchangeHost host,
            RetryingSender sender,
            BiConsumer<Long, Long> onSent,
            Consumer<Throwable> onFailure) {
        this.self = self;
        this.grid = grid;
        this.host = host;
        this.sender = sender;
        this.onSent = onSent;
        this.onFailure = onFailure;
    }

    /** Nothing leaves before the next {@link #flush}. */
    synchronized void add(int peer, PeerFrame frame) {
        if (isClosed) {
            return;
        }
        Link link = links.computeIfAbsent(peer, Link::new);
        link.put(frame);
        link.steps.add(frame.step());
        count(link, frame, frame.heapBytes());
        link.isUrgent |= frame.kind() != PeerFrame.Kind.PART || endedSteps.contains(frame.step());
        review(link);
    }

    /** This member has posted all its parts. Where others' are still to be relayed on a link, its own wait for them. */
    synchronized void releaseOwn(Step step) {
        hurry(link -> link.steps.contains(step) && (!grid.isRelayed() || !grid.shareAColumn(self, link.peer)));
    }

    /** Every member has posted all its parts, so those that are yet to be relayed need not wait either. */
    synchronized void releaseAll(Step step) {
        endedSteps.add(step);
        if (endedSteps.size() > REMEMBERED_STEPS) {
            endedSteps.remove(endedSteps.iterator().next());
        }
        hurry(link -> link.steps.contains(step));
    }

    /** Sends the messages that are due, as far as there is room in flight. */
    void flush() {
        for (Message message; (message = takeMessage()) != null; ) {
            try {
                transmit(message);
            } catch (RuntimeException | OutOfMemoryError failure) {
                onFailure.accept(failure);
            }
        }
    }

    synchronized MessageReceipt receiptFor(int peer) {
        boolean isFull = relayedBytes > MOST_RELAYED_BYTES && !grid.shareAColumn(self, peer);
        return isFull ? MessageReceipt.FULL : MessageReceipt.TAKEN;
    }

    synchronized void awaitRoom() throws InterruptedException {
        while (ownBytes > MOST_OWN_BYTES && !isClosed) {
            wait();
        }
    }

    synchronized void close() {
        isClosed = true;
        links.clear();
        turns.clear();
        notifyAll();
    }

    private void hurry(Predicate<Link> isChosen) {
        for (Link link : links.values()) {
            if (isChosen.test(link)) {
                link.isUrgent = true;
                review(link);
            }
        }
    }

    /** Gives an idle link a turn if it is due, and otherwise sees to it that a tick will. */
    private void review(Link link) {
        if (link.isBusy || link.isEmpty() || isClosed) {
            return;
        }
        if (!link.isPaused && (link.isUrgent || link.queuedBytes >= WORTHWHILE_BYTES)) {
            giveTurn(link);
        } else if (!isTickScheduled) {
            isTickScheduled = true;
            host.schedule(TICK_MILLIS, this::tick);
        }
    }

    private void giveTurn(Link link) {
        link.isBusy = true;
        turns.add(link);
    }

    private void tick() {
        synchronized (this) {
            isTickScheduled = false;
            links.values().stream()
                    .filter(link -> !link.isBusy && !link.isEmpty())
                    .forEach(this::giveTurn);
        }
        flush();
    }

    private synchronized Message takeMessage() {
        if (turns.isEmpty() || messagesInFlight == MOST_MESSAGES_IN_FLIGHT || bytesInFlight >= MOST_BYTES_IN_FLIGHT) {
            return null;
        }
        Link link = turns.remove();
        List<PeerFrame> frames = new ArrayList<>();
        int bytes = HEADER_BYTES;
        while (!link.isPaused && !link.isEmpty() && bytes < MESSAGE_BYTES) {
            PeerFrame frame = link.take();
            frames.add(frame);
            bytes += frame.heapBytes();
            count(link, frame, -frame.heapBytes());
        }
        if (link.isEmpty()) {
            link.steps.clear();
            link.isUrgent = false;
        }
        messagesInFlight++;
        bytesInFlight += bytes;
        notifyAll();
        return new Message(link, link.messages++, frames, bytes);
    }

    private void count(Link link, PeerFrame frame, long bytes) {
        link.queuedBytes += bytes;
        if (frame.origin() == self) {
            ownBytes += bytes;
        } else {
            relayedBytes += bytes;
        }
    }

    /** The operations that share a message also share the cost of its envelope. */
    private void transmit(Message message) {
        Link link = message.link();
        var out = new ByteWriter(message.mostBytes())
                .number(self)
                .number(link.peer)
                .number(message.number());
        int envelopeBytes = host.envelopeBytes() + out.length();
        Map<Long, Long> bytesByOperation = new HashMap<>();
        for (PeerFrame frame : message.frames()) {
            long start = out.length();
            frame.writeTo(out);
            bytesByOperation.merge(frame.step().operation(), out.length() - start, Long::sum);
        }
        bytesByOperation.replaceAll((operation, bytes) -> bytes + envelopeBytes / bytesByOperation.size());
        sender.send(link.peer, out.toArray(), () -> bytesByOperation.forEach(onSent))
                .whenComplete((receipt, failure) -> {
                    if (failure == null) {
                        acknowledge(link, message.mostBytes(), receipt);
                        flush();
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    private synchronized void acknowledge(Link link, int bytes, MessageReceipt receipt) {
        bytesInFlight -= bytes;
        messagesInFlight--;
        link.isBusy = false;
        link.isPaused = receipt == MessageReceipt.FULL;
        review(link);
    }
}
