package hypercube.cluster.daemon;

/** Why a daemon may not start yet, in words for the operator. */
public final class NotYet extends Exception {
    private static final long serialVersionUID = 1;

    NotYet(String reason) {
        super(reason, null, false, false);
    }

    static NotYet emptyDisk() {
        return new NotYet("its disk is empty, and no running cluster can fill it."
                + " If this is a new cluster, run `hypercube cluster format` once");
    }

    static void unless(boolean condition, String reason) throws NotYet {
        if (!condition) {
            throw new NotYet(reason);
        }
    }
}
