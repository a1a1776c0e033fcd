package hypercube.gateway.connections;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import org.sparkproject.connect.grpc.Attributes;
import org.sparkproject.connect.grpc.Grpc;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.ServerTransportFilter;
import org.sparkproject.connect.grpc.netty.NettyServerBuilder;

/** Tells {@link HalfOpenConnectionReaper} what gRPC sees of connections. */
final class ConnectionListener extends ServerTransportFilter implements ServerInterceptor {
    private final HalfOpenConnectionReaper reaper;

    ConnectionListener(HalfOpenConnectionReaper reaper) {
        this.reaper = reaper;
    }

    /** A probe must come from the listener's own port. */
    void attachTo(NettyServerBuilder server) {
        var sharedPort = Epoll.isAvailable()
                ? UnixChannelOption.SO_REUSEPORT
                : NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT);
        server.withOption(sharedPort, true).addTransportFilter(this).intercept(this);
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        reaper.called(client(call.getAttributes()));
        return next.startCall(call, headers);
    }

    /** The attributes are null if the handshake never ended. */
    @Override
    public void transportTerminated(Attributes connection) {
        if (connection != null) {
            reaper.ended(client(connection));
        }
    }

    private static InetSocketAddress client(Attributes connection) {
        return (InetSocketAddress) connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    }
}
