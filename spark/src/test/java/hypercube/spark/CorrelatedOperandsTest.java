package hypercube.spark;

import static hypercube.spark.SmallPayments.assertAgreesWithDuckDb;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.sql.SQLException;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A BETWEEN or a nullif that reads the outer row means what its comparisons do, and what Spark cannot decorrelate is refused. */
@Tag("slow")
class CorrelatedOperandsTest {
    private final SparkSession session = SmallPayments.addedTo(LocalSpark.session());

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            u.amount - a.risk BETWEEN 15 AND 45; u.amount - a.risk >= 15 AND u.amount - a.risk <= 45
            a.risk * 5 NOT BETWEEN u.id AND u.amount; NOT (a.risk * 5 >= u.id AND a.risk * 5 <= u.amount)
            t.amount + a.risk BETWEEN 20 AND 50; t.amount + a.risk >= 20 AND t.amount + a.risk <= 50
            nullif(u.id - a.risk, 0) > -3; u.id - a.risk <> 0 AND u.id - a.risk > -3
            nullifzero(u.id - a.risk) BETWEEN -3 AND 3; u.id - a.risk <> 0 AND abs(u.id - a.risk) <= 3
            """)
    void aJoinKeepsItsUnmatchedRows(String condition, String writtenOut) {
        for (var kind : List.of("LEFT", "RIGHT", "FULL", "ANTI", "INNER")) {
            var query = """
                    SELECT a.id, (SELECT count(*) FROM transfers t %s JOIN transfers u ON u.src = t.dst AND %s)
                    FROM accounts a""";
            assertEquals(rowsOf(query.formatted(kind, writtenOut)), rowsOf(query.formatted(kind, condition)), kind);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 FROM transfers t WHERE t.id - a.risk BETWEEN 7 AND 8 UNION ALL SELECT 1 FROM transfers u WHERE u.id - a.id BETWEEN -5 AND -5",
                "SELECT 1 FROM transfers t WHERE t.src = a.id AND (SELECT max(id) FROM transfers) - a.risk BETWEEN 1 AND 7",
                "SELECT 1 FROM transfers t WHERE t.src = a.id AND (SELECT max(id) FROM transfers u WHERE u.src = t.dst) - a.risk BETWEEN -2 AND 3"
            })
    void soDoesAFilter(String subquery) throws SQLException {
        assertAgreesWithDuckDb("SELECT id FROM accounts a WHERE EXISTS (%s)".formatted(subquery));
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXISTS", "NOT EXISTS", "a.risk IN"})
    void aSubqueryIsJoinedByItsKeyAlone(String test) {
        var plan = session.sql("""
                        SELECT id FROM accounts a
                        WHERE %s (SELECT t.dst FROM transfers t WHERE t.src = a.id AND t.amount - a.risk BETWEEN 1 AND 40)""".formatted(test)).queryExecution().optimizedPlan();
        assertEquals(2, plan.collectLeaves().size(), plan::toString);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOT (a.id <> u.dst)", "NOT (a.id <> u.dst OR u.amount < 5)", "(a.id = u.dst OR false)"})
    void anInnerJoinMayHideItsEqualityWithTheOuterRow(String equality) throws SQLException {
        assertAgreesWithDuckDb("""
                SELECT a.id, found.id FROM accounts a,
                LATERAL (SELECT t.id FROM transfers t JOIN transfers u ON u.src = t.dst AND %s) found""".formatted(equality));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM second s WHERE NOT EXISTS (SELECT 1 FROM transfers t WHERE t.src = s.n)",
                "SELECT * FROM second s WHERE s.id > (SELECT count(*) FROM transfers t WHERE t.src < s.n)",
                "SELECT id, (SELECT count(*) FROM transfers t WHERE t.src = s.n) FROM second s"
            })
    void eachOfThreeSubqueriesMayReadTheOneBefore(String third) throws SQLException {
        assertAgreesWithDuckDb("""
                WITH first AS (SELECT id, (SELECT count(*) FROM transfers t WHERE t.src = a.id) AS n FROM accounts a),
                     second AS (SELECT id, (SELECT count(*) FROM transfers t WHERE t.dst = f.n) AS n FROM first f)
                """ + third);
    }

    @Test
    void aSubqueryThatAFilterReadsOftenIsPlannedOnce() throws SQLException {
        var query = """
                SELECT id FROM (SELECT id, (SELECT count(*) FROM transfers t WHERE t.src > a.id) AS n FROM accounts a)
                WHERE nullif(nullif(n + n, n) + 1, n) > id""";
        assertEquals(
                2,
                session.sql(query)
                        .queryExecution()
                        .optimizedPlan()
                        .collectLeaves()
                        .size());
        assertAgreesWithDuckDb(query);
    }

    @Test
    void aRandomOperandIsStillDrawnOnce() {
        assertEquals(List.of("0"), rowsOf("""
                SELECT DISTINCT (SELECT count(*) FROM range(200) WHERE rand() + a.risk * 0 BETWEEN 0.6 AND 0.4) FROM accounts a"""));
    }

    @ParameterizedTest
    @ValueSource(strings = {", LATERAL (%s)", " WHERE EXISTS (%s)"})
    void aSubqueryCannotReadTwoLevelsOutThroughAWith(String form) {
        var query = "SELECT a.id FROM accounts a" + form.formatted("""
                WITH own AS (SELECT * FROM transfers WHERE src = a.id), same AS (FROM own)
                SELECT 1 FROM own WHERE amount > (SELECT avg(amount) FROM same)""");
        assertEquals(
                ErrorCode.BAD_SQL,
                assertThrows(CodedException.class, () -> rowsOf(query)).code());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s UNION ALL SELECT 1",
                "SELECT a.risk UNION %s",
                "%s EXCEPT SELECT 1",
                "SELECT id FROM (SELECT 0 AS kind, id FROM (%s) UNION ALL SELECT 1, a.id) WHERE kind = 1"
            })
    void norCanBothSidesOfAJoinWithinASetOperationReadTheOuterRow(String form) {
        var query = "SELECT 1 FROM accounts a, LATERAL (%s)".formatted(form.formatted("""
                SELECT x.id FROM (SELECT * FROM transfers WHERE src = a.id) x
                JOIN (SELECT * FROM transfers WHERE dst = a.id) y ON x.dst = y.src"""));
        assertEquals(
                ErrorCode.BAD_SQL,
                assertThrows(CodedException.class, () -> rowsOf(query)).code());
    }

    @ParameterizedTest
    @ValueSource(strings = {"%1$s UNION ALL %2$s", "%1$s UNION ALL %2$s UNION ALL %1$s", "%1$s UNION %2$s"})
    void unlessAFilterDropsThatBranchAndItIsNotTheFirst(String form) throws SQLException {
        var branches = form.formatted("SELECT 'in' AS kind, id FROM transfers WHERE dst = a.id", """
                SELECT 'loop' AS kind, x.id FROM (SELECT * FROM transfers WHERE src = a.id) x
                JOIN (SELECT * FROM transfers WHERE dst = a.id) y ON x.dst = y.src""");
        var kept = "SELECT id FROM (%s) WHERE kind = 'in'".formatted(branches);
        assertAgreesWithDuckDb("SELECT a.id AS payee, m.id FROM accounts a, LATERAL (%s) m".formatted(kept));
        assertAgreesWithDuckDb("SELECT id FROM accounts a WHERE EXISTS (%s)".formatted(kept));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXISTS (SELECT 1 FROM transfers t WHERE t.src = a.id)",
                "NOT EXISTS (SELECT 1 FROM transfers t WHERE t.src = a.id OR a.id IS NULL)",
                "EXISTS (SELECT 1 FROM (SELECT a.id) WHERE id IS NULL)",
                "2 IN (SELECT t.dst FROM transfers t WHERE t.src = a.id AND t.dst IS NOT NULL)",
                "(SELECT count(*) FROM transfers t WHERE t.src = a.id)"
            })
    void aSubqueryReadsTheKeyOfARollup(String value) {
        for (var ids : List.of("range(5)", "range(0)"))
            assertEquals(
                    rowsOf("SELECT id, %s FROM (SELECT id FROM %s GROUP BY ROLLUP (id)) a".formatted(value, ids)),
                    rowsOf("SELECT id, %s FROM %s a GROUP BY ROLLUP (id)".formatted(value, ids)));
    }

    private List<String> rowsOf(String query) {
        return Answer.of(session.sql(query)).sorted().rows();
    }
}
