package hypercube.core.tile;

/** What arrived is not what a mapper wrote. It must be fetched or computed again, and never joined. */
public final class CorruptBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptBlockException(String what) {
        super(what);
    }
}
