package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.PartRange;
import hypercube.core.plan.ClusterCapacity;
import hypercube.core.route.Cell;
import hypercube.core.shuffle.Slice;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A real plan for so many machines, which many simulated nights share. */
final class PlannedRound {
    private static final int PLANS_FOR_EACH_SIZE = 4;
    private static final Map<List<Integer>, PlannedRound> KNOWN = new ConcurrentHashMap<>();

    private final Shuffle shuffle;

    /** By cell of the plan, the numbers of its smallest regions. */
    private final Map<Cell, int[]> regionsOfCell = new IdentityHashMap<>();

    private final Map<List<Integer>, Integer> regionNumbers = new HashMap<>();

    private PlannedRound(Shuffle shuffle) {
        this.shuffle = shuffle;
        for (Cell cell : shuffle.plan().grid().cells()) {
            shuffle.regions(cell).forEach(region -> regionNumbers.putIfAbsent(region, regionNumbers.size()));
            regionsOfCell.put(cell, regions(cell));
        }
    }

    static PlannedRound draw(int machines, Random random) {
        return KNOWN.computeIfAbsent(List.of(machines, random.nextInt(PLANS_FOR_EACH_SIZE)), key -> {
            var own = new Random(key.hashCode());
            var capacity = new ClusterCapacity(OptionalInt.of(machines), machines, 1, 1L << 30, 1);
            return Stream.generate(() -> Shuffle.draw(capacity, own))
                    .flatMap(Optional::stream)
                    .map(PlannedRound::new)
                    .filter(round -> 2 * round.cells() >= machines && round.work() >= round.cells())
                    .findFirst()
                    .orElseThrow();
        });
    }

    Shuffle shuffle() {
        return shuffle;
    }

    int cells() {
        return shuffle.plan().grid().cells().size();
    }

    /** Each region counts as one unit. */
    double work() {
        return regionNumbers.size();
    }

    double work(Slice slice) {
        return (double) (slice.parts().to() - slice.parts().from()) / PartRange.COUNT * regions(slice.cell()).length;
    }

    void assertCoveredOnce(List<Slice> output) {
        var covered = new BitSet();
        for (Slice slice : output) {
            for (int region : regions(slice.cell())) {
                int from = region * PartRange.COUNT + slice.parts().from();
                int to = region * PartRange.COUNT + slice.parts().to();
                assertTrue(covered.get(from, to).isEmpty(), "a slice is in the output twice");
                covered.set(from, to);
            }
        }
        assertTrue(covered.cardinality() == regionNumbers.size() * PartRange.COUNT, "a slice is missing");
    }

    private int[] regions(Cell cell) {
        int[] known = regionsOfCell.get(cell);
        return known != null
                ? known
                : shuffle.regions(cell).mapToInt(regionNumbers::get).toArray();
    }
}
