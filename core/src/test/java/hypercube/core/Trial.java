package hypercube.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.host.BruteForce;
import hypercube.core.host.Executor;
import hypercube.core.host.Graph;
import hypercube.core.host.Problem;
import hypercube.core.host.RandomProblem;
import hypercube.core.host.Row;
import hypercube.core.host.Splits;
import hypercube.core.join.PartRange;
import hypercube.core.plan.ClusterCapacity;
import hypercube.core.plan.EstimateBuilder;
import hypercube.core.plan.GridPlan;
import hypercube.core.plan.GridPlanner;
import hypercube.core.plan.OptimizerFeatures;
import hypercube.core.route.Cell;
import hypercube.core.route.RoutingAxis;
import hypercube.core.route.RoutingGroup;
import hypercube.core.shuffle.Slice;
import hypercube.core.stats.AtomStatistics;
import hypercube.core.stats.StatisticsCollector;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import hypercube.core.tile.TileBlockReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One random query, taken all the way from the statistics to the join, and held against the oracle. */
final class Trial {
    /** What a trial can meet. The first six are switched on and off by the low bits of its seed. */
    enum Feature {
        FOLDING,
        BANDS,
        PRUNING,
        SPLITTING,
        REFINEMENT,
        TINY_MEMORY,
        SHARED_LANE,
        SPREAD_ATOM,
        COUNTED_ROWS,
        PACKED_CELLS,
        PIECEWISE,
        SIFTED_SLICES
    }

    static final Set<Feature> SWITCHED = EnumSet.range(Feature.FOLDING, Feature.TINY_MEMORY);

    private final long seed;
    private final Random random;
    private final Set<Feature> met = EnumSet.noneOf(Feature.class);
    private final Problem problem;
    private final Map<Long, Long> expected;
    private final boolean combines;
    private final int splitCount;
    private final OptimizerFeatures features;
    private final ClusterCapacity capacity;

    Trial(long seed) {
        this.seed = seed;
        this.random = new Random(new SplittableRandom(seed).nextLong());
        Problem drawn = RandomProblem.of(Graph.values()[random.nextInt(Graph.values().length)], 300, random);
        var answer = BruteForce.join(drawn);
        while (answer.isEmpty()) {
            answer = BruteForce.join(drawn = drawn.halved());
        }
        this.problem = drawn;
        this.expected = answer.get();
        this.combines = random.nextInt(3) == 0;
        this.splitCount = 1 + random.nextInt(4);
        this.features = new OptimizerFeatures(
                has(Feature.SPLITTING), has(Feature.FOLDING), has(Feature.BANDS), random.nextInt(4) > 0);
        int workers = 1 + random.nextInt(random.nextInt(20) == 0 ? 2000 : 100);
        this.capacity = new ClusterCapacity(
                random.nextInt(5) > 0 ? OptionalInt.of(workers) : OptionalInt.empty(),
                has(Feature.REFINEMENT) ? 4 + random.nextInt(20) : 1 + random.nextInt(3),
                1 + random.nextInt(2),
                has(Feature.TINY_MEMORY) && has(Feature.REFINEMENT) ? 1L << 9 + random.nextInt(8) : 1L << 30,
                1);
    }

    /** Returns what the trial really met on its way to an answer that is not empty. */
    Set<Feature> check(Path scratch) throws InterruptedException {
        Splits splits = splits();
        StatisticsCollector statistics = statistics(splits);
        assertTrue(statistics.passes() <= 2 * problem.query().size(), "at most two passes for each atom");
        if (statistics.isEmpty()) {
            assertEquals(Map.of(), expected, "the statistics found nothing to join");
            return Set.of();
        }
        GridPlan plan = plan(statistics);
        Splits.Mapped mapped = splits.map(plan.grid().routing(), 1 + random.nextInt(40), rows -> rows);
        long memoryBytes = has(Feature.TINY_MEMORY) ? random.nextInt(1 << random.nextInt(15)) : Long.MAX_VALUE;
        var executor = new Executor(problem, plan, mapped, memoryBytes, 1 + random.nextInt(9), scratch);
        for (Cell cell : plan.grid().cells()) {
            join(plan, mapped, cell, executor);
        }

        assertEquals(count(expected), count(executor.answer()), "tuples");
        assertEquals(
                0,
                expected.entrySet().stream()
                        .filter(tuple ->
                                !tuple.getValue().equals(executor.answer().get(tuple.getKey())))
                        .count(),
                "wrong tuples");
        assertEquals(0, executor.reservedBytes(), "memory that was never given back");
        if (random.nextInt(4) == 0) {
            checkDeterminism(statistics, plan, splits, mapped);
        }
        note(Feature.PRUNING, rows(statistics.profiles()) < rows(statistics.unpruned()));
        note(Feature.TINY_MEMORY, executor.spilled());
        noteRouting(plan, mapped);
        return expected.isEmpty() ? Set.of() : met;
    }

    private Splits splits() {
        return new Splits(problem, splitCount, combines ? InputChunk::combined : InputChunk::compacted, random);
    }

    private StatisticsCollector statistics(Splits splits) {
        var statistics = new StatisticsCollector(problem.query(), splits, capacity.nominalWorkers());
        if (has(Feature.PRUNING) && features.eager()) {
            statistics.pruneEagerly();
        } else if (has(Feature.PRUNING)) {
            statistics.prune(profiles -> new GridPlanner(statistics.query(), profiles, features, capacity).bytes());
        }
        return statistics;
    }

    private GridPlan plan(StatisticsCollector statistics) {
        return new GridPlanner(statistics.query(), statistics.profiles(), features, capacity).plan();
    }

    /** A cell is joined whole, or piece by piece from one fetch, or as parts that each fetch for themselves. */
    private void join(GridPlan plan, Splits.Mapped mapped, Cell whole, Executor executor) throws InterruptedException {
        long[] tileRows = mapped.totals().rows().values();
        Cell cell = whole.productive(tileRows);
        if (cell.regions().isEmpty()) {
            return;
        }
        List<Cell> refined =
                random.nextInt(3) == 0 ? List.of(cell) : plan.grid().refine(cell);
        note(Feature.REFINEMENT, refined.size() > 1);
        List<Cell> pieces = refined.stream()
                .map(piece -> piece.productive(tileRows))
                .filter(piece -> !piece.regions().isEmpty())
                .toList();
        if (refined.size() > 1 && random.nextBoolean()) {
            executor.run(
                    cell,
                    pieces.stream()
                            .map(piece -> new Slice(piece, PartRange.ALL, true))
                            .toList());
        } else {
            for (Cell piece : pieces) {
                int cut = random.nextInt(PartRange.COUNT + 1);
                executor.run(
                        piece,
                        List.of(
                                new Slice(piece, new PartRange(cut, PartRange.COUNT), false),
                                new Slice(piece, new PartRange(0, cut), false)));
            }
        }
    }

    /** Sketches that arrive in another order give the same plan, and rows that are read in another the same tiles. */
    private void checkDeterminism(StatisticsCollector statistics, GridPlan plan, Splits splits, Splits.Mapped mapped) {
        GridPlan again = plan(statistics(splits()));
        assertEquals(explain(statistics, plan, mapped), explain(statistics, again, mapped));
        var remapped = splits.map(again.grid().routing(), 7, rows -> {
            var shuffled = new ArrayList<>(rows);
            // Which rows are combined depends on where chunks begin, so a host must keep their order.
            Collections.shuffle(combines ? new ArrayList<>() : shuffled, random);
            return shuffled;
        });
        assertEquals(contents(plan, mapped), contents(plan, remapped));
    }

    private Object explain(StatisticsCollector statistics, GridPlan plan, Splits.Mapped mapped) {
        double[] stated = statistics.unpruned().stream()
                .mapToDouble(AtomStatistics::statedRows)
                .toArray();
        return new EstimateBuilder(statistics, stated, capacity).of(plan, mapped.totals(), new long[1], 0);
    }

    /** Every row of every mapper's tiles, with its mask and weight, in a fixed order. */
    private static List<String> contents(GridPlan plan, Splits.Mapped mapped) {
        List<String> contents = new ArrayList<>();
        for (int segment = 0; segment < mapped.segments().size(); segment++) {
            for (RoutingGroup group : plan.grid().routing().groups()) {
                for (int first : group.firstTile()) {
                    for (int tile = first; tile < first + group.refinement(); tile++) {
                        String place = segment + "/" + tile + "/";
                        rows(group, mapped.segments().get(segment)[tile]).forEach(row -> contents.add(place + row));
                    }
                }
            }
        }
        contents.sort(null);
        return contents;
    }

    private static List<String> rows(RoutingGroup group, byte[] tile) {
        List<TileBlock> blocks = new ArrayList<>();
        for (int at = 0;
                at < tile.length;
                at += blocks.get(blocks.size() - 1).header().length()) {
            int start = at;
            blocks.add(new TileBlock(
                    TileBlockHeader.read(tile, at), () -> ByteBuffer.wrap(tile).position(start)));
        }
        ColumnarRows rows = TileBlockReader.read(blocks, group.columns(), group.atoms());
        return IntStream.range(0, rows.size())
                .mapToObj(row -> (rows.masks() == null ? group.atoms() : rows.masks()[row]) + " x" + rows.weight(row)
                        + IntStream.of(group.columns())
                                .mapToObj(column -> Row.word(rows.columns()[column], column, row))
                                .toList())
                .toList();
    }

    private void noteRouting(GridPlan plan, Splits.Mapped mapped) {
        note(
                Feature.FOLDING,
                plan.grid().cells().stream().anyMatch(cell -> cell.regions().size() > 1));
        note(
                Feature.PACKED_CELLS,
                plan.grid().cells().stream()
                        .anyMatch(cell -> cell.regions().size()
                                > 2 * problem.query().variables().size()));
        note(Feature.PIECEWISE, plan.piecewise());
        note(Feature.SIFTED_SLICES, plan.order().partitioner().outOfCore());
        note(
                Feature.COUNTED_ROWS,
                !Arrays.equals(
                        mapped.totals().rows().values(),
                        mapped.totals().weights().values()));
        for (RoutingGroup group : plan.grid().routing().groups()) {
            note(Feature.SHARED_LANE, Long.bitCount(group.atoms()) > 1);
            for (RoutingAxis axis : group.axes()) {
                note(Feature.BANDS, axis instanceof RoutingAxis.Banded);
                note(Feature.SPREAD_ATOM, axis instanceof RoutingAxis.Scattered);
                note(
                        Feature.SPLITTING,
                        axis instanceof RoutingAxis.Hashed hashed
                                && !hashed.buckets().splits().isEmpty());
            }
        }
    }

    private void note(Feature feature, boolean seen) {
        if (seen) {
            met.add(feature);
        }
    }

    private boolean has(Feature feature) {
        return (seed >>> feature.ordinal() & 1) != 0;
    }

    private static long count(Map<Long, Long> answer) {
        return answer.values().stream().mapToLong(times -> times).sum();
    }

    private static double rows(List<AtomStatistics> profiles) {
        return profiles.stream().mapToDouble(AtomStatistics::rows).sum();
    }
}
