package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MissingJournalsTest {
    private static final Set<String> ALL = Set.of("a", "b", "c");
    private static final Set<String> WITHOUT_C = Set.of("a", "b");

    private final MissingJournals missing = new MissingJournals(List.of("a", "b", "c"));
    private Set<String> empty = Set.of();
    private Set<String> heardByOthers = Set.of();
    private boolean hasImage = true;

    private boolean starts(Set<String> present, String... continuous) {
        try {
            missing.requireNoneNeeded(present, Set.of(continuous), empty, heardByOthers, hasImage);
            return true;
        } catch (NotReadyException waiting) {
            return false;
        }
    }

    @Test
    void twoStartWithoutTheThirdOnlyIfNeitherCanHaveForgotten() {
        assertFalse(starts(WITHOUT_C));
        assertFalse(starts(WITHOUT_C, "b"));
        assertFalse(starts(WITHOUT_C, "b", "c"));
        assertTrue(starts(WITHOUT_C, "a", "b"));
        assertTrue(starts(ALL));
    }

    @Test
    void consentServesOneStart() {
        assertFalse(starts(WITHOUT_C));
        assertEquals(List.of("c"), missing.acceptLoss());
        assertTrue(starts(WITHOUT_C));
        missing.endWait();
        assertEquals(List.of(), missing.acceptLoss());
        assertFalse(starts(WITHOUT_C));
    }

    @Test
    void aJournalThatRanThroughALossNeedsNoSecondConsent() {
        missing.inheritConsent(List.of("c"));
        assertTrue(starts(WITHOUT_C));
        missing.endWait();
        assertFalse(starts(WITHOUT_C));
    }

    @Test
    void aJournalThatDoesNotWaitYetStillLacksConsent() {
        missing.acceptLoss();
        assertTrue(missing.lacksConsent(), "it has not looked for the others");
        assertFalse(starts(Set.of("a")));
        missing.acceptLoss();
        assertTrue(missing.lacksConsent(), "it has not found the other survivor");
        hasImage = false;
        assertFalse(starts(WITHOUT_C));
        missing.acceptLoss();
        assertTrue(missing.lacksConsent(), "it has not found an image");

        hasImage = true;
        assertFalse(starts(WITHOUT_C));
        missing.acceptLoss();
        assertFalse(missing.lacksConsent());
        missing.endWait();
        assertFalse(missing.lacksConsent(), "it runs");
    }

    @Test
    void aRepeatedCommandTakesNoConsentBack() {
        missing.inheritConsent(List.of("c"));
        missing.acceptLoss();
        assertTrue(starts(WITHOUT_C));
    }

    @Test
    void consentCoversNeitherAnotherCoordinatorNorOneThatHasBeenBack() {
        assertFalse(starts(WITHOUT_C));
        missing.acceptLoss();
        assertFalse(starts(Set.of("a", "c")));
        assertFalse(starts(WITHOUT_C));
    }

    @Test
    void aCoordinatorThatAnotherReachesCannotBeGivenUp() {
        heardByOthers = Set.of("a", "c");
        assertFalse(starts(WITHOUT_C, "b"));
        assertEquals(List.of(), missing.acceptLoss());
        assertFalse(starts(WITHOUT_C, "b"));
        assertTrue(starts(WITHOUT_C, "a", "b"));
    }

    @Test
    void noLossIsAcceptedIfTooFewOfTheOthersHaveData() {
        empty = Set.of("b");
        assertFalse(starts(WITHOUT_C));
        assertEquals(List.of(), missing.acceptLoss());
        assertTrue(starts(ALL));
    }

    @Test
    void theCoordinatorWithTheOnlyImageCannotBeGivenUp() {
        hasImage = false;
        assertFalse(starts(WITHOUT_C));
        assertEquals(List.of(), missing.acceptLoss());
        assertTrue(starts(WITHOUT_C, "a", "b"));
        assertTrue(starts(ALL));
    }

    @Test
    void consentLapsesWithTheLastImage() {
        assertFalse(starts(WITHOUT_C));
        assertEquals(List.of("c"), missing.acceptLoss());
        hasImage = false;
        assertFalse(starts(WITHOUT_C));
    }

    @Test
    void aMajorityCannotBeGivenUp() {
        assertFalse(starts(Set.of("a"), "a"));
        assertEquals(List.of(), missing.acceptLoss());
        assertFalse(starts(WITHOUT_C));
    }
}
