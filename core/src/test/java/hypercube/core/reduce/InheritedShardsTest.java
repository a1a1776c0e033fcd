package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A generation that builds only its missing shards is the same as the one before, and has its covering queries. */
class InheritedShardsTest {
    private static final ReductionPlan.Limits COVERING = new ReductionPlan.Limits(0, 0, Long.MAX_VALUE, true);

    @Test
    void theSurvivorsAreTheSameAfterEachLossAndArrival() {
        int mixed = 0;
        int shipping = 0;
        for (int seed = 0; seed < 25; seed++) {
            var random = new Random(7919L * seed);
            var layout = RandomLayout.draw(random);
            var drawing = new RandomPlans(random, layout);
            var plan = drawing.draw();
            List<String> names = new ArrayList<>(List.of("a", "b", "c", "d"));
            var generations = new ArrayList<>(List.of(new InMemoryMembers(layout, List.copyOf(names), null, random)));
            var members = generations.get(0);
            var cover = members.reduce(covering(drawing.covering(plan)));
            cover.await();
            int[] atoms = IntStream.range(0, plan.atoms().size()).toArray();
            var covered = plan.startingFrom(new ReductionPlan.Cover(cover.id(), atoms));
            var expected = members.reduce(covered).await();
            long[] covers = {cover.id()};

            for (int change = 0; change < 3; change++) {
                names.remove(random.nextInt(names.size()));
                if (random.nextBoolean()) {
                    names.add("new " + change);
                }
                Collections.shuffle(names, random);
                var heir = new InMemoryMembers(layout, List.copyOf(names), members, random);
                generations.add(heir);
                assertArrayEquals(covers, heir.inheritCovers(covers), "seed " + seed);
                assertEquals(members.digests(), heir.digests());
                for (int shard = 0; shard < layout.spec().shards(); shard++) {
                    assertEquals(heir.inherited.get(shard), heir.shard(shard) == members.shard(shard));
                }
                mixed += heir.inherited.isEmpty()
                                || heir.inherited.cardinality() == layout.spec().shards()
                        ? 0
                        : 1;
                shipping += heir.shipped.isEmpty() ? 0 : 1;
                members.close();
                members = heir;

                var again = members.reduce(covered).await();
                assertEquals(expected.rows(), again.rows(), "seed " + seed);
                assertEquals(expected.result().atoms(), again.result().atoms());
            }
            members.close();
            generations.forEach(closed -> assertEquals(List.of(), closed.scratch.files(), "files that are left"));
        }
        assertTrue(mixed > 25, "few generations had both old and new shards");
        assertTrue(shipping > 10, "few generations shipped a shard");
    }

    @Test
    void aCoverIsGivenUpIfAShardHasLostItsOwnerAndItsDeputy() {
        var random = new Random(1);
        var layout = chain(0);
        var hop = new ReductionPlan.Relation(0, 600, List.of(), List.of(), ReductionPlan.Relation.ANY_COPY);
        var link = ReductionPlan.Link.of(List.of(new AtomCopy(0, 1), new AtomCopy(1, 0)));
        var plan = new ReductionPlan(List.of(hop, hop), List.of(link), List.of(), List.of(), null, COVERING);
        try (var members = new InMemoryMembers(layout, List.of("a", "b", "c"), null, random)) {
            var cover = members.reduce(plan);
            cover.await();
            try (var heir = new InMemoryMembers(layout, List.of("c"), members, random)) {
                assertArrayEquals(new long[0], heir.inheritCovers(new long[] {cover.id()}));
            }
        }
    }

    @Test
    void aScanThatGivesItsRowsInAnotherOrderShowsInTheDigests() {
        var random = new Random(1);
        try (var members = new InMemoryMembers(chain(0), List.of("a", "b"), null, random);
                var heir = new InMemoryMembers(chain(599), List.of("a"), members, random)) {
            assertNotEquals(members.digests(), heir.digests());
        }
    }

    /** The same rows, counted up from 0 or down from 599. */
    private static RandomLayout chain(long first) {
        var rows = LongStream.range(0, 600)
                .map(at -> Math.abs(first - at))
                .mapToObj(id -> Arrays.<Object>asList(id, id % 100, id % 70, null, null, null, null));
        return RandomLayout.of(List.of(new TestTable(rows.toList(), 2, -1, 4, 500)), 24);
    }

    private static ReductionPlan covering(ReductionPlan plan) {
        return new ReductionPlan(plan.atoms(), plan.links(), plan.lookups(), plan.bounds(), null, COVERING);
    }
}
