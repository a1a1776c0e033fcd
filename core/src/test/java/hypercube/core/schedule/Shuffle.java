package hypercube.core.schedule;

import hypercube.core.host.Graph;
import hypercube.core.host.Problem;
import hypercube.core.host.RandomProblem;
import hypercube.core.host.Splits;
import hypercube.core.plan.ClusterCapacity;
import hypercube.core.plan.GridPlan;
import hypercube.core.plan.GridPlanner;
import hypercube.core.plan.OptimizerFeatures;
import hypercube.core.route.Cell;
import hypercube.core.shuffle.Slice;
import hypercube.core.shuffle.TileTotals;
import hypercube.core.stats.StatisticsCollector;
import hypercube.core.tile.InputChunk;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real plan with its mappers' real counts, ready to be scheduled. */
record Shuffle(ClusterCapacity capacity, GridPlan plan, TileTotals totals) {
    /** Empty if the query has nothing to join. */
    static Optional<Shuffle> draw(Random random) {
        var capacity = new ClusterCapacity(
                random.nextInt(3) == 0 ? OptionalInt.of(1 + random.nextInt(40)) : OptionalInt.empty(),
                List.of(1, 2, 3, 3, 3, 4, 5, 8, 16).get(random.nextInt(9)),
                1 + random.nextInt(4),
                random.nextInt(8) == 0 ? 20_000 : 1L << 30,
                random.nextInt(3) == 0 ? 8 : 1);
        return draw(capacity, random);
    }

    static Optional<Shuffle> draw(ClusterCapacity capacity, Random random) {
        Problem problem = RandomProblem.of(Graph.values()[random.nextInt(Graph.values().length)], 3000, random);
        var splits = new Splits(problem, 1, InputChunk::compacted, random);
        var statistics = new StatisticsCollector(problem.query(), splits, capacity.nominalWorkers());
        if (statistics.isEmpty()) {
            return Optional.empty();
        }
        // Only an eager plan refines so few rows.
        var features =
                new OptimizerFeatures(true, true, true, capacity.workers().isPresent() && random.nextBoolean());
        GridPlan plan = new GridPlanner(statistics.query(), statistics.profiles(), features, capacity).plan();
        TileTotals totals =
                splits.map(plan.grid().routing(), 4096, rows -> rows).totals();
        return Optional.of(new Shuffle(capacity, plan, totals));
    }

    /** The smallest regions that can have output, each named by its tiles. */
    Stream<List<Integer>> regions(Cell cell) {
        return plan.grid().refine(cell).stream()
                .flatMap(piece -> piece.productive(totals.rows().values()).regions().stream())
                .map(region -> IntStream.of(region.firstTile()).boxed().toList());
    }

    /** What joining a cell costs. It adds up over the cell's parts, although they share tiles. */
    long work(Cell cell) {
        return regions(cell)
                .flatMap(List::stream)
                .mapToLong(tile -> 1 + totals.rows().values()[tile])
                .sum();
    }

    /** By smallest region, the parts that the slices cover. Throws if they cover one twice. */
    Map<List<Integer>, BitSet> coveredOnce(Stream<Slice> slices) {
        Map<List<Integer>, BitSet> covered = new HashMap<>();
        slices.forEach(slice -> regions(slice.cell()).forEach(region -> {
            BitSet parts = covered.computeIfAbsent(region, unstarted -> new BitSet());
            if (!parts.get(slice.parts().from(), slice.parts().to()).isEmpty()) {
                throw new AssertionError("%s of region %s are in the output twice".formatted(slice.parts(), region));
            }
            parts.set(slice.parts().from(), slice.parts().to());
        }));
        return covered;
    }
}
