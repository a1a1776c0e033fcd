package hypercube.core.exchange;

import java.util.concurrent.Future;

/** The clock of a {@link TreeCaller} and its relays. */
public interface CallTimer {
    /** Cancelling the result drops the action. */
    Future<?> schedule(long delayMillis, Runnable action);
}
