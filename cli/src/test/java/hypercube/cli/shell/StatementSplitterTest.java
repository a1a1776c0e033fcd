package hypercube.cli.shell;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementSplitterTest {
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
        assertEquals(new StatementSplitter(List.of(), statement), StatementSplitter.in(statement));
        assertEquals(new StatementSplitter(List.of(statement), ""), StatementSplitter.in(statement + "; -- done\n"));
    }

    @Test
    void anOpenQuoteWaitsForMore() {
        assertEquals(
                new StatementSplitter(List.of("SELECT 1"), " SELECT 'a;"),
                StatementSplitter.in("SELECT 1;; SELECT 'a;"));
    }

    @Test
    void theVerbFollowsTheComments() {
        assertEquals("with", StatementSplitter.verbOf("-- Rings.\n/* Three hops. */ WITH x AS (SELECT 1) TABLE x"));
    }
}
