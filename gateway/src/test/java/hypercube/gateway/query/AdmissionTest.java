package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRole;
import hypercube.store.error.CodedException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final User NIGHT = User.operator("night");
    private static final User ANN = new User("ann", UserRole.ANALYST, 1, 1);

    @Test
    void aNewcomerGetsTheNextSlotAheadOfABacklog() {
        var admission = new Admission(2, 1);
        var backlog = Stream.generate(() -> admission.enter(NIGHT, "greedy"))
                .limit(10)
                .toList();
        var newcomer = admission.enter(NIGHT, "modest");
        backlog.get(0).close();
        assertFalse(backlog.get(2).turn().isDone());
        assertNotEquals(backlog.get(1).turn().getNow(null), newcomer.turn().getNow(0), "each has a pool of its own");
    }

    @Test
    void anAnalystRunsSoManyAndQueuesSoManyMore() {
        var admission = new Admission(10, 1);
        var first = admission.enter(ANN, "ann");
        var second = admission.enter(ANN, "ann");
        assertFalse(second.turn().isDone());
        assertEquals(
                3,
                assertThrows(CodedException.class, () -> admission.enter(ANN, "ann"))
                        .code()
                        .exitCode());
        first.close();
        assertTrue(second.turn().isDone());
    }

    @Test
    void poolsAreReused() {
        var admission = new Admission(10, 1);
        for (int analyst = 0; analyst < 400; analyst++) {
            try (var ticket = admission.enter(NIGHT, "analyst-" + analyst)) {
                assertEquals(0, ticket.turn().getNow(null));
            }
        }
    }

    @Test
    void aPauseLetsRunningQueriesEndAndHoldsTheRest() {
        var admission = new Admission(10, 1);
        var running = admission.enter(NIGHT, "a");
        assertFalse(admission.pause());
        var held = admission.enter(NIGHT, "b");
        running.close();
        assertTrue(admission.pause());
        assertFalse(held.turn().isDone());
        admission.resume();
        assertTrue(held.turn().isDone());
    }
}
