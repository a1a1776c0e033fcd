package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.query.ClusterContact;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;

/**
 * Answers the calls that a gateway which is cut off cannot finish. Their threads are in the store's client, which retries
 * for minutes, and they may still do what was asked if the cut heals.
 */
record CutOffInterceptor(ClusterContact contact) implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var closable = new ClosableCall<>(call);
        Runnable giveUp = () -> AuthInterceptor.refuse(
                closable,
                new CodedException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The gateway is cut off from the cluster, and does not know whether the request took effect. "
                                + "Start a new session at another gateway."));
        contact.watchRequest(giveUp);
        // gRPC cancels the context of every call that has ended, well or not.
        Context.current().addListener(ended -> contact.forgetRequest(giveUp), Runnable::run);
        return next.startCall(closable, headers);
    }

    /** Any thread may close it. What is sent afterwards is dropped. */
    private static final class ClosableCall<Q, A> extends SimpleForwardingServerCall<Q, A> {
        private boolean isClosed;

        ClosableCall(ServerCall<Q, A> call) {
            super(call);
        }

        @Override
        public synchronized void sendHeaders(Metadata headers) {
            if (!isClosed) {
                super.sendHeaders(headers);
            }
        }

        @Override
        public synchronized void sendMessage(A message) {
            if (!isClosed) {
                super.sendMessage(message);
            }
        }

        @Override
        public synchronized void close(Status status, Metadata trailers) {
            if (!isClosed) {
                isClosed = true;
                super.close(status, trailers);
            }
        }
    }
}
