package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.quarantine.Quarantine;
import hypercube.gateway.quarantine.QueryFingerprint;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;

/**
 * Holds a permit of the {@link Quarantine} for as long as Spark works on a request. It stands in front of the parser,
 * because a query can crash a gateway while it is still being planned.
 */
record QuarantineInterceptor(Quarantine quarantine) implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var closedWell = new CompletableFuture<Boolean>();
        // A handler may go on for as long as its client takes to read, so the first response counts as well.
        var handedOver = new CompletableFuture<Void>();
        var watched = new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendMessage(A message) {
                if (message instanceof ExecutePlanResponse) {
                    handedOver.complete(null);
                }
                super.sendMessage(message);
            }

            @Override
            public void close(Status status, Metadata trailers) {
                closedWell.complete(status.isOk());
                super.close(status, trailers);
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(watched, headers)) {
            private Q request;

            @Override
            public void onMessage(Q message) {
                request = message;
                super.onMessage(message);
            }

            /** This is where Spark begins to handle the request. */
            @Override
            public void onHalfClose() {
                Optional<QueryFingerprint> query = QueryFingerprint.of(request);
                if (query.isEmpty()) {
                    super.onHalfClose();
                    return;
                }
                enter(query.get(), call).ifPresent(permit -> {
                    handedOver
                            .thenCompose(now -> ConnectExecution.afterHandler(request, closedWell.getNow(false)))
                            .thenAccept(succeeded ->
                                    permit.end(succeeded && query.get().executes()));
                    try {
                        if (!Context.current().isCancelled()) {
                            super.onHalfClose();
                        }
                    } finally {
                        handedOver.complete(null);
                    }
                });
            }
        };
    }

    /** Empty if the request has been refused. */
    private Optional<Quarantine.Permit> enter(QueryFingerprint query, ServerCall<?, ?> call) {
        try {
            return Optional.of(
                    query.isStatement()
                            ? quarantine.enterStatement(query.hash(), query.takesKey())
                            : quarantine.enter(query.hash()));
        } catch (CodedException refusal) {
            AuthInterceptor.refuse(call, refusal);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            call.close(Status.UNAVAILABLE, new Metadata());
        }
        return Optional.empty();
    }
}
