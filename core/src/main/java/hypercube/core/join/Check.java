package hypercube.core.join;

/** Drops those tuples of a loop's batch that cannot be part of the result. */
interface Check {
    void apply(Batch batch);
}
