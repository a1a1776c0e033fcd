package hypercube.store.version;

/** Keeps a version from expiring until it is closed, or for one lease's term after this process dies. */
public interface VersionPin extends AutoCloseable {
    LoadVersion version();

    @Override
    void close();
}
