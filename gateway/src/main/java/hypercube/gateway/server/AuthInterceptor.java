package hypercube.gateway.server;

import com.google.common.util.concurrent.RateLimiter;
import hypercube.core.error.CodedException;
import hypercube.gateway.access.User;
import hypercube.gateway.query.ServerContext;
import java.util.Objects;
import java.util.Optional;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.Contexts;
import org.sparkproject.connect.grpc.Grpc;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;

/** Authenticates every call, before anything else looks at it. */
record AuthInterceptor(ServerContext serverContext) implements ServerInterceptor {
    /** The token's owner. Empty if every client is trusted as an operator. */
    static final Context.Key<Optional<User>> USER = Context.key("user");

    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    /** Wrong tokens logged in a second, at most, so that a stranger cannot fill the disk. */
    private static final RateLimiter BAD_TOKENS_LOGGED_PER_SECOND = RateLimiter.create(10);

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        Optional<User> user;
        try {
            String token = Objects.requireNonNullElse(headers.get(AUTHORIZATION), "");
            user = serverContext.users().map(users -> users.authenticate(token.replaceFirst("^Bearer ", "")));
        } catch (CodedException refusal) {
            if (BAD_TOKENS_LOGGED_PER_SECOND.tryAcquire()) {
                serverContext
                        .audit()
                        .refused(addressOf(call), call.getMethodDescriptor().getBareMethodName(), refusal);
            }
            refuse(call, refusal);
            return new ServerCall.Listener<>() {};
        }
        return Contexts.interceptCall(Context.current().withValue(USER, user), call, headers, next);
    }

    static String addressOf(ServerCall<?, ?> call) {
        return String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    }

    static void refuse(ServerCall<?, ?> call, CodedException why) {
        // Never UNAVAILABLE, which the stock clients retry for ten minutes.
        Status status = switch (why.code()) {
            case BAD_CREDENTIALS -> Status.UNAUTHENTICATED;
            case FORBIDDEN -> Status.PERMISSION_DENIED;
            case OUTCOME_UNKNOWN -> Status.ABORTED;
            default -> Status.RESOURCE_EXHAUSTED;
        };
        call.close(status.withDescription(why.getMessage()), new Metadata());
    }
}
