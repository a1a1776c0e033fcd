package hypercube.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.gateway.RemoteFailure;
import hypercube.gateway.internals.ConnectError;
import java.util.Objects;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.grpc.protobuf.StatusProto;
import org.sparkproject.connect.protobuf.Any;

/**
 * Cuts an error to what a stock client accepts, which is 8 KiB of trailers. More has the stream reset, as if the gateway were
 * lost. Spark cuts by characters, but one may take twelve bytes on the wire. The client can still fetch the whole message
 * by the error's id. Our own client accepts far more.
 */
record LongErrorInterceptor() implements ServerInterceptor {
    /** The rest is for the names of the trailers, and for small ones. */
    private static final int MOST_BYTES = 7 << 10;

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        if (headers.containsKey(RemoteFailure.CODE)) {
            return next.startCall(call, headers);
        }
        var cutting = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                var error = StatusProto.fromStatusAndTrailers(status, trailers);
                if (fits(error)) {
                    call.close(status, trailers);
                    return;
                }
                var shorter = error.toBuilder().clearDetails();
                ConnectError.infoIn(status, trailers)
                        .ifPresent(info -> shorter.addDetails(Any.pack(info.toBuilder()
                                .removeMetadata("stackTrace")
                                .removeMetadata("messageParameters")
                                .build())));
                while (!fits(shorter.build()) && shorter.getMessage().length() > 100) {
                    shorter.setMessage(cut(shorter.getMessage()));
                }
                var failure = StatusProto.toStatusRuntimeException(shorter.build(), trailers);
                call.close(failure.getStatus(), Objects.requireNonNull(failure.getTrailers()));
            }
        };
        return next.startCall(cutting, headers);
    }

    /** The message travels percent-encoded, and once more with the details in base64. */
    private static boolean fits(org.sparkproject.connect.google_protos.rpc.Status error) {
        int bytes = error.getSerializedSize() * 4 / 3;
        for (byte each : error.getMessage().getBytes(UTF_8)) {
            bytes += each < ' ' || each >= '~' || each == '%' ? 3 : 1;
        }
        return bytes <= MOST_BYTES;
    }

    private static String cut(String message) {
        int kept = message.codePointCount(0, message.length()) * 9 / 10;
        return message.substring(0, message.offsetByCodePoints(0, kept)) + "...";
    }
}
