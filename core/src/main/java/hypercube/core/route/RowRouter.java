package hypercube.core.route;

import hypercube.core.query.JoinQuery;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordHash;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Applies one routing group of a routing to the chunks of one split. */
public final class RowRouter implements AutoCloseable {
    /** Hears of each tile that a row belongs to, once. */
    public interface Destinations {
        void add(int tile, int row, long mask);
    }

    private final RoutingGroup group;
    private final int split;
    private final RoutingAxis[] axes;
    private final int[] strides;
    private final int[] bandAxes;
    private final int[] otherAxes;
    /** By axis, split and place along the routing group's side: the buckets there. */
    private final int[][][][] blocks;
    /** By band axis and atom. */
    private final Band.Reach[][] reaches;

    private final DuplicateRowCounter occurrences;
    /** Where the row in hand goes by its keys, and by its bands; it goes to every sum of one from each. */
    private final int[] byKeys;

    private final int[] byBands;
    private final long[] bandMasks;
    private int keyCount;
    private int refined;

    public RowRouter(RoutingGroup group, int split, Supplier<Path> scratchFile) {
        this.occurrences = new DuplicateRowCounter(scratchFile);
        this.group = group;
        this.split = split;
        this.axes = group.axes().toArray(RoutingAxis[]::new);
        this.strides = new int[axes.length];
        for (int axis = axes.length - 1, stride = 1; axis >= 0; stride *= axes[axis--].share()) {
            strides[axis] = stride;
        }
        this.bandAxes = IntStream.range(0, axes.length)
                .filter(axis -> axes[axis] instanceof RoutingAxis.Banded)
                .toArray();
        this.otherAxes = IntStream.range(0, axes.length)
                .filter(axis -> !(axes[axis] instanceof RoutingAxis.Banded))
                .toArray();
        this.blocks = Arrays.stream(axes).map(RowRouter::blocks).toArray(int[][][][]::new);
        this.reaches = Arrays.stream(bandAxes)
                .mapToObj(axis -> IntStream.range(0, JoinQuery.MAX_ATOMS)
                        .mapToObj(((RoutingAxis.Banded) axes[axis]).band().reaches()::get)
                        .toArray(Band.Reach[]::new))
                .toArray(Band.Reach[][]::new);
        this.byKeys = new int[group.firstTile().length];
        this.byBands = new int[group.firstTile().length];
        this.bandMasks = new long[group.firstTile().length];
    }

    public void route(InputChunk chunk, Destinations out) {
        ColumnarRows rows = chunk.rows();
        long[] union = chunk.union(group.atoms());
        boolean alike = IntStream.of(JoinQuery.members(group.atoms())).allMatch(atom -> chunk.live(atom) == union);
        int[] firstTile = group.firstTile();
        for (int row : RowSets.rows(union)) {
            long mask = alike ? group.atoms() : chunk.mask(group.atoms(), row);
            placeByKeys(rows, row, mask);
            int bandCount = placeByBands(rows, row, mask);
            for (int band = 0; band < bandCount; band++) {
                int offset = byBands[band];
                for (int key = 0; key < keyCount; key++) {
                    out.add(firstTile[offset + byKeys[key]] + refined, row, bandMasks[offset]);
                }
                bandMasks[offset] = 0;
            }
        }
    }

    @Override
    public void close() {
        occurrences.close();
    }

    private void placeByKeys(ColumnarRows rows, int row, long mask) {
        keyCount = 1;
        byKeys[0] = 0;
        refined = 0;
        int offset = 0;
        long identity = 0;
        for (int axis : otherAxes) {
            int bucket = -1;
            if (axes[axis] instanceof RoutingAxis.Hashed hashed) {
                long hash = WordHash.route(rows.words(hashed.column())[row]);
                refined = refined * hashed.refinement() + WordHash.range(hash << 32, hashed.refinement());
                bucket = hashed.buckets().of(hash);
            }
            if (bucket >= 0) {
                offset += bucket * strides[axis];
                continue;
            }
            identity = identity == 0 ? identify(rows, row, mask) : identity;
            long draw = WordHash.route(identity + axis);
            if (blocks[axis] == null) {
                offset += WordHash.range(draw, axes[axis].share()) * strides[axis];
            } else {
                int[][] places = blocks[axis][~bucket];
                copyTo(places[WordHash.range(draw, places.length)], strides[axis]);
            }
        }
        for (int key = 0; key < keyCount; key++) {
            byKeys[key] += offset;
        }
    }

    private long identify(ColumnarRows rows, int row, long mask) {
        long hash = WordHash.route(rows.hash(group.columns(), row) + mask);
        return WordHash.route(hash + ((long) split << 32) + occurrences.next(hash)) | 1;
    }

    private void copyTo(int[] buckets, int stride) {
        for (int bucket = buckets.length - 1; bucket >= 0; bucket--) {
            for (int key = 0; key < keyCount; key++) {
                byKeys[bucket * keyCount + key] = byKeys[key] + buckets[bucket] * stride;
            }
        }
        keyCount *= buckets.length;
    }

    private int placeByBands(ColumnarRows rows, int row, long mask) {
        if (bandAxes.length == 0) {
            byBands[0] = 0;
            bandMasks[0] = mask;
            return 1;
        }
        int count = 0;
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            count = reach(rows, row, Long.numberOfTrailingZeros(rest), 0, 0, count);
        }
        return count;
    }

    /** Marks the atom in every combination of bands that the row reaches for it, from this band axis on. */
    private int reach(ColumnarRows rows, int row, int atom, int band, int offset, int marked) {
        var axis = (RoutingAxis.Banded) axes[bandAxes[band]];
        Band.Reach reach = reaches[band][atom];
        int first = axis.coordinate(reach.low(rows.words(reach.lowColumn())[row]));
        double high = reach.high(rows.words(reach.highColumn())[row]);
        double[] cuts = axis.cuts();
        int count = marked;
        for (int at = first; at == first || at <= cuts.length && cuts[at - 1] <= high; at++) {
            int reached = offset + at * strides[bandAxes[band]];
            if (band + 1 < bandAxes.length) {
                count = reach(rows, row, atom, band + 1, reached, count);
            } else {
                if (bandMasks[reached] == 0) {
                    byBands[count++] = reached;
                }
                bandMasks[reached] |= 1L << atom;
            }
        }
        return count;
    }

    private static int[][][] blocks(RoutingAxis axis) {
        if (axis instanceof RoutingAxis.Hashed hashed) {
            List<BucketMap.HeavySlot> splits = hashed.buckets().splits();
            return splits.stream().map(split -> split.along(hashed.side())).toArray(int[][][]::new);
        }
        return null;
    }
}
