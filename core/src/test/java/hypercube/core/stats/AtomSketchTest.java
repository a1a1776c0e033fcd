package hypercube.core.stats;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AtomSketchTest {
    private static final int EXECUTORS = 128;
    private static final int SHARDS = 4096;
    private static final int SLOTS = 2048;
    private static final int SHARD_ROWS = 250;
    private static final int HUB_ROWS = 100_000;
    private static final long HUB = -1;
    private static final JoinQuery QUERY = new JoinQuery(
            List.of(new Atom("t", 0, List.of(new Atom.Key(0, 0)), List.of(0), false)),
            List.of("a"),
            List.of(),
            List.of());

    @Test
    void condensedSketchesAreFarSmallerAndStillShowTheHub() throws IOException {
        List<AtomSketch> whole = sketches();
        List<AtomSketch> condensed = sketches();
        condensed.forEach(sketch -> sketch.condense(SHARDS));
        assertTrue(3 * bytesOf(condensed) < bytesOf(whole));

        AtomStatistics expected = sum(whole);
        AtomStatistics actual = sum(condensed);
        assertEquals(expected.rows(), actual.rows());
        KeyHistogram keys = actual.histograms().get(0);
        assertArrayEquals(expected.histograms().get(0).slots(), keys.slots());
        assertEquals(Optional.of("-1"), keys.name(KeyHistogram.slot(HUB, SLOTS)));
        long sampled = LongStream.of(actual.sample().column(0))
                .filter(key -> key == HUB)
                .count();
        assertEquals(HUB_ROWS, sampled * actual.sample().rowsPerEntry(), 0.02 * HUB_ROWS);
    }

    /** By executor. One shard has only the hub. */
    private static List<AtomSketch> sketches() {
        var request = new StatisticsRequest(1, List.of(0), List.of(), SLOTS, 8192);
        var sketches = IntStream.range(0, EXECUTORS)
                .mapToObj(any -> new AtomSketch(QUERY, request))
                .toList();
        var random = new SplittableRandom(1);
        for (int shard = 0; shard < SHARDS; shard++) {
            long[] keys = (shard == 777
                            ? random.longs(HUB_ROWS, HUB, HUB + 1)
                            : random.longs(SHARD_ROWS, 100L * shard, 100L * shard + 100))
                    .toArray();
            var rows = new ColumnarRows(keys.length, new WordColumn[] {new WordColumn(keys, null, null)});
            var split =
                    sketches.get(shard % EXECUTORS).split(QUERY, shard, SHARDS, (chunk, column, row) -> "" + keys[row]);
            split.add(new InputChunk(rows, new long[][] {RowSets.all(keys.length)}, new long[] {keys.length}));
            split.close();
        }
        return sketches;
    }

    private static AtomStatistics sum(List<AtomSketch> sketches) {
        return sketches.stream()
                .reduce(AtomSketch::add)
                .orElseThrow()
                .profiles(QUERY)
                .get(0);
    }

    private static int bytesOf(Object value) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new ObjectOutputStream(bytes)) {
            out.writeObject(value);
        }
        return bytes.size();
    }
}
