package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRole;
import hypercube.gateway.internals.RunningJob;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The guard is for more runaways than the scheduler can hold. Its wait is over at once here. */
class StarvationGuardTest {
    private final TrackedQuery night = running("night", User.operator("operator"));
    private final TrackedQuery modest = running("modest", new User("ann", UserRole.ANALYST, 4, 1));
    private final TrackedQuery greedy = running("greedy", new User("bob", UserRole.ANALYST, 4, 1));

    private int nightsCompletedTasks;
    private final StarvationGuard guard = new StarvationGuard(
            () -> List.of(
                    new RunningJob(1, "night", 0, nightsCompletedTasks, 0),
                    new RunningJob(2, "modest", 1, 0, 0),
                    new RunningJob(3, "greedy", 3, 0, 0)),
            Duration.ofNanos(-1));

    @Test
    void theQueryWithMostCoresIsStoppedOnlyOnceTheNightStandsStill() {
        night.markAsOfNight();
        for (int look = 0; look < 3; look++) {
            nightsCompletedTasks++;
            guard.look(List.of(night, modest, greedy));
        }
        assertFalse(greedy.stopped().isDone());
        guard.look(List.of(night, modest, greedy));
        assertEquals(ErrorCode.LIMIT_REACHED, greedy.stopped().getNow(null).code());
        assertFalse(modest.stopped().isDone() || night.stopped().isDone());
    }

    private static TrackedQuery running(String id, User user) {
        var query =
                new TrackedQuery(new QuerySubmission(id, user, user.name(), "run", "", false), "", Optional.empty());
        query.start(null, new StageProgress(null, id));
        return query;
    }
}
