package hypercube.core.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardBalancerTest {
    private static final int MEMBERS = 250;
    private static final int SHARDS = 4000;

    private final ShardHolders holders = ShardHoldersTest.even(SHARDS, MEMBERS);
    private final ShardBalancer balancer =
            new ShardBalancer(holders, IntStream.range(0, MEMBERS).map(any -> 8).toArray());
    private final BitSet spares = new BitSet();
    private List<MemberLoad> loads = Collections.nCopies(MEMBERS, MemberLoad.NONE);

    ShardBalancerTest() {
        spares.set(0, SHARDS);
    }

    @Test
    void noShardMovesForNoise() {
        assertEquals(new BitSet(), after(10, member -> 0.96 + member % 9 / 100.0, member -> 0.5));
    }

    @Test
    void aSlowMembersShardsSpreadThinlyAndReturnWhenItIsFastAgain() {
        var placed = holders.placing(after(8, member -> member < 10 ? 0.3 : 1, member -> 0));
        assertTrue(IntStream.range(0, 10).allMatch(member -> placed.count(member) <= 6));
        assertTrue(IntStream.range(0, MEMBERS).allMatch(member -> placed.count(member) <= 18));
        assertEquals(new BitSet(), after(15, member -> 1, member -> 0));
    }

    @Test
    void aMemberWithALongQueueKeepsOneShardAndOnlyShardsWithSparesMove() {
        assertEquals(
                1,
                holders.placing(after(1, member -> 1, member -> member == 7 ? 60 : 0))
                        .count(7));
        IntStream.range(0, 4).forEach(place -> spares.clear(holders.owners().shard(8, place)));
        assertEquals(
                4,
                holders.placing(after(1, member -> 1, member -> member == 8 ? 60 : 0))
                        .count(8));
    }

    @Test
    void noMemberGetsOverHalfAsManyAgain() {
        var placed = holders.placing(after(10, member -> member % 4 == 0 ? 4 : 0.25, member -> 0));
        assertEquals(24, IntStream.range(0, MEMBERS).map(placed::count).max().orElseThrow());
    }

    /** Each member gets 0.4 s of the usual member's work for each shard and second. */
    private BitSet after(int seconds, IntToDoubleFunction speed, IntToDoubleFunction queuedSeconds) {
        BitSet latest = null;
        for (int second = 0; second < seconds; second++) {
            loads = IntStream.range(0, MEMBERS)
                    .mapToObj(member -> new MemberLoad(
                            loads.get(member).busyNanos()
                                    + (long) (4e8 * balancer.shards(member) / speed.applyAsDouble(member)),
                            loads.get(member).usualNanos() + 400_000_000L * balancer.shards(member),
                            (long) (8e9 * queuedSeconds.applyAsDouble(member))))
                    .toList();
            latest = balancer.balance(loads, spares);
        }
        return latest;
    }
}
