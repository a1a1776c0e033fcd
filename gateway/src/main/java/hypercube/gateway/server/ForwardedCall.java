package hypercube.gateway.server;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.sparkproject.connect.grpc.ClientCall;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.MethodDescriptor;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.Status;

/**
 * Relays one call between a client and the active gateway. It reads a message from either only when the other has room
 * for it, so a slow client costs the standby no memory.
 */
record ForwardedCall<Q, A>(ServerCall<Q, A> client, ClientCall<Q, A> gateway, String address) {
    /** Asks for one direction's next message once the last has been passed on and the receiver is ready. */
    private record FlowControl(BooleanSupplier receiverIsReady, Runnable askForNext, AtomicBoolean owed) {
        FlowControl(BooleanSupplier receiverIsReady, Runnable askForNext) {
            this(receiverIsReady, askForNext, new AtomicBoolean());
        }

        void passedOn() {
            owed.set(true);
            resume();
        }

        void resume() {
            if (receiverIsReady.getAsBoolean() && owed.getAndSet(false)) {
                askForNext.run();
            }
        }
    }

    ServerCall.Listener<Q> start(Metadata headers) {
        // gRPC never calls a call ready that has sent its only request.
        MethodDescriptor.MethodType type = client.getMethodDescriptor().getType();
        var requests =
                new FlowControl(() -> type.clientSendsOneMessage() || gateway.isReady(), () -> client.request(1));
        var replies = new FlowControl(() -> type.serverSendsOneMessage() || client.isReady(), () -> gateway.request(1));
        gateway.start(relayReplies(requests, replies), headers);
        gateway.request(1);
        client.request(1);
        return new ServerCall.Listener<>() {
            @Override
            public void onMessage(Q request) {
                gateway.sendMessage(request);
                requests.passedOn();
            }

            @Override
            public void onHalfClose() {
                gateway.halfClose();
            }

            @Override
            public void onCancel() {
                gateway.cancel("The client has gone.", null);
            }

            @Override
            public void onReady() {
                replies.resume();
            }
        };
    }

    private ClientCall.Listener<A> relayReplies(FlowControl requests, FlowControl replies) {
        return new ClientCall.Listener<>() {
            @Override
            public void onMessage(A reply) {
                client.sendMessage(reply);
                replies.passedOn();
            }

            @Override
            public void onReady() {
                requests.resume();
            }

            /** A status with a cause arose here and not at the active gateway, which means that the connection broke. */
            @Override
            public void onClose(Status status, Metadata trailers) {
                boolean lost = status.getCause() != null || status.getCode() == Status.Code.UNAVAILABLE;
                client.close(
                        lost ? Status.UNAVAILABLE.withDescription("Lost the active gateway " + address) : status,
                        trailers);
            }
        };
    }
}
