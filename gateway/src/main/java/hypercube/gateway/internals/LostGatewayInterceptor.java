package hypercube.gateway.internals;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.security.cert.CertificateException;
import java.util.Set;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.sparkproject.connect.grpc.CallOptions;
import org.sparkproject.connect.grpc.Channel;
import org.sparkproject.connect.grpc.ClientCall;
import org.sparkproject.connect.grpc.ClientInterceptor;
import org.sparkproject.connect.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.sparkproject.connect.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.MethodDescriptor;
import org.sparkproject.connect.grpc.Status;

/**
 * Gives a code to a call that has lost its gateway. Spark's client turns a gRPC status into text but keeps its cause, so the
 * code is attached as the cause before that client sees the status.
 */
final class LostGatewayInterceptor implements ClientInterceptor {
    /** Spark sends its own errors as INTERNAL too, but always as a {@link ConnectError}. */
    private static final Set<Status.Code> OF_THE_TRANSPORT = Set.of(
            Status.Code.UNAVAILABLE,
            Status.Code.DEADLINE_EXCEEDED,
            Status.Code.CANCELLED,
            Status.Code.UNKNOWN,
            Status.Code.INTERNAL);

    /** The gateway does not know the session or the operation, since it has been started again. */
    private static final String UNKNOWN_HANDLE = "INVALID_HANDLE.";

    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<A> answers, Metadata headers) {
                super.start(coding(answers), headers);
            }
        };
    }

    private static <A> ClientCall.Listener<A> coding(ClientCall.Listener<A> answers) {
        return new SimpleForwardingClientCallListener<>(answers) {
            @Override
            public void onClose(Status status, Metadata trailers) {
                if (isLost(status, trailers)) {
                    super.onClose(status.withCause(coded(status)), new Metadata());
                } else {
                    super.onClose(status, trailers);
                }
            }
        };
    }

    private static boolean isLost(Status status, Metadata trailers) {
        return OF_THE_TRANSPORT.contains(status.getCode())
                && ConnectError.in(status, trailers)
                        .map(error -> String.valueOf(error.getCondition()).startsWith(UNKNOWN_HANDLE))
                        .orElse(true);
    }

    private static CodedException coded(Status status) {
        var untrusted = ExceptionUtils.throwableOfType(status.getCause(), CertificateException.class);
        if (untrusted != null) {
            return new CodedException(
                    ErrorCode.BAD_CREDENTIALS,
                    "The gateway's certificate is not trusted: %s. Give the cluster's own after the last gateway, as /;ca=FILE."
                            .formatted(untrusted.getMessage()),
                    status.getCause());
        }
        var broken = status.asException();
        return CodedException.in(broken)
                .orElseGet(() -> new CodedException(
                        ErrorCode.GATEWAY_UNAVAILABLE,
                        "The gateway does not answer: " + broken.getMessage(),
                        status.getCause()));
    }
}
