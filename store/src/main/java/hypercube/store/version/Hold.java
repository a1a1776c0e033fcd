package hypercube.store.version;

/** Keeps a version from expiring until it is closed, or for one lease's term after this process dies. */
public interface Hold extends AutoCloseable {
    Version version();

    @Override
    void close();
}
