package hypercube.spark;

import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SubqueryOverUnionTest {
    private static final String PARTIES = "SELECT src AS party FROM transfers UNION ALL SELECT dst FROM transfers";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT party, (SELECT count(*) FROM transfers WHERE dst = party) FROM (%s)",
                "SELECT party, (SELECT max(amount) FROM transfers WHERE dst = party) FROM (SELECT * FROM (%s))",
                "WITH p AS (%s) SELECT party, (SELECT max(amount) FROM transfers WHERE dst = party) FROM p",
                "SELECT party, EXISTS (SELECT 1 FROM transfers WHERE dst = party + 1) FROM (%s) WHERE party > 1",
                "SELECT (SELECT sum(n) FROM (SELECT (SELECT count(*) FROM transfers WHERE dst = party) AS n FROM (%s)))"
            })
    void aCorrelatedSubqueryMayStandOverAUnion(String query) throws SQLException {
        SmallPayments.assertAgreesWithDuckDb(query.formatted(PARTIES));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM accounts a WHERE EXISTS (%s)",
                "SELECT id, (SELECT count(*) FROM (%s) z) FROM accounts a",
                "SELECT id, amount FROM accounts a, LATERAL (%s) z"
            })
    void aFilterMayEmptyTheFirstBranchOfACorrelatedUnion(String query) throws SQLException {
        SmallPayments.assertAgreesWithDuckDb(query.formatted("""
                SELECT amount FROM (
                  SELECT 'out' AS kind, amount FROM transfers WHERE src = a.id
                  UNION ALL SELECT 'in', amount FROM transfers WHERE dst = a.id) moves
                WHERE kind = 'in'"""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT src, count(n) FROM (%s UNION ALL %1$s) GROUP BY src HAVING count(n) > 1",
                "WITH p AS (%s) SELECT src FROM (SELECT * FROM p UNION ALL SELECT * FROM p) GROUP BY src HAVING count(n) > 1",
                "SELECT u.n, x.id FROM (%s UNION ALL %1$s) u JOIN transfers x ON x.dst = u.src WHERE u.src > 1",
                "%s EXCEPT ALL %1$s WHERE src > 1"
            })
    void orInOneOfItsBranches(String query) throws SQLException {
        for (String subquery : new String[] {"(SELECT max(amount)", "EXISTS (SELECT 1"}) {
            String branch = "SELECT src, " + subquery + " FROM transfers WHERE dst = t.src) AS n FROM transfers t";
            SmallPayments.assertAgreesWithDuckDb(query.formatted(branch));
        }
    }
}
