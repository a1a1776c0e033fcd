package hypercube.gateway.internals;

import com.google.common.base.Enums;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.RemoteFailure;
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

/** Gives each failed call of a client a {@link RemoteFailure}. Spark's client turns a gRPC status into text, but keeps its cause. */
final class RemoteFailureInterceptor implements ClientInterceptor {
    private static final Set<Status.Code> OF_THE_TRANSPORT = Set.of(
            Status.Code.UNAVAILABLE,
            Status.Code.DEADLINE_EXCEEDED,
            Status.Code.CANCELLED,
            Status.Code.UNKNOWN,
            Status.Code.INTERNAL);

    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<A> answers, Metadata headers) {
                headers.put(RemoteFailure.CODE, "wanted");
                super.start(coding(answers), headers);
            }
        };
    }

    static RemoteFailure failureOf(Status status, Metadata trailers) {
        String name = trailers.get(RemoteFailure.CODE);
        if (name != null) {
            ErrorCode code = Enums.getIfPresent(ErrorCode.class, name).or(ErrorCode.FAILED);
            return new RemoteFailure(
                    code, String.valueOf(status.getDescription()), trailers.containsKey(RemoteFailure.STATED), null);
        }
        var untrusted = ExceptionUtils.throwableOfType(status.getCause(), CertificateException.class);
        if (untrusted != null) {
            String reason =
                    "The gateway's certificate is not trusted: %s. Give the cluster's own after the last gateway, as /;ca=FILE."
                            .formatted(untrusted.getMessage());
            return new RemoteFailure(ErrorCode.BAD_CREDENTIALS, reason, false, status.getCause());
        }
        String what = status.asException().getMessage();
        return OF_THE_TRANSPORT.contains(status.getCode())
                ? new RemoteFailure(
                        ErrorCode.GATEWAY_UNAVAILABLE, "The gateway does not answer: " + what, false, status.getCause())
                : new RemoteFailure(ErrorCode.FAILED, what, false, status.getCause());
    }

    private static <A> ClientCall.Listener<A> coding(ClientCall.Listener<A> answers) {
        return new SimpleForwardingClientCallListener<>(answers) {
            @Override
            public void onClose(Status status, Metadata trailers) {
                super.onClose(status.isOk() ? status : status.withCause(failureOf(status, trailers)), new Metadata());
            }
        };
    }
}
