package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
    private Instant now = Instant.EPOCH;
    private final RetryPolicy patience = new RetryPolicy(Duration.ofSeconds(60), () -> now);

    @ParameterizedTest
    @CsvSource({
        "BAD_SQL, 1",
        "FORBIDDEN, 1",
        "CANCELLED, 1",
        "FAILED, 3",
        "SLACK_EXHAUSTED, 6",
        "WORKERS_LOST, 6",
        "DISK_FULL, 6"
    })
    void aQuerysOwnFailuresAreBoundedAndHaltNothing(ErrorCode code, int tries) {
        assertEquals(tries, triesUntilGivenUp(code, () -> {}));
        assertTrue(patience.halt().isEmpty());
    }

    @Test
    void theNightHaltsOnceEverythingHasBeenRefusedForTheWholePatience() {
        assertEquals(7, triesUntilGivenUp(ErrorCode.TOO_FEW_WORKERS, () -> now = now.plusSeconds(10)));
        assertEquals(3, patience.halt().orElseThrow().exitCode());
    }

    @Test
    void refusalsAreBorneWhileOtherQueriesSucceed() {
        int tries = triesUntilGivenUp(ErrorCode.LIMIT_REACHED, () -> {
            now = now.plusSeconds(10);
            if (now.getEpochSecond() <= 1000) {
                patience.succeeded();
            }
        });
        assertEquals(107, tries);
    }

    @Test
    void refusalsWithALongRunBetweenThemHaltTheNightOnlyIfEveryRunEndsSo() {
        int tries = triesUntilGivenUp(ErrorCode.STORAGE_UNAVAILABLE, () -> {
            now = now.plusSeconds(600);
            patience.ranFor(Duration.ofSeconds(590));
        });
        assertEquals(8, tries);
    }

    private int triesUntilGivenUp(ErrorCode code, Runnable between) {
        var failures = new ArrayList<CodedFailure>();
        while (failures.add(new CodedFailure(code, ""))
                && patience.pauseAfter(failures).isPresent()) {
            between.run();
        }
        return failures.size();
    }
}
