package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SqlArgumentTest {
    private static final String SQL = "SELECT 'M\u00fcller'";

    @Test
    void standardInputMustBeUtf8() throws IOException {
        assertEquals(SQL, piped(StandardCharsets.UTF_8));
        assertThrows(CodedException.class, () -> piped(StandardCharsets.ISO_8859_1));
    }

    private static String piped(Charset charset) throws IOException {
        var usual = System.in;
        System.setIn(new ByteArrayInputStream(SQL.getBytes(charset)));
        try {
            var argument = new SqlArgument();
            argument.sqlOrFile = "-";
            return argument.sql();
        } finally {
            System.setIn(usual);
        }
    }
}
