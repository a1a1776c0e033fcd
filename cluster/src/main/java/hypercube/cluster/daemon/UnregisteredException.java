package hypercube.cluster.daemon;

import java.io.IOException;

/** Worse than silence: the leading master answers, and does not know the daemon. Only a restart mends that for sure. */
public final class UnregisteredException extends IOException {
    private static final long serialVersionUID = 1;

    UnregisteredException() {
        super("the leading master does not know it");
    }
}
