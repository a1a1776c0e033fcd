package hypercube.core.layout;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which shard holds each row, and where in it. Nothing here depends on which executors there are, so a layout
 * that is built again after a loss has the same rows in the same places.
 *
 * @param heavyKeys in ascending order, the keys with too many rows for one executor. Their rows are spread over all shards
 */
public record LayoutSpec(int shards, List<Table> tables, long[] heavyKeys) implements Serializable {
    /** Sets of heavy keys are bit masks. */
    public static final int MOST_HEAVY_KEYS = Long.SIZE;

    public static final int MOST_COPIES = 3;

    /**
     * @param copies one for each key. The first is built from a scan, and the others from the first
     * @param orderColumn what each key's rows are sorted by, or -1
     */
    public record Table(int columns, int copies, int orderColumn) implements Serializable {}

    /** Other tables, whose rows meet these in the same shards. */
    public LayoutSpec withTables(List<Table> others) {
        return new LayoutSpec(shards, List.copyOf(others), heavyKeys);
    }

    /** The key's place among the heavy ones, or a negative number. */
    public int heavyIndex(long key) {
        return Arrays.binarySearch(heavyKeys, key);
    }

    /** For a key that is not heavy. */
    public int shardOf(long key) {
        return WordHash.range(WordHash.route(~key), shards);
    }
}
