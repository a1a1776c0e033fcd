package hypercube.core.shuffle;

/** The host's account of an executor's memory. Whoever is refused works from disk instead, and never waits. */
public interface Memory {
    boolean tryReserve(long bytes);

    void release(long bytes);
}
