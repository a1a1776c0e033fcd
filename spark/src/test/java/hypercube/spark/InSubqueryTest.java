package hypercube.spark;

import static hypercube.spark.SmallPayments.assertAgreesWithDuckDb;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class InSubqueryTest {
    private static final AtomicInteger DRAWS = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, src IN (SELECT id FROM accounts), src NOT IN (SELECT id FROM accounts) FROM transfers",
                "SELECT id, src IN (SELECT id FROM accounts WHERE id > 1) FROM transfers",
                "SELECT id, src IN (SELECT id FROM accounts WHERE id > 9) FROM transfers",
                "SELECT 1 IN (SELECT id FROM accounts), 99 IN (SELECT id FROM accounts)",
                "SELECT id FROM transfers WHERE (src IN (SELECT id FROM accounts)) IS NULL",
                "SELECT id FROM transfers WHERE (src IN (SELECT id FROM accounts WHERE id > 1)) IS NOT FALSE",
                "SELECT id FROM transfers WHERE src IN (SELECT id FROM accounts) OR src NOT IN (SELECT id FROM accounts)",
                "SELECT id, count(src IN (SELECT id FROM accounts)) OVER (ORDER BY id) FROM transfers",
                "SELECT src IN (SELECT id FROM accounts) AS known, count(*) FROM transfers GROUP BY 1",
                "SELECT count(src IN (SELECT id FROM accounts)) FROM transfers",
                "SELECT id, EXISTS (SELECT 1 FROM accounts WHERE risk = dst AND src NOT IN (SELECT id FROM accounts)) FROM transfers",
                "SELECT dst, dst IN (SELECT risk FROM accounts), count(*) FROM transfers GROUP BY dst",
                "SELECT dst, max(src) IN (SELECT id FROM accounts) FROM transfers GROUP BY dst",
                "SELECT id, (src IN (SELECT id FROM accounts)) IN (SELECT id > 9 FROM transfers) FROM transfers",
                "SELECT t.id, u.dst IN (SELECT risk FROM accounts a JOIN transfers v ON v.id = a.id)"
                        + " FROM transfers t JOIN transfers u ON u.id = t.id + 1"
            })
    void isNullIfNothingMatchesAndAComparisonIsNull(String query) throws SQLException {
        assertAgreesWithDuckDb(query);
    }

    /** DuckDB is given the definition of IN, since it takes neither several columns nor every join condition. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            t.src;          a.id;         t.src = a.id;                    a.risk = t.dst + 1
            t.src;          a.id;         t.src = a.id;                    a.risk > t.dst
            (t.src, t.dst); a.id, a.risk; t.src = a.id AND t.dst = a.risk; true
            (t.src, t.dst); a.id, a.risk; t.src = a.id AND t.dst = a.risk; a.risk < t.id
            (t.dst, t.id);  a.id, a.risk; t.dst = a.id AND t.id = a.risk;  a.id < 5
            (6, 5);         a.id, a.risk; 6 = a.id AND 5 = a.risk;         true
            (7, 5);         a.id, a.risk; 7 = a.id AND 5 = a.risk;         true
            99;             a.id;         99 = a.id;                       true
            99;             a.id;         99 = a.id;                       a.risk = t.dst
            """)
    void followsItsDefinitionAsAColumnAndInAJoin(String value, String columns, String isEqual, String condition)
            throws SQLException {
        var rows = "FROM accounts a WHERE " + condition;
        var in = "(%s IN (SELECT %s %s))".formatted(value, columns, rows);
        var defined = """
                (SELECT *, CASE WHEN EXISTS (SELECT 1 %1$s AND %2$s) THEN true
                                WHEN NOT EXISTS (SELECT 1 %1$s AND (%2$s) IS NULL) THEN false END AS listed
                 FROM transfers t)""".formatted(rows, isEqual);
        for (var query : new String[] {
            "SELECT t.id, %2$s FROM %1$s t",
            "SELECT t.id, u.id FROM %s t FULL JOIN transfers u ON t.id = u.id AND NOT %s",
            "SELECT t.id, u.id FROM %s t FULL JOIN transfers u ON t.id = u.id AND %s IS NULL"
        }) {
            assertAgreesWithDuckDb(query.formatted("transfers", in), query.formatted(defined, "listed"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*), 3 IN (SELECT id FROM transfers), 3 NOT IN (SELECT id FROM transfers)",
                "count(*), 3 IN (SELECT id FROM accounts), 99 IN (SELECT id FROM accounts)",
                "CASE WHEN 3 IN (SELECT id FROM accounts) THEN count(*) ELSE -1 END",
                "count(*) + 1 IN (SELECT id FROM accounts), max(id) IN (SELECT id FROM transfers)"
            })
    void hasItsValueBesideAnAggregateOfNoRows(String columns) throws SQLException {
        assertAgreesWithDuckDb("SELECT %s FROM transfers WHERE amount < 0".formatted(columns));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "src IN (SELECT id FROM accounts)",
                "src NOT IN (SELECT id FROM accounts)",
                "NOT (amount > 20 AND (src, dst) IN (SELECT id, risk FROM accounts))",
                "amount > 20 OR src IN (SELECT id FROM accounts WHERE risk = dst)",
                "EXISTS (SELECT 1 FROM accounts WHERE risk = dst AND src IN (SELECT id FROM accounts))",
                "CASE WHEN src IN (SELECT id FROM accounts) THEN amount ELSE dst END > 3"
            })
    void aConditionKeepsSparksPlan(String condition) {
        var fixed = LocalSpark.mendedSession(LocalSpark.session());
        var query = "SELECT id FROM transfers WHERE " + condition;
        assertEquals(plan(LocalSpark.stockSession(fixed), query), plan(fixed, query));
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "risk = dst"})
    void aFlagNeedsNoLoopOverAllPairs(String condition) {
        var query = "SELECT src IN (SELECT id FROM accounts WHERE %s) FROM transfers".formatted(condition);
        var plan = plan(LocalSpark.session(), query);
        assertFalse(plan.contains("NestedLoop"), plan);
    }

    /** The list's one row is 1 at the first reading, and would be NULL at a second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "range(1)",
                "range(1) a JOIN range(2) b ON a.id = b.id * 2 JOIN range(3) c ON b.id = c.id * 2 AND c.id = a.id * 2"
            })
    void aListThatMayDifferIsComputedOnce(String oneRow) {
        var session = LocalSpark.session();
        DRAWS.set(0);
        UDF1<Integer, Long> draw = unused -> DRAWS.getAndIncrement() == 0 ? Long.valueOf(1) : null;
        session.udf().register("draw", functions.udf(draw, DataTypes.LongType).asNondeterministic());
        var flags = session.sql("SELECT id, id IN (SELECT draw(0) FROM %s) FROM range(1, 3)".formatted(oneRow));
        assertEquals(List.of("1 | true", "2 | false"), Answer.of(flags).sorted().rows());
    }

    private static String plan(SparkSession session, String query) {
        var plan = SmallPayments.addedTo(session).sql(query).queryExecution().sparkPlan();
        return plan.toString().replaceAll("#\\d+", "");
    }
}
