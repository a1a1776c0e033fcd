package hypercube.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayUrlTest {
    @Test
    void theLastGatewaysParametersServeThoseWithout() {
        assertEquals(
                List.of("sc://a:1/;token=T", "sc://b:2/;token=OWN", "sc://[::1]:3/;token=T"),
                GatewayUrl.parseAll("sc://a:1,sc://b:2/;token=OWN,[::1]:3/;token=T").stream()
                        .map(GatewayUrl::text)
                        .toList());
    }

    @Test
    void aMessageNeverShowsTheToken() {
        var refusal = assertThrows(CodedException.class, () -> GatewayUrl.parseAll("http://a:1/;token=SECRET"));
        assertFalse(refusal.getMessage().contains("SECRET"));
    }
}
