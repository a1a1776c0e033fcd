package hypercube.core.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Carries one member's frames to the others, in order and exactly once, within a bounded amount of memory.
 *
 * <p>Each link has one message in flight at most, and only a few links have one at once. Whatever is queued meanwhile
 * travels together in the next, so the more operations run at once, the more of them share each message.
 *
 * <p>Messages are numbered on each link. One that stalls is sent again, a repeated one is ignored, and a missing one breaks
 * the exchange. A relay that has too much queued holds its receipts back, and so slows the senders.
 */
final class PeerLinks {
    static final int MESSAGE_BYTES = 2 << 20;
    static final int MOST_IN_FLIGHT = 16;
    static final long MOST_QUEUED_BYTES = 64 << 20;

    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
    private static final int TRIES = 2;

    /** The links that take turns for {@link #MOST_IN_FLIGHT} messages. */
    private static final class Window {
        final Queue<Link> waiting = new ArrayDeque<>();
        int inFlight;
    }

    private static final class Link {
        final int peer;
        final Window window;
        final Queue<Queued> queue = new ArrayDeque<>();

        /** Whether it waits for its turn or has a message in flight. */
        boolean isActive;

        long sent;
        long received;

        Link(int peer, Window window) {
            this.peer = peer;
            this.window = window;
        }
    }

    private record Queued(PeerFrame frame, boolean isRelayed) {}

    private final int self;
    private final RelayGrid grid;
    private final PeerExchange.Host host;
    private final Consumer<PeerFrame> deliver;
    private final Consumer<Throwable> broken;
    private final List<Link> links;
    private long ownBytes;
    private long relayedBytes;
    private CompletableFuture<Void> roomToRelay = CompletableFuture.completedFuture(null);
    private boolean isClosed;

    PeerLinks(
            int self, RelayGrid grid, PeerExchange.Host host, Consumer<PeerFrame> deliver, Consumer<Throwable> broken) {
        this.self = self;
        this.grid = grid;
        this.host = host;
        this.deliver = deliver;
        this.broken = broken;
        // A first hop may wait for its relay's second hops, so it must never take their place in a window.
        Window firstHops = new Window(), lastHops = new Window();
        this.links = IntStream.range(0, grid.members())
                .mapToObj(peer -> new Link(peer, grid.shareAColumn(self, peer) ? lastHops : firstHops))
                .toList();
    }

    void send(PeerFrame frame) {
        route(new Queued(frame, false));
    }

    /** Waits while too many of this member's own frames are queued. */
    synchronized void awaitRoom() {
        try {
            while (ownBytes > MOST_QUEUED_BYTES && !isClosed) {
                wait();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The executor is stopping");
        }
    }

    /** Returns the receipt. One thread at a time may call it. */
    CompletableFuture<Void> receive(byte[] message) {
        var in = ByteBuffer.wrap(message);
        Link link = links.get(in.getInt());
        long number = in.getLong();
        if (number > link.received) {
            broken.accept(new IllegalStateException(
                    "Message %d from member %d is missing".formatted(link.received, link.peer)));
        } else if (number == link.received) {
            link.received++;
            while (in.hasRemaining()) {
                route(new Queued(PeerFrame.read(in), true));
            }
        }
        synchronized (this) {
            return grid.shareAColumn(self, link.peer) ? CompletableFuture.completedFuture(null) : roomToRelay.copy();
        }
    }

    void close() {
        CompletableFuture<Void> awaited;
        synchronized (this) {
            isClosed = true;
            links.forEach(link -> link.queue.clear());
            awaited = roomToRelay;
            notifyAll();
        }
        awaited.complete(null);
    }

    private void route(Queued queued) {
        if (queued.frame().to() == self) {
            deliver.accept(queued.frame());
            return;
        }
        Link link = links.get(grid.nextHop(self, queued.frame().to()));
        synchronized (this) {
            if (isClosed) {
                return;
            }
            link.queue.add(queued);
            count(queued, 1);
            if (relayedBytes > MOST_QUEUED_BYTES && roomToRelay.isDone()) {
                roomToRelay = new CompletableFuture<>();
            }
            if (link.isActive) {
                return;
            }
            link.isActive = true;
            link.window.waiting.add(link);
        }
        sendNext(link.window);
    }

    /** Sends one message, if a link waits and the window has room. */
    private void sendNext(Window window) {
        Link link;
        long number;
        var frames = new ArrayList<PeerFrame>();
        int bytes = HEADER_BYTES;
        CompletableFuture<Void> roomMade;
        synchronized (this) {
            if (isClosed || window.waiting.isEmpty() || window.inFlight == MOST_IN_FLIGHT) {
                return;
            }
            window.inFlight++;
            link = window.waiting.remove();
            number = link.sent++;
            while (!link.queue.isEmpty() && bytes < MESSAGE_BYTES) {
                Queued queued = link.queue.remove();
                frames.add(queued.frame());
                bytes += queued.frame().bytes();
                count(queued, -1);
            }
            roomMade = relayedBytes <= MOST_QUEUED_BYTES ? roomToRelay : null;
            notifyAll();
        }
        var out = ByteBuffer.allocate(bytes).putInt(self).putLong(number);
        frames.forEach(frame -> frame.write(out));
        transmit(link, out.array(), TRIES);
        if (roomMade != null) {
            roomMade.complete(null);
        }
    }

    private void transmit(Link link, byte[] message, int tries) {
        host.send(link.peer, message).whenComplete((receipt, failure) -> {
            if (failure == null) {
                arrived(link);
            } else if (tries > 1 && !isClosed()) {
                transmit(link, message, tries - 1);
            } else {
                broken.accept(new IllegalStateException(
                        "Member %d cannot reach member %d".formatted(self, link.peer), failure));
            }
        });
    }

    private void arrived(Link link) {
        synchronized (this) {
            link.window.inFlight--;
            link.isActive = !link.queue.isEmpty();
            if (link.isActive) {
                link.window.waiting.add(link);
            }
        }
        sendNext(link.window);
    }

    private void count(Queued queued, int sign) {
        if (queued.isRelayed()) {
            relayedBytes += sign * queued.frame().bytes();
        } else {
            ownBytes += sign * queued.frame().bytes();
        }
    }

    private synchronized boolean isClosed() {
        return isClosed;
    }
}
