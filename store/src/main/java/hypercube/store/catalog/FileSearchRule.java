package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.HashMap;
import java.util.Map;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionDef;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionId;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionRef;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.With;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;

/** Mends the copies of its condition by which a DELETE, UPDATE or MERGE finds the files to rewrite. */
final class FileSearchRule extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        if (!(plan instanceof ReplaceData statement && statement.operation() instanceof FileRewrite)) {
            return plan;
        }
        return statement.copy(
                statement.table(),
                inlined(statement.condition(), Map.of()),
                statement.query(),
                statement.originalTable(),
                statement.projections(),
                statement
                        .groupFilterCondition()
                        .filter(search -> !losesHiddenColumn(statement, search))
                        .map(search -> inlined(search, Map.of())),
                statement.write());
    }

    /** Beside a subquery or a MERGE's source, Spark gives the search only the table's own columns. */
    private static boolean losesHiddenColumn(ReplaceData statement, Expression search) {
        boolean readsHidden = !search.references().subsetOf(((LogicalPlan) statement.table()).outputSet());
        return statement.operation().command() != Command.DELETE
                && search.exists(part -> part instanceof SubqueryExpression subquery
                        && (readsHidden
                                || subquery.plan()
                                        .exists(step -> step.missingInput().nonEmpty())));
    }

    /** Spark would compute the operand of a BETWEEN or a NULLIF among the written rows, where the search cannot see it. */
    private static Expression inlined(Expression part, Map<CommonExpressionId, Expression> operands) {
        if (part instanceof With with) {
            Map<CommonExpressionId, Expression> all = new HashMap<>(operands);
            for (CommonExpressionDef operand : asJava(with.defs())) {
                all.put(operand.id(), inlined(operand.child(), operands));
            }
            return inlined(with.child(), all);
        }
        return part instanceof CommonExpressionRef reference
                ? operands.get(reference.id())
                : part.mapChildren(child -> inlined(child, operands));
    }
}
