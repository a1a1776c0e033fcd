package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Waves change how much room a building takes, and nothing else. */
class BuildingInWavesTest {
    @Test
    void theShardsAreTheSameInAnyNumberOfWavesAndAfterALoss() {
        for (int seed = 0; seed < 30; seed++) {
            var layout = RandomLayout.draw(new Random(104729L * seed));
            var names = List.of("a", "b", "c");
            try (var atOnce = new InMemoryMembers(layout, names, null, new Random(seed), 1);
                    var inWaves = new InMemoryMembers(layout, names, null, new Random(seed), 2 + seed % 4);
                    var mended = new InMemoryMembers(layout, List.of("c", "d", "a"), inWaves, new Random(seed), 3)) {
                assertEquals(atOnce.digests(), inWaves.digests(), "seed " + seed);
                assertEquals(atOnce.digests(), mended.digests(), "seed " + seed);
            }
        }
    }

    /** The equal memos pack into nothing, but every parcel has one. */
    @Test
    void onlyOneWaveOfRowsWaitsAtATime() {
        var rows = LongStream.range(0, 8000).mapToObj(id -> {
            var row = new Object[TestTable.COLUMNS];
            Arrays.fill(row, id);
            row[TestTable.AMOUNT] = 1.0;
            row[TestTable.MEMO] = "m".repeat(4000);
            return Arrays.asList(row);
        });
        var layout = RandomLayout.of(List.of(new TestTable(rows.toList(), 2, TestTable.TIME, 40, 4096)), 32);
        long atOnce = mostBytes(layout, 1);
        long inWaves = mostBytes(layout, 8);
        assertTrue(inWaves < atOnce / 4, inWaves + " of " + atOnce + " bytes");
    }

    private static long mostBytes(RandomLayout layout, int waves) {
        try (var members = new InMemoryMembers(layout, List.of("a"), null, new Random(1), waves)) {
            return Long.MAX_VALUE - members.scratch.leastSpareBytes();
        }
    }
}
