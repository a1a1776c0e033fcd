package hypercube.core.vector.expression;

/**
 * A kernel has met a value that it leaves to the host. This is no error of the query: the host may wrap around, give
 * null, or not compute that part for that row at all. Any other {@link ArithmeticException} of a kernel means the same.
 */
public final class Declined extends ArithmeticException {
    private static final long serialVersionUID = 1;

    /** The values of one step for one batch may take so much. The host needs room for only one row's at a time. */
    public static final int MOST_HEAP_BYTES = 8 << 20;

    public static void unless(boolean isHandled) {
        if (!isHandled) {
            throw new Declined();
        }
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
