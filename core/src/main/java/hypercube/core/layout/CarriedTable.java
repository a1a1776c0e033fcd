package hypercube.core.layout;

import java.util.Objects;
import java.util.stream.Stream;

/**
 * One member's shards of a table that a new layout takes from an earlier one or from its files, as they are or to merge them. The two layouts have
 * the same number of shards, the same heavy keys and the same assignment.
 */
public final class CarriedTable {
    /** By copy and place, like the next. Both are null where a shard is missing. */
    final KeyedShard[][] shards;

    final LayoutStorage[][] parts;

    CarriedTable(KeyedShard[][] shards, LayoutStorage[][] parts) {
        this.shards = shards;
        this.parts = parts;
    }

    public boolean has(int place) {
        return shards[0][place] != null;
    }

    /** In all copies. */
    public long rows() {
        return Stream.of(shards)
                .flatMap(Stream::of)
                .filter(Objects::nonNull)
                .mapToLong(KeyedShard::size)
                .sum();
    }

    /** For a table that is to be built from nothing after all. */
    public void releaseAll(LayoutStorage holder) {
        holder.use(() -> {
            for (int copy = 0; copy < shards.length; copy++) {
                for (int place = 0; place < shards[copy].length; place++) {
                    if (shards[copy][place] != null) {
                        release(copy, place, holder);
                    }
                }
            }
        });
    }

    /** Lets go of a shard that has been merged. Its memory is free at once, unless the earlier layout is still open. */
    void release(int copy, int place, LayoutStorage holder) {
        shards[copy][place] = null;
        holder.unshare(parts[copy][place]);
    }
}
