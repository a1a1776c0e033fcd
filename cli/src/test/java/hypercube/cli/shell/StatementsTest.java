package hypercube.cli.shell;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ';'",
                "SELECT 'it\\'s;'",
                "SELECT \";\"",
                "SELECT `a;b`",
                "SELECT /* ; */ 1",
                "SELECT -- it's;\n1"
            })
    void aSemicolonInAQuoteOrCommentEndsNothing(String statement) {
        assertEquals(new Statements(List.of(), statement), Statements.in(statement));
        assertEquals(new Statements(List.of(statement), ""), Statements.in(statement + "; -- done\n"));
    }

    @Test
    void anOpenQuoteWaitsForMore() {
        assertEquals(new Statements(List.of("SELECT 1"), " SELECT 'a;"), Statements.in("SELECT 1;; SELECT 'a;"));
    }

    @Test
    void theVerbFollowsTheComments() {
        assertEquals("with", Statements.verbOf("-- Rings.\n/* Three hops. */ WITH x AS (SELECT 1) TABLE x"));
    }
}
