package hypercube.core.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardAssignmentTest {
    private static final int SHARDS = 4000;
    private static final ShardAssignment WHOLE = new ShardAssignment(SHARDS, 250);

    @Test
    void aLossMovesOnlyTheLostShardsAndEachToAnotherMember() {
        int[] holders = owners(WHOLE);
        Arrays.setAll(holders, shard -> holders[shard] == 249 ? ShardAssignment.NOBODY : holders[shard]);
        var mended = ShardAssignment.balanced(holders, equal(249));
        assertEquals(16, moved(holders, mended).count());
        assertEquals(16, moved(holders, mended).map(mended::owner).distinct().count());

        var again = ShardAssignment.balanced(owners(mended), equal(250));
        assertEquals(16, moved(owners(mended), again).count());
        assertTrue(IntStream.range(0, 250).allMatch(member -> again.count(member) == 16));
    }

    @Test
    void aSlowMemberHoldsFewerShardsButAtLeastOne() {
        double[] speeds = equal(250);
        speeds[3] = 0.25;
        speeds[4] = 0.001;
        var weighted = ShardAssignment.balanced(owners(WHOLE), speeds);
        assertEquals(4, weighted.count(3));
        assertEquals(1, weighted.count(4));
        assertEquals(12 + 15, moved(owners(WHOLE), weighted).count());
        for (int shard = 0; shard < SHARDS; shard++) {
            assertEquals(shard, weighted.shard(weighted.owner(shard), weighted.place(shard)));
        }
    }

    @Test
    void fastMachinesGetMoreShardsAlsoWhereMostAreSlow() {
        var speeds = new MemberSpeeds();
        speeds.measure(IntStream.range(0, 250)
                .boxed()
                .collect(Collectors.toMap(String::valueOf, member -> member < 100 ? 1.0 : 2.0)));
        double[] all = IntStream.range(0, 250)
                .mapToDouble(member -> speeds.of(String.valueOf(member)))
                .toArray();
        assertTrue(WHOLE.isUnbalanced(all));
        var weighted = ShardAssignment.balanced(owners(WHOLE), all);
        assertEquals(12, IntStream.range(100, 250).map(weighted::count).max().orElseThrow());
        assertTrue(IntStream.range(0, 100).allMatch(member -> weighted.count(member) <= 24));
    }

    @Test
    void shardsMoveForAMachineThatIsSlowOrFastAgainAndNotForNoise() {
        var speeds = new MemberSpeeds();
        Supplier<double[]> all =
                () -> Stream.of("a", "b", "c").mapToDouble(speeds::of).toArray();
        var even = new ShardAssignment(48, 3);
        for (double nanos : new double[] {1, 1.2, 0.9, 1.5, 1.1, 1.3}) {
            speeds.measure(Map.of("a", 1.0, "b", 1.0, "c", nanos));
            assertFalse(even.isUnbalanced(all.get()));
        }

        IntStream.range(0, 5).forEach(any -> speeds.measure(Map.of("a", 1.0, "b", 1.0, "c", 2.0)));
        assertTrue(even.isUnbalanced(all.get()));
        var weighted =
                ShardAssignment.balanced(IntStream.range(0, 48).map(even::owner).toArray(), all.get());
        assertEquals(10, weighted.count(2));
        assertFalse(weighted.isUnbalanced(all.get()));

        IntStream.range(0, 5).forEach(any -> speeds.measure(Map.of("a", 1.0, "b", 1.0, "c", 1.0)));
        assertEquals(1, speeds.of("c"));
        double[] oneSlow = equal(250);
        oneSlow[0] = 0.5;
        assertTrue(ShardAssignment.balanced(owners(WHOLE), oneSlow).isUnbalanced(equal(250)));
    }

    private static int[] owners(ShardAssignment assignment) {
        return IntStream.range(0, SHARDS).map(assignment::owner).toArray();
    }

    private static IntStream moved(int[] holders, ShardAssignment assignment) {
        return IntStream.range(0, SHARDS).filter(shard -> holders[shard] != assignment.owner(shard));
    }

    private static double[] equal(int members) {
        return DoubleStream.generate(() -> 1).limit(members).toArray();
    }
}
