package hypercube.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A value of any length may end up in a night's log, which must still be read. */
class LongTextsTest {
    private static final String LONG = "x".repeat(20_000_001);

    @Test
    void whatIsWrittenIsRead() {
        var record = Map.of("k".repeat(60_000), LONG);
        assertTrue(record.equals(Json.read(Json.write(record), Map.class)));
    }

    @Test
    void aFailureKeepsOnlyTheEndsOfALongMessage() {
        String message = CodedFailure.of(new IllegalStateException("The value " + LONG + " cannot be cast."))
                .message();
        assertEquals(8000, message.length());
        assertTrue(message.startsWith("The value x") && message.endsWith("x cannot be cast."));
    }
}
