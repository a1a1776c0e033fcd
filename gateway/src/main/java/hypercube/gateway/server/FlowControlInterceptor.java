package hypercube.gateway.server;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.sql.RequestKeys;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;

/**
 * Sends a plain query's rows only as fast as the client reads them, so that the rest stay where they are counted. Spark
 * does that only for a client that can reattach.
 */
record FlowControlInterceptor() implements ServerInterceptor {
    private static final long LONGEST_PAUSE_MILLIS = 50;

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var request = new AtomicReference<Q>();
        Context context = Context.current();
        var paced = new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendMessage(A message) {
                if (message instanceof ExecutePlanResponse response
                        && response.hasArrowBatch()
                        && request.get() instanceof ExecutePlanRequest execution
                        && !RequestKeys.isReattachable(execution)
                        && ConnectExecution.limitsUnreadRows(execution)) {
                    awaitReady(call, context);
                }
                super.sendMessage(message);
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(paced, headers)) {
            @Override
            public void onMessage(Q message) {
                request.set(message);
                super.onMessage(message);
            }
        };
    }

    /** It polls, since Spark sends from the handler's thread, and gRPC's notice would wait behind the handler. */
    private static void awaitReady(ServerCall<?, ?> call, Context context) {
        for (long looks = 0; !call.isReady() && !context.isCancelled(); looks++) {
            Uninterruptibles.sleepUninterruptibly(
                    Math.min(1 + looks / 16, LONGEST_PAUSE_MILLIS), TimeUnit.MILLISECONDS);
        }
    }
}
