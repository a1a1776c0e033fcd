package hypercube.store.error;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class CodedExceptionTest {
    @Test
    void theCodeAndReasonSurviveAsText() {
        CodedException thrown = new CodedException(ErrorCode.MALFORMED_CSV, "a.csv, line 2: 'x\n[FAILED] y'.");
        Exception received = new Exception("[SPARK_ERROR] Job aborted: " + thrown + "\n\tat some.Frame");
        CodedException found =
                CodedException.in(new RuntimeException("wrapped", received)).orElseThrow();
        assertEquals(thrown.getMessage(), found.getMessage());
        assertEquals(2, found.code().exitCode());
        assertEquals(Optional.empty(), CodedException.in(new Exception("[TASK_FAILED] not ours")));
    }
}
