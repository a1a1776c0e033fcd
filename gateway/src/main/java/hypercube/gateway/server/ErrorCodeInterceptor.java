package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.RemoteFailure;
import hypercube.gateway.internals.ConnectError;
import hypercube.gateway.internals.ConnectSession;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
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
 * type and its causes. Stock clients do not ask, and get Spark's own errors, unless a fault was the cause.
 */
record ErrorCodeInterceptor(SparkContext spark) implements ServerInterceptor {
    private static final int LONGEST_REASON = 1 << 16;

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        boolean asksForCode = headers.containsKey(RemoteFailure.CODE);
        var session = new AtomicReference<ConnectSession>();
        var coding = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                Optional<Throwable> thrown = status.isOk() || trailers.containsKey(RemoteFailure.CODE)
                        ? Optional.empty()
                        : ConnectError.behind(status, trailers, Optional.ofNullable(session.get()));
                if (asksForCode || spark.isStopped()) {
                    thrown.ifPresentOrElse(
                            failure -> fail(call, status, failure, asksForCode), () -> call.close(status, trailers));
                } else {
                    thrown.flatMap(failure -> uncodedFault(status, failure))
                            .map(fault -> ConnectError.of(Status.INTERNAL, fault.exception()))
                            .ifPresentOrElse(
                                    coded -> call.close(coded.getStatus(), coded.getTrailers()),
                                    () -> call.close(status, trailers));
                }
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(coding, headers)) {
            private boolean isReattaching;
            private boolean isRefused;

            @Override
            public void onMessage(Q request) {
                session.set(AuthInterceptor.sessionOf((Message) request));
                isReattaching = request instanceof ReattachExecuteRequest;
                handle(() -> super.onMessage(request));
            }

            @Override
            public void onHalfClose() {
                handle(super::onHalfClose);
            }

            /** A Spark that has stopped cannot even describe its failure. */
            private void handle(Runnable step) {
                if (!spark.isStopped()) {
                    step.run();
                } else if (!isRefused) {
                    isRefused = true;
                    var unavailable = new CodedException(
                            ErrorCode.GATEWAY_UNAVAILABLE, "The gateway is stopping. Start a new session.");
                    fail(call, Status.INTERNAL, isReattaching ? inDoubt() : unavailable, asksForCode);
                }
            }
        };
    }

    /** Lost workers or a gateway's refusal, which Spark has put into words of its own. */
    private static Optional<CodedFailure> uncodedFault(Status status, Throwable thrown) {
        return CodedFailure.statedBy(thrown)
                .filter(CodedFailure::passing)
                .or(() -> Optional.of(CodedFailure.of(thrown)).filter(CodedFailure::lostWorkers))
                .filter(any -> CodedException.parse(String.valueOf(status.getDescription()))
                        .isEmpty());
    }

    /** Spark breaks off whatever runs when it stops, also a load that has just been published. */
    private static CodedException inDoubt() {
        return new CodedException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The gateway is stopping, and does not know whether the request took effect. Start a new session.");
    }

    private void fail(ServerCall<?, ?> call, Status status, Throwable thrown, boolean asksForCode) {
        if (!asksForCode) {
            AuthInterceptor.refuse(call, CodedException.in(thrown).orElseGet(ErrorCodeInterceptor::inDoubt));
            return;
        }
        CodedFailure failure = CodedFailure.of(thrown, spark);
        var trailers = new Metadata();
        trailers.put(RemoteFailure.CODE, failure.code().name());
        if (CodedFailure.statedBy(thrown).isPresent()) {
            trailers.put(RemoteFailure.STATED, "true");
        }
        call.close(status.withDescription(StringUtils.abbreviate(failure.message(), LONGEST_REASON)), trailers);
    }
}
