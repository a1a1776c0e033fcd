package hypercube.core.join;

/** Drops those tuples of a loop's batch that cannot be part of the result. */
interface TupleFilter {
    void apply(TupleBatch batch);

    /** Drops what it remembers of the region. */
    default void forget() {}
}
