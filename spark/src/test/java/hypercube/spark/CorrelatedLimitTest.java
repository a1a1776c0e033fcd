package hypercube.spark;

import static hypercube.spark.SmallPayments.assertAgreesWithDuckDb;

import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CorrelatedLimitTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(t.src = a.id - 1 AND t.cur = 'usd') OR (t.src = a.id - 1 AND t.amount > 25)",
                "(a.risk > 5 AND t.cur = 'usd') OR (a.risk > 5 AND t.amount > 25)",
                "a.risk > 5 OR (a.risk > 5 AND t.amount > 25)",
                "a.risk BETWEEN 5 AND t.amount OR a.risk >= 5",
                "a.risk + 1 BETWEEN t.src AND t.amount",
                "equal_null(t.src, a.id - 1)",
                "NOT (t.src <> a.id - 1 OR t.amount < 15)",
                "t.src = a.id - 1 OR false",
                "t.src = nullif(a.id - 1, 2)",
                "(t.src = a.id OR true) AND a.risk > 5"
            })
    void countsEachOuterRowsOwnRowsHoweverTheConditionIsSpelled(String condition) throws SQLException {
        var query = """
                SELECT a.id, l.id FROM accounts a,
                LATERAL (SELECT t.id FROM transfers t WHERE %s ORDER BY t.amount DESC LIMIT 1) l""".formatted(condition);
        assertAgreesWithDuckDb(query, query.replace("equal_null(t.src,", "(t.src IS NOT DISTINCT FROM"));
    }
}
