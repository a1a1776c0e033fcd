package hypercube.gateway.server;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.ConnectError;
import hypercube.gateway.internals.ConnectSession;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.protobuf.Message;

/**
 * Fails the query that a request has run on its handler's thread, as for a pivot's columns, if the request fails. Spark
 * catches the exception, so only the call's status tells of it.
 */
record InlineFailureInterceptor() implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var session = new AtomicReference<ConnectSession>();
        var failing = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                if (status.isOk()) {
                    call.close(status, trailers);
                    return;
                }
                PlainQueryInterceptor.failInline(
                                () -> ConnectError.behind(status, trailers, Optional.ofNullable(session.get()))
                                        .orElseGet(status::asRuntimeException))
                        .filter(why -> why.code() == ErrorCode.FORBIDDEN)
                        .map(why -> ConnectError.of(Status.RESOURCE_EXHAUSTED, why))
                        .ifPresentOrElse(
                                refusal -> call.close(refusal.getStatus(), refusal.getTrailers()),
                                () -> call.close(status, trailers));
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(failing, headers)) {
            @Override
            public void onMessage(Q request) {
                session.set(AuthInterceptor.sessionOf((Message) request));
                super.onMessage(request);
            }
        };
    }
}
