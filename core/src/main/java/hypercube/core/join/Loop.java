package hypercube.core.join;

/** One of the join's nested loops, made resumable so that output can stream. */
sealed interface Loop permits IntersectLoop, ScanLoop {
    /** Starts afresh, under what the outer loops have bound. */
    void open();

    /** Moves to the next binding and narrows the cursors to it; false when there is none. */
    boolean next();

    /** Drops what it remembers of the region. */
    default void forget() {}
}
