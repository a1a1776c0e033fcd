package hypercube.core.reduce;

import java.util.List;

/** One thing that every shard does in a pass. */
sealed interface ShardOperation {

    /** The sets of rows that it leaves changed, and that are therefore counted at the end of its pass. */
    default List<AtomCopy> changes() {
        return List.of();
    }

    /** Tries the filters of some atoms that have the same ones on a sample of their rows, and counts their keys. */
    record Sample(List<Integer> alike) implements ShardOperation {}

    /** Finds all the rows that pass an atom's own filters. */
    record Scan(AtomCopy rows) implements ShardOperation {
        @Override
        public List<AtomCopy> changes() {
            return List.of(rows);
        }
    }

    /** Scans the members of a quorum, and keeps the rows that have it. */
    record CountQuorum(Quorum quorum) implements ShardOperation {
        @Override
        public List<AtomCopy> changes() {
            return quorum.members().stream().map(Quorum.Member::rows).toList();
        }
    }

    /** Tells the twins in another copy which of an atom's rows are live. They hear it, and count, in the next pass. */
    record Transfer(AtomCopy from, int toCopy) implements ShardOperation {
        /** Only the first copy knows all the others, so the rows may have to go there first. */
        static Transfer towards(AtomCopy from, int copy) {
            return new Transfer(from, from.copy() == 0 ? copy : 0);
        }

        AtomCopy to() {
            return new AtomCopy(from.atom(), toCopy);
        }
    }

    /**
     * Runs semi-joins among ends that share a key, at each key that the first of them has.
     *
     * @param ends each with its alternatives. The rows of the first must be known
     * @param heavyKeys the heavy keys whose rows are kept. Those rows lie in every shard, so they cannot be matched
     */
    record Revise(List<List<AtomCopy>> ends, List<SemiJoin> semiJoins, long heavyKeys) implements ShardOperation {
        @Override
        public List<AtomCopy> changes() {
            return semiJoins.stream()
                    .flatMap(semiJoin -> ends.get(semiJoin.target()).stream())
                    .distinct()
                    .toList();
        }
    }

    /**
     * Keeps the target's rows that have a partner in the source. Both are places in a {@link Revise}'s ends.
     *
     * @param carriesMasks whether each row's cycle mask is narrowed to the union of its partners'
     */
    record SemiJoin(int target, int source, boolean carriesMasks) {}

    /** Forgets a component's cycle masks, and gives each of these atoms' rows the bit of its key's bucket. */
    record SeedMasks(List<Integer> component, List<AtomCopy> atoms, int salt) implements ShardOperation {
        @Override
        public List<AtomCopy> changes() {
            return atoms;
        }
    }

    /** Forgets these atoms' cycle masks, and all their copies but those that are to be kept. */
    record Settle(List<Integer> atoms, List<AtomCopy> kept) implements ShardOperation {
        boolean forgets(AtomCopy rows) {
            return atoms.contains(rows.atom()) && !kept.contains(rows);
        }
    }

    /** Does nothing, so that what has been transferred is counted. */
    record Count() implements ShardOperation {}

    /** Holds the reduction back until the executors have room for the masks of so many rows, instead of earlier ones. */
    record AwaitMemory(long rows) implements ShardOperation {}
}
