package hypercube.core.join;

/** One of the join's nested loops. It extends a whole batch of the outer loop's tuples, and is resumable. */
sealed interface JoinLoop permits IntersectLoop, MergeLoop, ScanLoop {
    /** Starts afresh, on a new outer batch. */
    void open();

    /** Refills its own batch, perhaps with nothing; false when the outer batch has no more to give. */
    boolean next();

    /** Says that no outer batch will follow. Returns whether it has held tuples back, which {@link #next} now gives. */
    default boolean flush() {
        return false;
    }

    /** Drops what it remembers of the region. */
    default void forget() {}
}
