package hypercube.core.vector;

/** One partition of a step of a plan. One thread at a time pulls its rows. */
public interface Operator extends AutoCloseable {
    /** The next batch, which is never empty, or null after the last. */
    RowBatch next();

    /** Releases its memory and files, and closes its inputs. It may be called at any point, and more than once. */
    @Override
    void close();
}
