package hypercube.cluster.daemon;

import java.io.IOException;

/** The leading master answers, but does not know the daemon. Only a restart is sure to register it again. */
public final class UnregisteredException extends IOException {
    private static final long serialVersionUID = 1;

    UnregisteredException() {
        super("the leading master does not know it");
    }
}
