package hypercube.core.layout;

/**
 * One member's shards of a table that a new layout takes from an earlier one. The two layouts have the same number of shards,
 * the same heavy keys and the same assignment.
 */
public final class CarriedTable {
    /** By copy and place. */
    final KeyedShard[][] shards;

    /** By place. */
    final LayoutStorage[] parts;

    CarriedTable(KeyedShard[][] shards, LayoutStorage[] parts) {
        this.shards = shards;
        this.parts = parts;
    }
}
