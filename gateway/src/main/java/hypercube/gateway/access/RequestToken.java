package hypercube.gateway.access;

import java.util.function.Supplier;

/**
 * The token with which a request came, as its hash. A request may be analysed for long before it does anything, and by
 * then its user may have another token.
 */
public record RequestToken(String hash) {
    /** Spark Connect makes an execution's thread while it handles the request, so that thread inherits this. */
    private static final ThreadLocal<RequestToken> SERVED = new InheritableThreadLocal<>() {
        @Override
        protected RequestToken initialValue() {
            return new RequestToken("");
        }
    };

    public static RequestToken of(String token) {
        return new RequestToken(UserRegistry.hash(token));
    }

    public static void during(String token, Runnable request) {
        of(token).serving(() -> {
            request.run();
            return null;
        });
    }

    /** Does work for the request that brought this token, on a thread that is not the request's own. */
    public <T> T serving(Supplier<T> work) {
        SERVED.set(this);
        try {
            return work.get();
        } finally {
            SERVED.remove();
        }
    }

    /** Only for a request's own threads. One in a pool has the token of whichever request made it. */
    public static RequestToken ofThisThread() {
        return SERVED.get();
    }
}
