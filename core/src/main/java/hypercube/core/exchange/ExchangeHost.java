package hypercube.core.exchange;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The network and the clock of a {@link PeerExchange}. No method may block. */
public interface ExchangeHost {
    /** Has the peer {@link PeerExchange#receive} the message, and gives its receipt, or fails in bounded time. */
    CompletableFuture<MessageReceipt> send(int peer, byte[] message);

    /** What a message and its receipt take on the wire, beside the message's own bytes. */
    int envelopeBytes();

    Future<?> schedule(long delayMillis, Runnable action);

    /** Hears what a member has {@link PeerExchange#announce announced}. */
    void hear(byte[] notice);
}
