package hypercube.cli.shell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.KnownIssue;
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
                "SELECT /* /* ; */ ; */ 1",
                "SELECT r'\\', R\"\\\", ';'",
                "SELECT 'a''b;', `a``;`",
                "SELECT '😀;ß'",
                "SELECT -- a backslash \\\n;\n1",
                "SELECT -- it's;\n1",
                "SELECT 1--one;\n+ 2",
                "SET VAR n = 1--one;\n+ 2",
                "UPDATE t SET n = 1--one;\n+ 2",
                "SET ref = --one;\n2"
            })
    void aSemicolonInAQuoteOrCommentEndsNothing(String statement) {
        assertEquals(new StatementSplitter(List.of(), statement), StatementSplitter.in(statement));
        assertEquals(new StatementSplitter(List.of(statement), ""), StatementSplitter.in(statement + "; -- done\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"INV--17", "Smith--Jones Ltd", "C--", "a---b", "/in/*.csv", "/in/*/day"})
    void signsWithinASettingsValueHideNoSemicolon(String value) {
        List<String> statements = List.of("SELECT 1", "SET a = " + value, "set b=" + value, "SELECT /* c */ 2");
        assertEquals(new StatementSplitter(statements, ""), StatementSplitter.in(String.join(";\n", statements) + ";"));
    }

    @Test
    @KnownIssue(name = "shell-cuts-sql-script", failsWith = "The script was cut")
    void aScriptIsOneStatement() {
        String script = "BEGIN DECLARE x INT DEFAULT 1; SELECT x; END";
        assertEquals(List.of(script), StatementSplitter.in(script + ";").whole(), "The script was cut");
    }

    @Test
    void anOpenQuoteWaitsForMore() {
        assertEquals(
                new StatementSplitter(List.of("SELECT 1"), " SELECT 'a;"),
                StatementSplitter.in("SELECT 1;; SELECT 'a;"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"/* Not tonight:\n/* make room */\n", "/* a /* b */ CALL expire(1);\n", "-- Not tonight: \\\n"})
    void aCommentThatHasNotEndedWaitsForMore(String text) {
        assertEquals(new StatementSplitter(List.of(), text), StatementSplitter.in(text));
    }

    @Test
    void commentsNest() {
        assertEquals(
                new StatementSplitter(List.of(), ""),
                StatementSplitter.in("/* Not tonight:\n/* make room */\nCALL expire(1);\n*/\n"));
    }

    @Test
    void aCarriageReturnEndsAComment() {
        assertEquals(
                List.of("-- One.\rSELECT 1"),
                StatementSplitter.in("-- One.\rSELECT 1;").whole());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH a AS (SELECT (1)) INSERT INTO t FROM a",
                "with a(x) as (select ')'), b as (from a) /* now */ delete from t where k in (from b)",
                "WITH a (SELECT 1) UPDATE t SET k = ${k}",
                "WITH a AS (SELECT 1 AS k) MERGE INTO t USING a ON t.k = a.k WHEN MATCHED THEN DELETE",
                "WITH a AS (SELECT 1) FROM a INSERT INTO t SELECT *",
                "FROM u INSERT OVERWRITE t SELECT *"
            })
    void aChangeMayBeginLikeAQuery(String statement) {
        assertTrue(ShellInterpreter.mayChangeTables(statement));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH delete AS (SELECT 1), update(x) AS (SELECT 2) SELECT max(x) delete FROM update",
                "WITH a AS (SELECT 1) (SELECT 1) UNION SELECT (2) merge",
                "FROM (SELECT 1) insert SELECT 'INSERT INTO'",
                "WITH a AS ("
            })
    void aQueryMayUseTheWordsOfAChange(String query) {
        assertFalse(ShellInterpreter.mayChangeTables(query));
    }

    @Test
    void theVerbFollowsTheComments() {
        assertEquals("with", StatementSplitter.verbOf("-- Rings.\n/* Three hops. */ WITH x AS (SELECT 1) TABLE x"));
    }
}
