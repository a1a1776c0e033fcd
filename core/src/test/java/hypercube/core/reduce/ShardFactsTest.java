package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.KeyedShard;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class ShardFactsTest {
    private static final int BUDGET_BYTES = 100_000;

    private final ShardFacts facts = new ShardFacts(BUDGET_BYTES);
    private final KeyedShard shard = emptyShard();

    @Test
    void staysWithinItsBudgetAndKeepsWhatIsUsed() {
        LongConsumer popular = fact(shard, -1);
        LongConsumer first = fact(shard, 0);
        for (int name = 0; name < 200; name++) {
            fact(shard, name).accept(10_000);
            assertTrue(facts.bytes() <= BUDGET_BYTES);
            assertSame(popular, fact(shard, -1));
        }
        assertNotSame(first, fact(shard, 0));
    }

    @Test
    void shardsWithTheSameRowsShareNothing() {
        assertNotSame(fact(shard, 1), fact(emptyShard(), 1));
    }

    @Test
    void aForgottenShardTakesNothingEvenIfItsFactGrowsLater() {
        LongConsumer late = fact(shard, 1);
        facts.forget(shard);
        late.accept(1000);
        assertEquals(0, facts.bytes());
    }

    private LongConsumer fact(KeyedShard of, int name) {
        return facts.of(of, name, charge -> charge);
    }

    private static KeyedShard emptyShard() {
        var layout = RandomLayout.of(List.of(new TestTable(List.of(), 1, -1, 1, 1)), 1);
        try (var members = new InMemoryMembers(layout, 1, new Random(0))) {
            return members.firstShard();
        }
    }
}
