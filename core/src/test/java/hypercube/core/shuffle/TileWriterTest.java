package hypercube.core.shuffle;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.route.BucketMap;
import hypercube.core.route.RoutingAxis;
import hypercube.core.route.RoutingGroup;
import hypercube.core.route.TileRouting;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TileWriterTest {
    private static final int TILES = 50;
    private static final int CHUNK_ROWS = 4096;
    private static final RoutingGroup GROUP = new RoutingGroup(
            0,
            0b11,
            new int[] {0, 1},
            List.of(new RoutingAxis.Hashed(0, BucketMap.plain(TILES), 0, 1)),
            IntStream.range(0, TILES).toArray());

    @Test
    void aLargeOutputHasTheSameRowsInFewerBlocks() {
        var random = new Random(1);
        List<InputChunk> chunks =
                Stream.generate(() -> chunk(random)).limit(150).toList();
        List<TileBlock> small =
                chunks.stream().flatMap(chunk -> write(List.of(chunk)).stream()).toList();
        List<TileBlock> merged = write(chunks);
        assertTrue(10 * merged.size() < small.size(), merged.size() + " blocks of " + small.size());
        assertArrayEquals(digests(small), digests(merged));
    }

    private static List<TileBlock> write(List<InputChunk> chunks) {
        List<TileBlock> blocks = new ArrayList<>();
        long[] announced = new long[TILES];
        var writer =
                new TileWriter(new TileRouting(List.of(GROUP), TILES), 1 << 16, 6 << 20, null, (tileBytes, segment) -> {
                    Arrays.setAll(announced, tile -> announced[tile] + tileBytes[tile]);
                    segment.forEach(bytes -> blocks.add(TileBlock.of(bytes, 0)));
                });
        writer.write(0, 0, chunks.iterator());
        TileTotals totals = writer.finish();
        long[] bytes = new long[TILES];
        long[] weights = new long[TILES];
        for (TileBlock block : blocks) {
            bytes[block.header().tile()] += block.header().length();
            weights[block.header().tile()] += block.header().weight();
        }
        assertArrayEquals(announced, bytes);
        assertArrayEquals(totals.bytes().values(), bytes);
        assertArrayEquals(totals.weights().values(), weights);
        return blocks;
    }

    /** With strings, nulls, masks and weights. */
    private static InputChunk chunk(Random random) {
        var texts = new WordColumnBuilder(CHUNK_ROWS);
        for (int row = 0; row < CHUNK_ROWS; row++) {
            byte[] text = Integer.toString(random.nextInt(1 << 20)).getBytes(StandardCharsets.US_ASCII);
            if (random.nextInt(100) == 0) {
                texts.addNull();
            } else {
                texts.add(text, 0, text.length);
            }
        }
        WordColumn[] columns = {new WordColumn(random.longs(CHUNK_ROWS).toArray(), null, null), texts.build()};
        long[][] live = Stream.generate(
                        () -> random.longs(CHUNK_ROWS / Long.SIZE).toArray())
                .limit(2)
                .toArray(long[][]::new);
        var rows = new ColumnarRows(
                CHUNK_ROWS, columns, null, random.longs(CHUNK_ROWS, 1, 4).toArray());
        return new InputChunk(rows, live, new long[2]);
    }

    private static long[] digests(List<TileBlock> blocks) {
        long[] digests = new long[TILES];
        for (TileBlock block : blocks) {
            ColumnarRows rows = TileBlockReader.read(List.of(block), GROUP.columns(), GROUP.atoms());
            for (int row = 0; row < rows.size(); row++) {
                long mask = rows.masks() == null ? GROUP.atoms() : rows.masks()[row];
                digests[block.header().tile()] += rows.hash(GROUP.columns(), row) * (4 * rows.weight(row) + mask);
            }
        }
        return digests;
    }
}
