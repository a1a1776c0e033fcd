package hypercube.gateway.internals;

import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.internals.UnreadResultBudget.Unread;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnreadResultBudgetTest {
    private final UnreadResultBudget budget = new UnreadResultBudget(2048L << 20);

    @Test
    void aResultThatIsNearlyAloneMayTakeMostOfTheHeap() {
        assertTrue(budget.admits(unread("ann", 1024), List.of(unread("bob", 100))));
        assertFalse(budget.admits(unread("ann", 1600), List.of()));
    }

    @Test
    void theCopiesOfArrivingPartitionsMustFitTheHeapButNotTheSharedQuarter() {
        assertFalse(budget.admits(new Unread("ann", 600L << 20, 1200L << 20), List.of()));
        assertTrue(budget.admits(new Unread("ann", 200L << 20, 400L << 20), List.of(unread("bob", 300))));
    }

    @Test
    void largeResultsShareOneBound() {
        assertTrue(budget.admits(unread("ann", 200), List.of(unread("bob", 300))));
        assertFalse(budget.admits(unread("ann", 200), nCopies(2, unread("bob", 300))));
    }

    @Test
    void oneUserCannotTakeTheRoomForAnothersSmallResult() {
        List<Unread> anns = Stream.concat(Stream.of(unread("ann", 1500)), nCopies(4, unread("ann", 16)).stream())
                .toList();
        assertFalse(budget.admits(unread("ann", 1), anns));
        assertTrue(budget.admits(unread("bob", 16), anns));
    }

    @Test
    void smallResultsAreBoundedTooButAShortAnswerIsNeverRefused() {
        List<Unread> many = IntStream.range(0, 32)
                .mapToObj(user -> unread("user" + user, 16))
                .toList();
        assertFalse(budget.admits(unread("ann", 1), many));
        assertTrue(budget.admits(new Unread("ann", 1000, 0), many));
    }

    private static Unread unread(String user, long mebibytes) {
        return new Unread(user, mebibytes << 20, 0);
    }
}
