package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.gateway.internals.ConnectError;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.protobuf.Message;

/** Applies {@link SkippedDays} in a site's own Spark Connect server. */
public final class SkippedDaysInterceptor implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean isRefused;

            @Override
            public void onMessage(Q request) {
                if (!isRefused && passes(request)) {
                    super.onMessage(request);
                }
            }

            @Override
            public void onHalfClose() {
                if (!isRefused) {
                    super.onHalfClose();
                }
            }

            private boolean passes(Q request) {
                try {
                    if (request instanceof Message message) {
                        SkippedDays.checkRequest(message);
                    }
                } catch (CodedException refusal) {
                    isRefused = true;
                    var error = ConnectError.of(Status.INVALID_ARGUMENT, refusal);
                    call.close(error.getStatus(), error.getTrailers());
                }
                return !isRefused;
            }
        };
    }
}
