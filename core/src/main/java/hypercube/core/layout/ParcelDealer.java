package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RowSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deals out the rows of one origin to the shards of a copy, in parcels. */
final class ParcelDealer {
    private static final int MOST_PARCEL_ROWS = 1 << 16;

    /** A column of so many rows stays in a core's cache while all their parcels take their parts of it. */
    private static final int BLOCK_ROWS = 1 << 15;

    /** Among many shards a block is longer, so that its parcels are worth their headers. */
    private static final int BLOCK_ROWS_FOR_A_SHARD = 256;

    private static final long MOST_BLOCK_BYTES = 64 << 20;
    private static final int MEASURED_ROWS = 256;

    private final LayoutSpec spec;
    private final int origin;
    private final IntPredicate isWanted;
    private final ObjIntConsumer<byte[]> post;
    private final ParcelWriter writer;
    private long chunks;

    /**
     * @param origin a split, or a shard of the first copy
     * @param isWanted whether a shard is to get its rows. Its parcels do not depend on which others do
     * @param post is given each parcel with its shard
     */
    ParcelDealer(LayoutSpec spec, int origin, IntPredicate isWanted, ObjIntConsumer<byte[]> post) {
        this.spec = spec;
        this.origin = origin;
        this.isWanted = isWanted;
        this.post = post;
        this.writer = new ParcelWriter(origin);
    }

    /** The split's next rows. */
    void dealScanned(LayoutSpec.Table table, ColumnarRows rows, long[] keys) {
        ShardDistribution distribution = ShardDistribution.of(spec, keys, null, heavyShards(table, rows));
        List<ParcelWriter.Picks> parcels = new ArrayList<>();
        for (int shard = 0, from = 0;
                shard < spec.shards();
                from += distribution.counts()[shard++]) {
            add(
                    parcels,
                    shard,
                    distribution.positions(),
                    from,
                    from + distribution.counts()[shard]);
        }
        var sent = Stream.of(rows.columns()).limit(table.columns() + (table.keepsFiles(0) ? 1 : 0));
        writer.write(sent.map(ParcelSource::of).toList(), parcels, post);
    }

    /** @param edits by shard, as {@link ShardMerger} has made them for this origin */
    void dealEdits(byte[][] edits) {
        for (int turn = 0; turn < spec.shards(); turn++) {
            int shard = (origin + turn) % spec.shards();
            if (edits[shard].length > 0) {
                post.accept(Parcel.carrying(shard, origin, 0, edits[shard]), shard);
            }
        }
    }

    /** All the rows of a shard of the first copy, a block at a time. */
    void dealTwins(KeyedShard source, int copy) {
        List<ParcelSource> columns =
                source.columns().stream().map(PackedColumn::asSource).toList();
        TwinIndex index = source.twins().get(copy);
        int[][] twins = new int[spec.shards()][];
        Arrays.setAll(twins, shard -> isWanted.test(shard) ? index.rowsSharedWith(shard) : new int[0]);
        int[] sent = new int[spec.shards()];
        int blockRows = blockRowsOf(source);
        for (int first = 0; first < source.size(); first += blockRows) {
            List<ParcelWriter.Picks> parcels = new ArrayList<>();
            // Each shard begins with another, so that they do not all turn to the same member at once.
            for (int turn = 0; turn < spec.shards(); turn++) {
                int shard = (origin + turn) % spec.shards();
                int found = Arrays.binarySearch(twins[shard], first + blockRows);
                int end = found < 0 ? ~found : found;
                add(parcels, shard, twins[shard], sent[shard], end);
                sent[shard] = end;
            }
            writer.write(columns, parcels, post);
        }
    }

    private IntUnaryOperator heavyShards(LayoutSpec.Table table, ColumnarRows rows) {
        if (!table.keepsFiles(0)) {
            long firstTurn = origin + chunks++;
            return row -> (int) ((firstTurn + row) % spec.shards());
        }
        long[] files = rows.words(table.columns());
        long[] numbers = rows.words(table.columns() + 1);
        return row -> spec.shardOf(table.fileSeeds()[(int) files[row]], numbers[row]);
    }

    private int blockRowsOf(KeyedShard source) {
        int[] columns = IntStream.range(0, source.columns().size()).toArray();
        int[] measured = RowSets.evenlySpaced(MEASURED_ROWS, source.size());
        long stringBytes = source.stringBytes(columns, measured, 0, measured.length) / Math.max(1, measured.length);
        long fitting = MOST_BLOCK_BYTES / ((long) Long.BYTES * columns.length + 2 * stringBytes) + 1;
        return (int) Math.min(fitting, Math.max(BLOCK_ROWS, (long) BLOCK_ROWS_FOR_A_SHARD * spec.shards()));
    }

    private void add(List<ParcelWriter.Picks> parcels, int shard, int[] rows, int from, int end) {
        for (; from < end && isWanted.test(shard); from += MOST_PARCEL_ROWS) {
            parcels.add(new ParcelWriter.Picks(shard, rows, from, Math.min(MOST_PARCEL_ROWS, end - from)));
        }
    }
}
