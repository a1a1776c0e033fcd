package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The survivors are the same whichever of its two holders works on a shard, and however often that changes. */
class PlacedShardsTest {
    @Test
    void shardsThatChangeHoldersInEveryPassKeepTheSameRows() {
        int moved = 0;
        int covered = 0;
        for (int seed = 0; seed < 60; seed++) {
            var random = new Random(7919L * seed);
            var layout = RandomLayout.draw(random);
            var drawing = new RandomPlans(random, layout);
            int shards = layout.spec().shards();
            var members = new InMemoryMembers(layout, Math.min(shards, 2 + seed % 5), random);
            if (shards > 1) {
                assertEquals(members.digests(), members.sendSpares(), "seed " + seed);
                var advice = new Random(seed);
                members.advise(() -> someOf(shards, advice));
            }
            for (int query = 0; shards > 1 && query < 6; query++) {
                var plan = drawing.draw();
                if (!members.canMove(plan)) {
                    continue;
                }
                var cover = drawing.covering(plan);
                BitSet first = someOf(shards, random);
                var moving = members.reduce(plan, new ReductionPlacement(first, false));
                var staying = members.reduce(plan, new ReductionPlacement(first, true));
                var expected = members.reduce(plan).await();
                assertSame(expected, moving.await(), seed);
                assertSame(expected, staying.await(), seed);
                assertEquals(first, members.endedAtDeputies(staying.id()));
                moved += first.equals(members.endedAtDeputies(moving.id())) ? 0 : 1;

                var fromOwners = startingFrom(members.reduce(cover), plan);
                var fromEither = startingFrom(members.reduce(cover, new ReductionPlacement(first, false)), plan);
                var elsewhere = new ReductionPlacement(someOf(shards, random), false);
                assertSame(
                        members.reduce(fromOwners).await(),
                        members.reduce(fromEither, elsewhere).await(),
                        seed);
                covered++;
            }
            members.close();
            assertEquals(List.of(), members.scratch.files(), "files that are left");
        }
        assertTrue(moved > 50 && covered > 100, moved + " of " + covered + " reductions ended elsewhere");
    }

    private static ReductionPlan startingFrom(InMemoryMembers.Running cover, ReductionPlan plan) {
        cover.await();
        int[] atoms = IntStream.range(0, plan.atoms().size()).toArray();
        return plan.startingFrom(new ReductionPlan.Cover(cover.id(), atoms));
    }

    private static void assertSame(InMemoryMembers.Reduced expected, InMemoryMembers.Reduced actual, int seed) {
        assertEquals(expected.rows(), actual.rows(), "seed " + seed);
        assertEquals(expected.result().atoms(), actual.result().atoms(), "seed " + seed);
        assertEquals(expected.result().passes(), actual.result().passes(), "seed " + seed);
    }

    private static BitSet someOf(int shards, Random random) {
        var some = new BitSet();
        IntStream.range(0, shards).forEach(shard -> some.set(shard, random.nextBoolean()));
        return some;
    }
}
