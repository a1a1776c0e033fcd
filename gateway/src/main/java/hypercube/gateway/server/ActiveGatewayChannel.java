package hypercube.gateway.server;

import hypercube.gateway.internals.ConnectService;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.sparkproject.connect.grpc.CallOptions;
import org.sparkproject.connect.grpc.ChannelCredentials;
import org.sparkproject.connect.grpc.ManagedChannel;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.MethodDescriptor;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.grpc.StatusRuntimeException;
import org.sparkproject.connect.grpc.netty.NettyChannelBuilder;
import org.sparkproject.connect.grpc.protobuf.ProtoUtils;
import org.sparkproject.connect.grpc.stub.ClientCalls;
import org.sparkproject.connect.protobuf.Empty;

/** A standby's connection to the active gateway. It has no credentials of its own: each call keeps its client's. */
final class ActiveGatewayChannel {
    private static final int PING_SECONDS = 10;

    /** No gateway has this method. gRPC says so before it asks for a token, which shows that the gateway lives. */
    private static final MethodDescriptor<Empty, Empty> PING = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(Empty.getDefaultInstance()),
                    ProtoUtils.marshaller(Empty.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("hypercube/Ping")
            .build();

    private final String address;
    private final ManagedChannel channel;

    ActiveGatewayChannel(String address, ChannelCredentials credentials) {
        this.address = address;
        channel = NettyChannelBuilder.forTarget("dns:///" + address, credentials)
                .proxyDetector(any -> null)
                .disableRetry()
                .keepAliveTime(PING_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(PING_SECONDS, TimeUnit.SECONDS)
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .maxInboundMetadataSize(Integer.MAX_VALUE)
                .build();
    }

    /** A call that was sent to a gateway that is already lost would leave its client in doubt for no reason. */
    boolean answers(Duration longest) {
        try {
            var options = CallOptions.DEFAULT.withDeadlineAfter(longest.toMillis(), TimeUnit.MILLISECONDS);
            ClientCalls.blockingUnaryCall(channel, PING, options, Empty.getDefaultInstance());
        } catch (StatusRuntimeException answer) {
            if (answer.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
                channel.resetConnectBackoff();
                return false;
            }
        }
        return true;
    }

    /** Tells both ends where the call goes. Cancelling the client's call cancels the other. */
    <Q, A> ServerCall.Listener<Q> forward(ServerCall<Q, A> call, Metadata headers) {
        var notice = new Metadata();
        notice.put(ConnectService.FORWARDED_TO, address);
        headers.merge(notice);
        call.sendHeaders(notice);
        return new ForwardedCall<>(call, channel.newCall(call.getMethodDescriptor(), CallOptions.DEFAULT), address)
                .start(headers);
    }

    void close() {
        channel.shutdownNow();
    }
}
