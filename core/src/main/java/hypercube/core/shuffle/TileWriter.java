package hypercube.core.shuffle;

import hypercube.core.route.RoutingGroup;
import hypercube.core.route.RowRouter;
import hypercube.core.route.TileRouting;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordHash;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** The map side: routes the rows of some splits, and packs each once into a block of its tile. */
public final class TileWriter {
    private static final int MAX_ROUTED_ROWS = 1 << 19;

    /** A mapper that has written less has too few blocks for their size to matter. */
    private static final int WORTH_MERGING_BYTES = 4 << 20;

    private static final int MERGED_ROWS = 4096;
    private static final int MERGED_BYTES = 64 << 10;

    /** Stores a segment: blocks in the order of their tiles, with the bytes that each tile has. */
    public interface Segments {
        void write(long[] tileBytes, List<byte[]> blocks);
    }

    private record Packed(int tile, RoutingGroup group, int rows, byte[] bytes) {}

    private final TileRouting routing;
    private final int blockRows;
    private final int segmentBytes;
    private final Supplier<Path> scratchFile;
    private final Segments segments;
    private final TileTotals totals;
    private final TileBlockWriter blocks = new TileBlockWriter();
    private final List<Packed> packed = new ArrayList<>();
    private long packedBytes;
    private long bytes;
    private long digest;

    private int[] tiles = new int[64];
    private int[] rows = new int[64];
    private long[] masks = new long[64];
    private int[] sortedRows = new int[0];
    private long[] sortedMasks = new long[0];
    private int routed;
    private long splitRows;
    private long largestSplitRows;
    private long largestSplitBytes;

    public TileWriter(
            TileRouting routing, int blockRows, int segmentBytes, Supplier<Path> scratchFile, Segments segments) {
        this.scratchFile = scratchFile;
        this.routing = routing;
        this.blockRows = blockRows;
        this.segmentBytes = segmentBytes;
        this.segments = segments;
        this.totals = new TileTotals(routing.tiles());
    }

    /** Returns a digest of how many rows went to which tile, which a second attempt must match. */
    public long write(int source, int split, Iterator<InputChunk> chunks) {
        List<RoutingGroup> groups = routing.groups().stream()
                .filter(group -> group.source() == source)
                .toList();
        List<RowRouter> routers = groups.stream()
                .map(group -> new RowRouter(group, split, scratchFile))
                .toList();
        digest = 0;
        splitRows = 0;
        long bytesBefore = bytes;
        try {
            chunks.forEachRemaining(chunk -> {
                for (int index = 0; index < groups.size(); index++) {
                    RoutingGroup group = groups.get(index);
                    routers.get(index).route(chunk, (tile, row, mask) -> {
                        if (routed == tiles.length) {
                            makeRoom(group, chunk.rows());
                        }
                        tiles[routed] = tile;
                        rows[routed] = row;
                        masks[routed++] = mask;
                    });
                    pack(group, chunk.rows());
                }
            });
        } finally {
            routers.forEach(RowRouter::close);
        }
        largestSplitRows = Math.max(largestSplitRows, splitRows);
        largestSplitBytes = Math.max(largestSplitBytes, bytes - bytesBefore);
        return digest;
    }

    /** The most rows that one split has put into the tiles. */
    public long largestSplitRows() {
        return largestSplitRows;
    }

    public long largestSplitBytes() {
        return largestSplitBytes;
    }

    /** What has been packed so far. */
    public long bytes() {
        return bytes;
    }

    public TileTotals finish() {
        flush();
        return totals;
    }

    private void makeRoom(RoutingGroup group, ColumnarRows from) {
        if (routed == MAX_ROUTED_ROWS) {
            pack(group, from);
        } else {
            tiles = Arrays.copyOf(tiles, 2 * routed);
            rows = Arrays.copyOf(rows, 2 * routed);
            masks = Arrays.copyOf(masks, 2 * routed);
        }
    }

    private void pack(RoutingGroup group, ColumnarRows from) {
        if (routed == 0) {
            return;
        }
        if (sortedRows.length < routed) {
            sortedRows = new int[rows.length];
            sortedMasks = new long[rows.length];
        }
        int[] ends = new int[routing.tiles() + 1];
        for (int i = 0; i < routed; i++) {
            ends[tiles[i] + 1]++;
        }
        for (int tile = 0; tile < routing.tiles(); tile++) {
            ends[tile + 1] += ends[tile];
        }
        for (int i = 0; i < routed; i++) {
            int at = ends[tiles[i]]++;
            sortedRows[at] = rows[i];
            sortedMasks[at] = masks[i];
        }
        for (int tile = 0, start = 0; tile < routing.tiles(); start = ends[tile++]) {
            for (int at = start; at < ends[tile]; at += blockRows) {
                pack(tile, group, from, at, Math.min(ends[tile], at + blockRows));
            }
        }
        routed = 0;
    }

    private void pack(int tile, RoutingGroup group, ColumnarRows from, int start, int end) {
        byte[] block = blocks.write(tile, from, group.columns(), sortedRows, sortedMasks, start, end);
        long weight = end - start;
        for (int i = start; i < end && from.weights() != null; i++) {
            weight += from.weight(sortedRows[i]) - 1;
        }
        totals.rows().values()[tile] += end - start;
        splitRows += end - start;
        totals.weights().values()[tile] += weight;
        digest += WordHash.route(tile) * weight;
        packed.add(new Packed(tile, group, end - start, block));
        packedBytes += block.length;
        bytes += block.length;
        if (packedBytes >= segmentBytes) {
            flush();
        }
    }

    private void flush() {
        if (packed.isEmpty()) {
            return;
        }
        packed.sort(Comparator.comparingInt(Packed::tile));
        long[] tileBytes = new long[routing.tiles()];
        List<Packed> written = bytes < WORTH_MERGING_BYTES ? packed : merged();
        for (Packed block : written) {
            tileBytes[block.tile] += block.bytes.length;
            totals.bytes().values()[block.tile] += block.bytes.length;
        }
        segments.write(tileBytes, written.stream().map(Packed::bytes).toList());
        packed.clear();
        packedBytes = 0;
    }

    /**
     * A chunk that is spread over hundreds of tiles gives each a block of a few rows. They are merged here, once, because
     * several cells will each read them several times.
     */
    private List<Packed> merged() {
        List<Packed> merged = new ArrayList<>();
        for (int from = 0, to; from < packed.size(); from = to) {
            to = Math.max(from + 1, endOfSmallBlocks(from));
            merged.add(to == from + 1 ? packed.get(from) : merge(packed.subList(from, to)));
        }
        return merged;
    }

    private int endOfSmallBlocks(int from) {
        int to = from;
        for (int size = 0, length = 0; to < packed.size() && size < MERGED_ROWS && length < MERGED_BYTES; to++) {
            Packed next = packed.get(to);
            if (next.tile != packed.get(from).tile || !TileBuffer.isSmall(next.rows, next.bytes.length)) {
                break;
            }
            size += next.rows;
            length += next.bytes.length;
        }
        return to;
    }

    private static Packed merge(List<Packed> small) {
        Packed first = small.get(0);
        byte[] block = new TileSchema(first.group.atoms(), first.group.columns(), 0)
                .repack(small.stream().map(one -> TileBlock.of(one.bytes, 0)).toList());
        return new Packed(
                first.tile, first.group, small.stream().mapToInt(Packed::rows).sum(), block);
    }
}
