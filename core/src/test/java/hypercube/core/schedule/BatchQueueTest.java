package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules that depend on exact times. {@link SchedulerStateMachineTest} has the others. */
class BatchQueueTest {
    private static final BatchTerms TERMS = new BatchTerms("night", Optional.empty(), OptionalInt.empty());

    private final BatchQueue batch = new BatchQueue(TERMS, 0);
    private int places = 1;

    @Test
    void aShapeThatIsStillRunningCountsAsAtLeastThatLong() {
        add("slow 1", "quick 1", "quick 2", "slow 2");
        ScheduledQuery slow = batch.startNext(places, 0);
        runFor(1);
        slow.ranMillis = 11_000;
        assertEquals("slow 2", runFor(1));
    }

    @Test
    void onePlaceInThreeIsKeptForQuickQueries() {
        places = 3;
        add("slow 1", "quick 1", "slow 2", "slow 3", "slow 4", "quick 2", "quick 3");
        runFor(50);
        runFor(1);
        var next = Stream.generate(() -> batch.startNext(places, 0).id).limit(3);
        assertEquals(List.of("quick 2", "slow 2", "slow 3"), next.toList());
    }

    @Test
    void progressWeighsQueriesByTheirTime() {
        add("slow 1", "quick 1", "slow 2");
        assertTrue(batch.fractionDone().isEmpty());
        runFor(49);
        runFor(2);
        assertEquals(0.51, batch.fractionDone().orElseThrow(), 1e-9);
        runFor(49);
        assertEquals(1, batch.fractionDone().orElseThrow());
    }

    /** Each name is "shape constant". */
    private void add(String... names) {
        for (String name : names) {
            var demand = new QueryDemand(name, UserLimits.none("x"), "x", Optional.of(TERMS), name.split(" ")[0], 0);
            batch.add(new ScheduledQuery(name, demand));
        }
    }

    private String runFor(int seconds) {
        ScheduledQuery query = batch.startNext(places, 0);
        query.ranMillis = 1000L * seconds;
        batch.remove(query);
        return query.id;
    }
}
