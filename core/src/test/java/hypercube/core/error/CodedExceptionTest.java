package hypercube.core.error;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class CodedExceptionTest {
    @Test
    void aCodeIsFoundAmongTheCausesAndNeverInTheirText() {
        CodedException thrown = new CodedException(ErrorCode.MALFORMED_CSV, "a.csv, line 2: 'x\n[FAILED] y'.");
        assertEquals("[MALFORMED_CSV] a.csv, line 2: 'x [FAILED] y'.", thrown.getMessage());
        assertEquals(Optional.of(thrown), CodedException.in(new RuntimeException("wrapped", thrown)));
        assertEquals(Optional.empty(), CodedException.in(new Exception("Cannot cast '" + thrown + "'")));
    }
}
