package hypercube.cluster.daemon;

/** Why a daemon may not start yet, in words for the operator. */
public final class NotReadyException extends Exception {
    private static final long serialVersionUID = 1;

    NotReadyException(String reason) {
        super(reason, null, false, false);
    }

    static NotReadyException emptyDisk() {
        return new NotReadyException("its disk is empty, and it waits for a leader to fill it");
    }

    static void unless(boolean condition, String reason) throws NotReadyException {
        if (!condition) {
            throw new NotReadyException(reason);
        }
    }
}
