package hypercube.core.layout;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which shard holds each row, and where in it. Nothing here depends on which executors there are, so a layout
 * that is built again after a loss has the same rows in the same places. For a table with files, nothing depends on the
 * splits or on earlier versions either, so that also holds beside shards that were merged.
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
     * @param fileSeeds by file, a word that is the same in every version that has the file. Null if the table has no files.
     *     Otherwise its scan goes through them in order, and gives two more columns: each row's file, and its number there
     */
    public record Table(int columns, int copies, int orderColumn, long[] fileSeeds) implements Serializable {
        public Table(int columns, int copies, int orderColumn) {
            this(columns, copies, orderColumn, null);
        }

        /** Whether that copy keeps each row's file, after the table's own columns. */
        boolean keepsFiles(int copy) {
            return copy == 0 && fileSeeds != null;
        }
    }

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

    /** For a heavy key's row in the first copy of a table with files. */
    int shardOf(long fileSeed, long rowInFile) {
        return WordHash.range(WordHash.route(fileSeed + rowInFile), shards);
    }
}
