package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.gateway.CodedFailure;
import org.apache.spark.SparkContext;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;

/** Gives a code to a request that fails while Spark stops. Only the gateway knows that, and the error could be any. */
record StoppedSparkInterceptor(SparkContext spark) implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var coding = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                if (status.getCode() == Status.Code.INTERNAL
                        && spark.isStopped()
                        && CodedException.in(status.asException()).isEmpty()) {
                    var why = CodedFailure.of(status.asException(), spark).exception();
                    super.close(status.withDescription(why.getMessage()), new Metadata());
                } else {
                    super.close(status, trailers);
                }
            }
        };
        return next.startCall(coding, headers);
    }
}
