package hypercube.gateway.connections;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.Optional;

/**
 * An attempt to open a forgotten connection anew, from our end. A client's kernel that still has the connection
 * objects, ours answers the objection with a reset, and the client learns of its loss: RFC 793's half-open discovery.
 */
record HalfOpenProbe(SocketChannel channel) {
    /** Does not wait. Empty if there is no route to the client, or this kernel is still closing that connection. */
    static Optional<HalfOpenProbe> at(InetSocketAddress client, InetSocketAddress gateway) throws IOException {
        var channel = SocketChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .setOption(StandardSocketOptions.SO_REUSEPORT, true)
                    .configureBlocking(false);
            channel.bind(gateway).connect(client);
            return Optional.of(new HalfOpenProbe(channel));
        } catch (IOException notNow) {
            channel.close();
            return Optional.empty();
        }
    }

    /** Ends the attempt. A refusal is the answer that we want: the client has no such connection any more. */
    boolean wasAnswered() {
        try (channel) {
            return channel.finishConnect();
        } catch (IOException failure) {
            return failure instanceof ConnectException;
        }
    }
}
