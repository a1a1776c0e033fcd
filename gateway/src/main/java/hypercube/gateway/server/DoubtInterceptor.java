package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.RemoteFailure;
import hypercube.gateway.internals.ConnectError;
import hypercube.gateway.sql.RequestKeys;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.lang3.Strings;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;

/**
 * Has the last word on an execution's failure. One that follows a saved version, as in a script, becomes OUTCOME_UNKNOWN.
 * And each OUTCOME_UNKNOWN tells a stock client the key with which its change can be repeated.
 */
record DoubtInterceptor() implements ServerInterceptor {
    private static final String ADVICE = " Repeat a single change or load of the store only with its key.";
    private static final String NO_REPEAT = " Look what it has done before you send any of it again.";
    private static final String NAMED_KEY =
            " If you gave it none, it is %1$s, as in CALL change('INSERT ...', key => '%1$s'). No key protects a script or a write to files.";

    /** @param id empty if the client has not named it */
    private record Operation(String session, String id) {}

    /** A client reattaches only to a request that it has sent, so a refusal says nothing about what became of that. */
    static CodedException refusalOf(ServerCall<?, ?> call, CodedException why) {
        boolean isReattaching =
                "ReattachExecute".equals(call.getMethodDescriptor().getBareMethodName());
        return isReattaching && why.code() != ErrorCode.OUTCOME_UNKNOWN
                ? new CodedException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The request may have taken effect, but its answer cannot be fetched (%s: %s)."
                                .formatted(why.code(), Strings.CS.removeEnd(why.reason(), " Try later.")),
                        why)
                : why;
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        boolean isOwnClient = headers.containsKey(RemoteFailure.CODE);
        var operation = new AtomicReference<Operation>();
        var doubting = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                // A client answers UNAVAILABLE by reattaching.
                Optional<String> doubt =
                        status.isOk() || status.getCode() == Status.Code.UNAVAILABLE || operation.get() == null
                                ? Optional.empty()
                                : reworded(Objects.toString(status.getDescription(), ""), operation.get(), isOwnClient);
                doubt.ifPresentOrElse(
                        reason -> closeInDoubt(call, reason, isOwnClient), () -> call.close(status, trailers));
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(doubting, headers)) {
            @Override
            public void onMessage(Q request) {
                if (request instanceof ExecutePlanRequest execution) {
                    operation.set(new Operation(execution.getSessionId(), execution.getOperationId()));
                } else if (request instanceof ReattachExecuteRequest reattach) {
                    operation.set(new Operation(reattach.getSessionId(), reattach.getOperationId()));
                }
                super.onMessage(request);
            }
        };
    }

    /** Our own clients give their own advice, and the active gateway's is in a failure that a standby passes on. */
    private static Optional<String> reworded(String failure, Operation operation, boolean isOwnClient) {
        Optional<Long> saved = RequestKeys.lastVersionSavedBy(operation.session(), operation.id());
        if (saved.isPresent()) {
            return Optional.of("The request has saved version %d, and has failed afterwards.%s (%s)"
                    .formatted(saved.get(), NO_REPEAT, failure));
        }
        // Spark gives this answer to an interrupted request even if its work has ended well.
        if (failure.contains("OPERATION_CANCELED")
                && RequestKeys.mayHaveCommittedFiles(operation.session(), operation.id())) {
            return Optional.of("The request was interrupted after it had begun to commit its files." + NO_REPEAT);
        }
        String advice = ADVICE + (operation.id().isEmpty() ? "" : NAMED_KEY.formatted(operation.id()));
        return CodedException.parse(failure)
                .filter(stated -> stated.code() == ErrorCode.OUTCOME_UNKNOWN && !isOwnClient)
                .filter(stated -> !Strings.CS.containsAny(stated.reason(), ADVICE, NO_REPEAT))
                .map(stated -> stated.reason() + advice);
    }

    private static void closeInDoubt(ServerCall<?, ?> call, String reason, boolean isOwnClient) {
        if (isOwnClient) {
            var trailers = new Metadata();
            trailers.put(RemoteFailure.CODE, ErrorCode.OUTCOME_UNKNOWN.name());
            trailers.put(RemoteFailure.STATED, "true");
            call.close(Status.ABORTED.withDescription(reason), trailers);
        } else {
            var doubt = ConnectError.of(Status.ABORTED, new CodedException(ErrorCode.OUTCOME_UNKNOWN, reason));
            call.close(doubt.getStatus(), doubt.getTrailers());
        }
    }
}
