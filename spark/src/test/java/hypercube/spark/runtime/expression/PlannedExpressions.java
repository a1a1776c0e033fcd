package hypercube.spark.runtime.expression;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.spark.LocalSpark;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.parser.CatalystSqlParser$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/** Makes expressions over a table's columns, as Spark's optimiser and our mends leave them. */
final class PlannedExpressions {
    private final SparkSession session;
    private final LogicalPlan table;

    PlannedExpressions(StructType schema, boolean isAnsi, String zone) {
        session = (SparkSession) LocalSpark.session(Map.of(
                "spark.sql.ansi.enabled", isAnsi,
                "spark.sql.session.timeZone", zone,
                "spark.sql.alwaysInlineCommonExpr", true));
        var noRows = JavaSparkContext.fromSparkContext(session.sparkContext()).<Row>emptyRDD();
        table = session.createDataFrame(noRows, schema).logicalPlan();
    }

    /** Does the work while Spark's expressions are planned without our fixes. */
    long withoutFixes(LongSupplier work) {
        session.conf().set("spark.hypercube.fixes", false);
        try {
            return work.getAsLong();
        } finally {
            session.conf().set("spark.hypercube.fixes", true);
        }
    }

    /** @param constants stand in the SQL as if they were columns */
    CompiledExpression plan(String sql, Map<String, Literal> constants) {
        Expression parsed = underSettings(() -> CatalystSqlParser$.MODULE$.parseExpression(sql + " AS result"));
        var named = (NamedExpression) withConstants(parsed, constants);
        var query = Dataset.ofRows(session, new Project(asScala(List.of(named)).toSeq(), table));
        return CompiledExpression.apply(
                query.queryExecution().optimizedPlan().expressions().head(), table.output());
    }

    <T> T underSettings(Supplier<T> work) {
        return SQLConf.withExistingConf(session.sessionState().conf(), work::get);
    }

    private static Expression withConstants(Expression expression, Map<String, Literal> constants) {
        return expression instanceof UnresolvedAttribute column && constants.containsKey(column.name())
                ? constants.get(column.name())
                : expression.mapChildren(child -> withConstants(child, constants));
    }
}
