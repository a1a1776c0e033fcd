package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.report.ReplicaPosition;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JournalContinuityTest {
    private final JournalContinuity continuity = new JournalContinuity();

    private static Optional<ReplicaPosition> disk(long epoch, long written) {
        return Optional.of(new ReplicaPosition(epoch, 1, written, 1, ""));
    }

    @Test
    void afterAColdStartADiskIsInDoubtUntilANewLeaderWritesToIt() {
        assertFalse(continuity.holdsFor(disk(1, 5)));
        continuity.starting(disk(1, 5), false);
        continuity.running(disk(1, 9).orElseThrow());
        assertFalse(continuity.holdsFor(disk(1, 9)));
        continuity.running(disk(2, 0).orElseThrow());
        assertTrue(continuity.holdsFor(disk(2, 0)));
    }

    @Test
    void itOutlastsTheJournalsProcessButNotItsDisk() {
        continuity.starting(disk(1, 5), true);
        continuity.running(disk(1, 9).orElseThrow());
        assertFalse(continuity.holdsFor(disk(1, 5)));
        assertFalse(continuity.holdsFor(Optional.empty()));
        continuity.starting(disk(1, 9), false);
        assertTrue(continuity.holdsFor(disk(1, 9)));
        continuity.starting(disk(1, 5), false);
        assertFalse(continuity.holdsFor(disk(1, 9)));
    }
}
