package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.LayoutSpec;
import hypercube.core.reduce.PassCounts.Figure;
import hypercube.core.reduce.ShardOperation.Transfer;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The data reaches the planner only as counts, so a ceiling that holds for any counts holds for any data. */
class ReductionCeilingsTest {
    @Test
    void noCountsMakeAReductionPassItsCeilings() {
        boolean wasCutShort = false;
        for (long seed = 0; seed < 40; seed++) {
            var random = new Random(new SplittableRandom(seed).nextLong());
            var layout = RandomLayout.draw(random);
            var drawing = new RandomPlans(random, layout);
            var query = drawing.draw();
            for (var plan : List.of(query, drawing.covering(query), LayeredPlans.draw(drawing))) {
                wasCutShort |= plannedPasses(plan, layout.spec().shards(), random) >= plan.mostPasses() - 1;
            }
        }
        assertTrue(wasCutShort, "no reduction came near its ceiling");
    }

    /** Every transfer is charged as if all rows were live and had masks. */
    private static int plannedPasses(ReductionPlan plan, int shards, Random random) {
        var ceilings = ReductionCeilings.of(plan, shards);
        var planner = new PassPlanner(plan);
        int passes = 0;
        List<ShardOperation> last = List.of();
        for (var pass = planner.first(); !pass.isEmpty(); pass = planner.next(erraticCounts(plan, random))) {
            assertTrue(++passes <= ceilings.passes(), "more passes than the ceiling");
            long bytes = pass.stream()
                    .filter(Transfer.class::isInstance)
                    .map(transfer ->
                            plan.atoms().get(((Transfer) transfer).from().atom()))
                    .mapToLong(atom -> TwinMessages.mostBytes(atom.tableRows(), shards))
                    .sum();
            assertTrue(bytes <= ceilings.filterBytes() / ceilings.passes(), "more filters than a pass may send");
            last = pass;
        }
        assertFalse(last.stream().anyMatch(Transfer.class::isInstance), "the last transfer is never received");
        return passes;
    }

    /** They never settle, so there is always something more to revise or to transfer. */
    private static PassCounts erraticCounts(ReductionPlan plan, Random random) {
        var counts = new PassCounts();
        for (int atom = 0; atom < plan.atoms().size(); atom++) {
            for (int copy = 0; copy < LayoutSpec.MOST_COPIES; copy++) {
                long rows = 1L << random.nextInt(30);
                counts.set(new AtomCopy(atom, copy), Figure.ROWS, rows);
                counts.set(new AtomCopy(atom, copy), Figure.FILTERED_ROWS, rows);
                counts.set(new AtomCopy(atom, copy), Figure.MASK_BITS, rows * Long.SIZE);
            }
        }
        return counts;
    }
}
