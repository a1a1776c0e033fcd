package hypercube.core.layout;

/**
 * One member's shards of a table that a new layout takes from an earlier one, as they are or to merge them. The two layouts have
 * the same number of shards, the same heavy keys and the same assignment.
 */
public final class CarriedTable {
    /** By copy and place, like the next. */
    final KeyedShard[][] shards;

    final LayoutStorage[][] parts;

    CarriedTable(KeyedShard[][] shards, LayoutStorage[][] parts) {
        this.shards = shards;
        this.parts = parts;
    }

    /** Lets go of a shard that has been merged. Its memory is free at once, unless the earlier layout is still open. */
    void release(int copy, int place, LayoutStorage holder) {
        shards[copy][place] = null;
        holder.unshare(parts[copy][place]);
    }
}
