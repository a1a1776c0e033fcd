package hypercube.gateway.server;

import hypercube.gateway.CodedFailure;
import hypercube.gateway.RemoteFailure;
import hypercube.gateway.internals.ConnectError;
import hypercube.gateway.internals.ConnectSession;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.SparkContext;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.protobuf.Message;

/**
 * Sends a failure's code to a client that asks for it. The code is worked out here, where the exception still has its
 * type and its causes. Stock clients do not ask, and get Spark's own errors.
 */
record ErrorCodeInterceptor(SparkContext spark) implements ServerInterceptor {
    private static final int LONGEST_REASON = 1 << 16;

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        if (!headers.containsKey(RemoteFailure.CODE)) {
            return next.startCall(call, headers);
        }
        var session = new AtomicReference<ConnectSession>();
        var coding = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                Optional<Throwable> thrown = status.isOk() || trailers.containsKey(RemoteFailure.CODE)
                        ? Optional.empty()
                        : ConnectError.behind(status, trailers, Optional.ofNullable(session.get()));
                thrown.ifPresentOrElse(failure -> fail(call, status, failure), () -> call.close(status, trailers));
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(coding, headers)) {
            @Override
            public void onMessage(Q request) {
                session.set(AuthInterceptor.sessionOf((Message) request));
                super.onMessage(request);
            }
        };
    }

    private void fail(ServerCall<?, ?> call, Status status, Throwable thrown) {
        CodedFailure failure = CodedFailure.of(thrown, spark);
        var trailers = new Metadata();
        trailers.put(RemoteFailure.CODE, failure.code().name());
        if (CodedFailure.statedBy(thrown).isPresent()) {
            trailers.put(RemoteFailure.STATED, "true");
        }
        call.close(status.withDescription(StringUtils.abbreviate(failure.message(), LONGEST_REASON)), trailers);
    }
}
