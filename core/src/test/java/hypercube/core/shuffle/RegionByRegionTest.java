package hypercube.core.shuffle;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.host.Problem;
import hypercube.core.host.Row;
import hypercube.core.host.Splits;
import hypercube.core.plan.ClusterCapacity;
import hypercube.core.plan.GridPlan;
import hypercube.core.plan.GridPlanner;
import hypercube.core.plan.OptimizerFeatures;
import hypercube.core.query.JoinQuery;
import hypercube.core.stats.AtomStatistics;
import hypercube.core.stats.StatisticsCollector;
import hypercube.core.tile.InputChunk;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The triangle's cell at full size, for which there are 5 GB, and the same at a 2,000th of the rows and the memory. */
class RegionByRegionTest {
    private static final long TRANSFERS = 6_000_000_000L;
    private static final long MEMORY_BYTES = 5L << 30;
    private static final int SMALLER = 2000;

    @ParameterizedTest
    @ValueSource(strings = {"plain", "countries"})
    void allCoresShareOneRegionsIndexes(String variant, @TempDir Path scratch) throws Exception {
        var outOfCore = new CellBenchmark(TRANSFERS / SMALLER, List.of(variant, "sifted"));
        var inMemory = new CellBenchmark(TRANSFERS / SMALLER, List.of(variant));
        try (TileBuffer sifted = outOfCore.fetch(MEMORY_BYTES / SMALLER, scratch);
                TileBuffer buffer = inMemory.fetch(MEMORY_BYTES / SMALLER, scratch)) {
            CellBenchmark.Answer expected = outOfCore.join(sifted, 1);
            assertTrue(expected.tuples() > 1000);
            assertEquals(expected, inMemory.join(buffer, 1));
            assertTrue(inMemory.grantedBytes() < 4 * MEMORY_BYTES / SMALLER, "slices of one region did not share");
            buffer.rest();
            assertEquals(expected, inMemory.join(buffer, 8));
        }
        assertEquals(0, inMemory.reservedBytes());
    }

    @Test
    void thePlannerNeitherSiftsNorRefinesIt() {
        var random = new Random(1);
        List<Row> table = Stream.generate(
                        () -> new Row(random.nextLong(1L << 40), random.nextLong(1L << 40), 0, 0, 0, null))
                .limit(1000)
                .toList();
        JoinQuery query = new FullSizeCell(TRANSFERS, 9, false, false).query();
        var problem = new Problem(query, List.of(table), Collections.nCopies(3, row -> true), List.of());
        AtomStatistics sampled = new StatisticsCollector(
                        query, new Splits(problem, 1, InputChunk::compacted, random), 1)
                .profiles()
                .get(0);
        assertEquals(10, sampled.packedRowBytes());

        var full = new AtomStatistics(
                TRANSFERS,
                TRANSFERS,
                sampled.rowBytes(),
                sampled.packedRowBytes(),
                sampled.histograms(),
                sampled.sample());
        GridPlan plan = new GridPlanner(
                        query,
                        Collections.nCopies(3, full),
                        new OptimizerFeatures(false, true, true, false),
                        new ClusterCapacity(OptionalInt.of(250), 250, 8, MEMORY_BYTES, 8))
                .plan();
        assertTrue(plan.isRegionByRegion());
        assertFalse(plan.piecewise());
        assertTrue(plan.outOfCoreSlices() >= 8, "a slice for every core");
    }
}
