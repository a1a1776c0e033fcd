package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.python.PythonEvalType;
import org.apache.spark.api.python.SimplePythonFunction;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.python.UserDefinedPythonFunction;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs what lies below a pandas aggregate, so that no Python is needed. */
@Tag("slow")
class PythonTotalsTest {
    @ParameterizedTest
    @CsvSource({"'', 3", "GROUP BY ROLLUP (id), 6", "'GROUP BY GROUPING SETS ((), (), (id))', 9"})
    void aTotalGetsEveryRowAndFailsIfThereIsNone(String grouping, long rows) {
        assertEquals(rows, rowsForPython("id < 3 " + grouping));
        var failure = assertThrows(Exception.class, () -> rowsForPython("id * id = 2 " + grouping));
        assertTrue(failure.getMessage().contains("over no rows"), failure.getMessage());
    }

    /** Python is not started for an empty input. */
    @Test
    @KnownIssue(name = "correlated-pandas-total-is-null", failsWith = "NULL stands in for the function's value")
    void aCorrelatedTotalOverNoRowsFailsToo() {
        var query = sessionWithFunction()
                .sql("SELECT (SELECT f(b.id) FROM range(9) b WHERE b.id * b.id = 2 AND b.id = a.id) FROM range(1) a");
        try {
            assertNotNull(query.first().get(0), "NULL stands in for the function's value");
        } catch (RuntimeException failure) {
            assertTrue(failure.getMessage().contains("over no rows"), failure.getMessage());
        }
    }

    private static SparkSession sessionWithFunction() {
        var session = (SparkSession) LocalSpark.session().newSession();
        int kind = PythonEvalType.SQL_GROUPED_AGG_PANDAS_UDF();
        var nothing = new SimplePythonFunction(new byte[0], Map.of(), List.of(), "", "", List.of(), null);
        session.udf().registerPython("f", new UserDefinedPythonFunction("f", nothing, DataTypes.LongType, kind, true));
        return session;
    }

    private static long rowsForPython(String rest) {
        var session = sessionWithFunction();
        LogicalPlan plan = session.sql("SELECT f(id) FROM range(9) WHERE " + rest)
                .queryExecution()
                .normalized();
        return Dataset.ofRows(session, ((Aggregate) plan).child()).count();
    }
}
