package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.reduce.ReductionPlan.Limits;
import hypercube.core.reduce.ReductionPlan.Link;
import hypercube.core.reduce.ReductionPlan.Relation;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rings whose hops are all alike, over a table in which every row has one row before it and one after it. */
class RingLapsTest {
    private static final int ROWS = 3000;
    private static final int RINGS = 5;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 8})
    void masksLeaveOnlyTheRowsOfRings(int hops) {
        var reduced = reduce(hops, RandomPlans.EAGER);
        List<Integer> inRings = IntStream.range(0, RINGS * hops).boxed().toList();
        reduced.rows().forEach(rows -> assertTrue(rows.containsAll(inRings)));
        assertTrue(reduced.result().rows() <= 2L * hops * inRings.size(), reduced.result()::toString);
    }

    /** The sample and one scan come before them. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 8})
    void aLapTakesOnePassForEachLink(int hops) {
        var result = reduce(hops, new Limits(0, 0, 0, false)).result();
        assertEquals((long) hops * ROWS, result.rows());
        assertEquals(2 + hops, result.passes());
    }

    /** The first rows form rings, and all others one long cycle. */
    private static InMemoryMembers.Reduced reduce(int hops, Limits limits) {
        int inRings = RINGS * hops;
        var rows = LongStream.range(0, ROWS).mapToObj(id -> {
            long next = id < inRings ? id - id % hops + (id + 1) % hops : id + 1 < ROWS ? id + 1 : inRings;
            return Arrays.<Object>asList(id, id, next, null, null, null, null);
        });
        var layout = RandomLayout.of(List.of(new TestTable(rows.toList(), 2, -1, 4, 500)), 6);
        var hop = new Relation(0, ROWS, List.of(), List.of(), Relation.ANY_COPY);
        var links = IntStream.range(0, hops)
                .mapToObj(atom -> Link.of(List.of(new AtomCopy(atom, 1), new AtomCopy((atom + 1) % hops, 0))));
        var plan =
                new ReductionPlan(Collections.nCopies(hops, hop), links.toList(), List.of(), List.of(), null, limits);
        try (var members = new InMemoryMembers(layout, 3, new Random(0))) {
            return members.reduce(plan).await();
        }
    }
}
