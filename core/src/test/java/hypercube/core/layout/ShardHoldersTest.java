package hypercube.core.layout;

import static hypercube.core.layout.ShardAssignment.NOBODY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardHoldersTest {
    @Test
    void aDeputyIsOnAnotherMachineIfThereIsOne() {
        var assignment = new ShardAssignment(60, 6);
        var holders = anew(assignment, List.of("x", "x", "y", "y", "z", "z"));
        var onOneHost = anew(assignment, List.of("x", "x", "x", "x", "x", "x"));
        for (int shard = 0; shard < 60; shard++) {
            assertNotEquals(assignment.owner(shard) / 2, holders.deputy(shard) / 2);
            assertNotEquals(assignment.owner(shard), onOneHost.deputy(shard));
            assertNotEquals(NOBODY, onOneHost.deputy(shard));
        }
        assertEquals(NOBODY, anew(new ShardAssignment(1, 1), List.of("x")).deputy(0));
    }

    @Test
    void aMembersShardsHaveDifferentDeputiesAndAllMembersAboutAsMany() {
        var holders = even(4000, 250);
        for (int member = 0; member < 250; member++) {
            int owner = member;
            var own = IntStream.range(0, 16).map(place -> holders.owners().shard(owner, place));
            assertEquals(16, own.map(holders::deputy).distinct().count());
        }
        var counts =
                IntStream.range(0, 4000).boxed().collect(Collectors.groupingBy(holders::deputy, Collectors.counting()));
        assertTrue(counts.size() == 250 && counts.values().stream().allMatch(count -> Math.abs(count - 16) <= 1));
    }

    @Test
    void aLossChangesOnlyTheDeputiesOfTheLostMembersShardsAndSpares() {
        var before = even(4000, 250);
        int[] owners = IntStream.range(0, 4000)
                .map(shard -> before.owners().owner(shard) == 249
                        ? before.deputy(shard)
                        : before.owners().owner(shard))
                .toArray();
        int[] former = IntStream.range(0, 4000)
                .map(shard -> before.deputy(shard) == 249 ? NOBODY : before.deputy(shard))
                .toArray();
        var after = ShardHolders.of(ShardAssignment.leaving(owners, new double[249]), names(249), former);
        for (int shard = 0; shard < 4000; shard++) {
            assertEquals(owners[shard], after.owners().owner(shard));
            assertNotEquals(owners[shard], after.deputy(shard));
            boolean wasStruck = before.owners().owner(shard) == 249 || before.deputy(shard) == 249;
            assertEquals(wasStruck, before.deputy(shard) != after.deputy(shard));
        }
    }

    static ShardHolders even(int shards, int members) {
        return anew(new ShardAssignment(shards, members), names(members));
    }

    private static List<String> names(int members) {
        return IntStream.range(0, members).mapToObj(String::valueOf).toList();
    }

    private static ShardHolders anew(ShardAssignment owners, List<String> racks) {
        return ShardHolders.of(
                owners,
                racks,
                IntStream.range(0, owners.shards()).map(any -> NOBODY).toArray());
    }
}
