package hypercube.core.reduce;

import java.util.List;

/** One thing that every shard does in a pass. */
sealed interface ShardOperation {

    /** Tries each atom's own filters on a sample of its rows. */
    record Sample() implements ShardOperation {}

    /** Finds all the rows that pass an atom's own filters. */
    record Scan(AtomCopy rows) implements ShardOperation {}

    /** Tells the twins in another copy which of an atom's rows are live. They have heard by the next pass. */
    record Transfer(AtomCopy from, int toCopy) implements ShardOperation {}

    /**
     * Runs semi-joins among atoms that share a key, at each key that the first of them has.
     *
     * @param heavyKeys the heavy keys whose rows are kept. Those rows lie in every shard, so they cannot be matched
     */
    record Revise(List<AtomCopy> atoms, List<SemiJoin> semiJoins, long heavyKeys) implements ShardOperation {}

    /**
     * Keeps the target's rows that have a partner in the source. Both are places in a {@link Revise}'s atoms.
     *
     * @param carriesMasks whether each row's cycle mask is narrowed to the union of its partners'
     */
    record SemiJoin(int target, int source, boolean carriesMasks) {}

    /** Forgets all cycle masks, and gives each of these atoms' rows the bit of its key's bucket. */
    record SeedMasks(List<AtomCopy> atoms, int salt) implements ShardOperation {}

    /** Does nothing but count, as every pass does at its end. */
    record Count() implements ShardOperation {}

    /** Holds the reduction back until the executors have room for the masks of so many rows. */
    record AwaitMemory(long rows) implements ShardOperation {}
}
