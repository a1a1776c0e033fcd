package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.spark.api.python.PythonEvalType;
import org.apache.spark.api.python.SimplePythonFunction;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.PythonUDAF;
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.python.UserDefinedPythonFunction;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.runtime.AbstractPartialFunction;

/** Sum stands in for a pandas aggregate once the fix has been applied, so that no Python is needed. Both give NULL for no rows. */
@Tag("slow")
class PythonTotalsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''                                    | [3]",
                "GROUP BY ROLLUP (id)                  | [0] [1] [2] [3]",
                "GROUP BY GROUPING SETS ((), (), (id)) | [0] [1] [2] [3] [3]"
            })
    void aTotalGetsEveryRowAndFailsIfThereIsNone(String grouping, String totals) {
        assertEquals(totals, rows("SELECT f(id) FROM range(9) WHERE id < 3 " + grouping));
        assertFailsOverNoRows("SELECT f(id) FROM range(9) WHERE id * id = 2 " + grouping);
    }

    /** The accounts 0 and 1 have rows, and 2 has none. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT (SELECT f(t.id) FROM t WHERE k = a.id) FROM a                          | [6] [9]",
                "SELECT (SELECT coalesce(f(t.id), 0) + f(k) FROM t WHERE k = a.id) FROM a      | [12] [6]",
                "SELECT (SELECT f(t.id) FROM t WHERE k >= a.id) FROM a                         | [15] [9]",
                "SELECT (SELECT f(t.id) FROM t WHERE k = a.id HAVING f(t.id) > 6) FROM a       | [9] [null]",
                "SELECT (SELECT f(nullif(k, 0)) FROM t WHERE k = a.id) FROM a                  | [3] [null]",
                "SELECT (SELECT max(n) FROM (SELECT f(t.id) n FROM t WHERE k = a.id)) FROM a   | [6] [9]",
                "SELECT id FROM a WHERE (SELECT f(t.id) FROM t WHERE k = a.id) < 9             | [0]",
                "SELECT id FROM a WHERE 6 IN (SELECT f(t.id) FROM t WHERE k = a.id)            | [0]",
                "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM t WHERE k = a.id HAVING f(k) = 0) | [0]",
                "SELECT n FROM a, LATERAL (SELECT f(t.id) n FROM t WHERE k = a.id)             | [6] [9]"
            })
    void aCorrelatedTotalOverNoRowsFailsToo(String query, String totals) {
        assertEquals(totals, rows(accounts(2) + query));
        assertFailsOverNoRows(accounts(3) + query);
    }

    @Test
    void aSubqueryWithAKeyGivesNullForNoRows() {
        assertEquals(
                "[6] [9] [null]",
                rows(accounts(3) + "SELECT (SELECT f(t.id) FROM t WHERE k = a.id GROUP BY k) FROM a"));
    }

    private static String accounts(int count) {
        return "WITH a AS (FROM range(" + count + ")), t AS (SELECT id, id % 2 AS k FROM range(6)) ";
    }

    private static void assertFailsOverNoRows(String query) {
        var failure = assertThrows(Exception.class, () -> rows(query));
        assertTrue(failure.getMessage().contains("over no rows"), failure.getMessage());
    }

    private static SparkSession sessionWithFunction() {
        var session = (SparkSession) LocalSpark.session().newSession();
        int kind = PythonEvalType.SQL_GROUPED_AGG_PANDAS_UDF();
        var nothing = new SimplePythonFunction(new byte[0], Map.of(), List.of(), "", "", List.of(), null);
        session.udf().registerPython("f", new UserDefinedPythonFunction("f", nothing, DataTypes.LongType, kind, true));
        return session;
    }

    private static String rows(String query) {
        var session = sessionWithFunction();
        LogicalPlan fixed = session.sql(query).queryExecution().normalized();
        LogicalPlan summed = fixed.transformAllExpressionsWithSubqueries(new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Expression part) {
                return part instanceof PythonUDAF;
            }

            @Override
            public Expression apply(Expression call) {
                return new Sum(call.children().head());
            }
        });
        return Dataset.ofRows(session, summed).collectAsList().stream()
                .map(Object::toString)
                .sorted()
                .collect(Collectors.joining(" "));
    }
}
